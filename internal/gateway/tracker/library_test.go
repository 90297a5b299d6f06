package tracker

import (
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
		announceFor := func(tracker *Tracker, d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(2 * maxInterval) {
				for torrent := range lease.LibraryKeys + 1 {
					tracker.leases.Hold(numbered(1+torrent), rest)
				}
				seed(tracker, 0, 6881)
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
	})
}
