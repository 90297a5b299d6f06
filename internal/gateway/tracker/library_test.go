package tracker

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/lease/leasetest"
)

func TestALibraryIsPublishedOnceADayAndWithdrawnWhenItsClientHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &fakeNode{published: make(chan string, 100)}
		book := leasetest.New(t, node)
		// The rest of the library has no permit, so only the one torrent is published.
		rest := lease.Lease{Door: lease.Tracker, Client: "1", Lifetime: lifetime, Source: "withheld"}
		start := func() *Tracker { return New(node, lease.Of(book), openGate{}) }
		announce := func(tracker *Tracker) {
			get(tracker, fmt.Sprintf("info_hash=%020d&port=6881&left=0&numwant=0", 0))
		}
		announceFor := func(tracker *Tracker, d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(2 * maxInterval) {
				for torrent := range lease.LibraryKeys + 1 {
					tracker.leases.Hold(numbered(1+torrent), rest)
				}
				announce(tracker)
			}
		}
		expect := func(when, want string) {
			t.Helper()
			if count := len(node.published); count != 1 {
				t.Fatalf("%s there were %d publishes", when, count)
			}
			if got := <-node.published; !strings.Contains(got, want) {
				t.Fatalf("%s the node published %s", when, got)
			}
		}

		announceFor(start(), time.Hour)
		restarted := start()
		go restarted.leases.EndSilent(t.Context())
		announceFor(restarted, 20*time.Hour)
		expect("in 21 hours with a restart", "24h0m0s")
		announceFor(restarted, 3*time.Hour)
		expect("before the record's end", "24h0m0s")
		time.Sleep(lease.Silence - 2*maxInterval + time.Minute)
		expect("after the client had gone", "withdraw")

		stop := func(torrents int) {
			for torrent := torrents - 1; torrent >= 0; torrent-- {
				get(restarted, fmt.Sprintf("info_hash=%020d&port=6881&event=stopped", torrent))
			}
			time.Sleep(3 * time.Minute)
		}
		for _, torrents := range []int{1, 2 * stopBurst} {
			time.Sleep(time.Minute) // The withdrawal takes that long.
			announceFor(restarted, time.Minute)
			expect("when the client was back", "24h0m0s")
			announce(restarted) // The last one was half an hour ago.
			stop(2 * stopBurst)
			announce(restarted)
			time.Sleep(10 * time.Minute)
			if len(node.published) > 0 {
				t.Fatalf("a restart of the client made the node publish %s", <-node.published)
			}
			stop(torrents)
			if torrents > 1 {
				time.Sleep(3 * time.Minute)
			}
			expect(fmt.Sprint("after a stop of ", torrents), "withdraw")
		}
	})
}
