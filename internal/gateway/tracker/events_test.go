package tracker

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/knownbug"
)

// These tests are about what a client is running, where its events come late or never.

func TestSeedsThatTransmissionResumesBeforeItsStopsAreCheckedStayPublished(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		const seeds = 150
		tracker.room.serves = func(context.Context, netip.AddrPort, string) bool {
			time.Sleep(time.Second)
			return true
		}
		tell := func(torrent int, event string) (succeeded bool) {
			query := fmt.Sprintf("%s?info_hash=%020d&port=6881&numwant=0&event=%s", Path, torrent, event)
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, query, nil)
			r.Header.Set("User-Agent", "Transmission/3.00")
			tracker.ServeHTTP(w, door.Arrive(r))
			return !strings.Contains(w.Body.String(), "failure reason")
		}
		for torrent := range seeds {
			tell(torrent, "started")
		}
		var all sync.WaitGroup
		for torrent := range seeds {
			all.Go(func() {
				if tell(torrent, "stopped") { // Otherwise the start waits for minutes, behind the stop.
					tell(torrent, "started")
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		all.Wait()
		time.Sleep(2 * changeTime)
		if published := len(tracker.leases.ByKey(lease.Tracker)); published != seeds {
			t.Errorf("%d of %d running seeds are published", published, seeds)
		}
	})
}

func TestATorrentThatIsRemovedWhileTheNodeRestartsIsWithdrawn(t *testing.T) {
	const kept, removed = 1, 2
	for name, c := range map[string]struct {
		shakes, disowns bool
		want            int
	}{
		"disowns it": {false, true, 1},
		"disowns it, and shakes hands for another": {true, true, 1},
		// So does one that has all the connections that it takes, for the torrent with the most.
		"only refuses it, and shakes hands for another": {true, false, 2},
		"takes no handshake":                            {false, false, 2},
	} {
		story(t, func(t *testing.T, node *fakeNode, before *Tracker) {
			time.Sleep(2 * minInterval) // That tracker's own check is over.
			for _, torrent := range []int{kept, removed} {
				l := lease.Lease{
					Door: lease.Tracker, Client: "6881", Program: "qbittorrent", At: netip.AddrPortFrom(ipv4Loopback, 6881),
					Addresses: lease.AtPort(6881), Lifetime: lifetime,
				}
				if _, _, err := before.leases.Hold(numbered(torrent), l); err != nil {
					t.Fatal(err)
				}
			}
			isKept := func(hash string) bool { return hash == hashOf(numbered(kept)) }
			after := withoutSockets(node, before.leases)
			after.room.has = func(_ context.Context, _ netip.AddrPort, hash string) bool { return c.shakes && isKept(hash) }
			after.room.disowns = func(_ context.Context, _ netip.AddrPort, hash string) bool { return c.disowns && !isKept(hash) }
			after.resume()
			time.Sleep(2 * minInterval)
			if got := len(after.leases.ByKey(lease.Tracker)); got != c.want || clientsOn(after, kept) == "" {
				t.Errorf("a client that %s has %d leases, and the running torrent's are %q", name, got, clientsOn(after, kept))
			}
		})
	}
}

func TestAWaitingLibtorrentKeepsItsTriesForASeederThatIsOffline(t *testing.T) {
	story(t, func(t *testing.T, node *fakeNode, tracker *Tracker) {
		node.knows(1, "/ip4/93.184.216.7/tcp/6881")
		node.answer.Records[0].Presence = lanternway.Offline
		got := get(tracker, download, "User-Agent", "qBittorrent/4.5.2").Body.String()
		knownbug.Shows(t, "BT5-returning-seeder", strings.Contains(got, "5:peers6:"),
			"the client is given the absent seeder, and after failing there dials it only by uTP")
	})
}

func TestATorrentThatTransmissionResumesBehindAFailedStopIsPublished(t *testing.T) {
	story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
		tracker.room.serves = tracker.room.has
		// Its start and its first stop came while the node was off. It repeats only the stop.
		get(tracker, stop, "User-Agent", "Transmission/3.00")
		time.Sleep(10 * time.Minute)
		knownbug.Shows(t, "dropped-start", leased(tracker) == 0, "the torrent runs, and is not published")
	})
}
