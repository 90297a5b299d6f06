package tracker

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// These tests hold the tracker to looking up a seed's peers where there is room for that, and to saying so where not.

type cappedNode struct {
	Node
	uploadCap int
}

func (n cappedNode) Summary() lanternway.Summary { return lanternway.Summary{UploadCap: n.uploadCap} }

func TestEachSeedOfABurstGetsItsPeersOrIsToldThatNoneWereLookedUp(t *testing.T) {
	const seeds, gap = 201, 50 * time.Millisecond
	for uploadCap, want := range map[int]int{
		20_000: 40, lanternway.DefaultUploadCap: 40, 4 * lanternway.DefaultUploadCap: 100, 0: seeds,
	} {
		for _, agent := range []string{"qBittorrent/4.5.2", "Transmission/3.00", "rtorrent/0.9.8", "curl/8"} {
			swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
				tracker.node = cappedNode{node, uploadCap}
				served := 0
				for torrent := range seeds {
					query := fmt.Sprintf("info_hash=%020d&port=6881&left=0&event=started", torrent)
					got := get(tracker, query, "User-Agent", agent).Body.String()
					hasPeer, isWarned := strings.Contains(got, "5:peers6:"), strings.Contains(got, "warning message")
					if hasPeer == isWarned || hasPeer != strings.Contains(got, "8:complete") {
						t.Fatalf("seed %d of %s gets %q", torrent, agent, got)
					}
					if hasPeer {
						served++
					}
					time.Sleep(gap)
				}
				if served < want-1 || served > want { // The last token may be short by a rounding.
					t.Errorf("at a cap of %d, %d seeds of %s get peers, want %d", uploadCap, served, agent, want)
				}
				if leased := len(tracker.leases.ByKey(lease.Tracker)); leased != seeds {
					t.Errorf("%d seeds of %s are published", leased, agent)
				}
			})
		}
	}
}

func TestSlowLookupsOfSeedsLeaveAClientRoomToAnnounceADownload(t *testing.T) {
	swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
		tracker.node = cappedNode{slowNode{&node.fakeNode, 5 * time.Second}, 0}
		var announces sync.WaitGroup
		var warned atomic.Int32
		for torrent := range 50 {
			announces.Go(func() {
				query := fmt.Sprintf("info_hash=%020d&port=6881&left=0&event=started", torrent)
				if strings.Contains(get(tracker, query).Body.String(), errRationed.Error()) {
					warned.Add(1)
				}
			})
		}
		if time.Sleep(time.Second); warned.Load() != 50-rationBurst {
			t.Errorf("%d of 50 seeds are answered at once", warned.Load())
		}
		announces.Wait()
		if r := ask(t, tracker, 50, "left=0&event=started"); len(r.Peers) == 0 || r.Warning != "" {
			t.Errorf("after the burst a seed gets %+v", r)
		}
	})
}
