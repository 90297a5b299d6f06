package tracker

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

const download = hash + "&port=6881&left=5&event=started&key=a"

// doubts turns the records that the node knows into those of a lookup that has not settled.
func (n *fakeNode) doubts() {
	n.failure = &lanternway.UnsettledError{Reason: "holders_silent", Unconfirmed: n.answer.Records, Err: lanternway.ErrTimedOut}
	n.answer = lanternway.Answer{}
}

func TestUnconfirmedPeersAreVettedMarkedAndSoonAskedForAgain(t *testing.T) {
	story(t, func(t *testing.T, node *fakeNode, tracker *Tracker) {
		node.knows(1, "/ip4/93.184.216.7/tcp/6881", "/ip4/127.0.0.1/tcp/22")
		node.doubts()
		for _, query := range []string{download, started} {
			got := get(tracker, query).Body.String()
			if !strings.HasPrefix(got, "d8:intervali30e5:peers6:\x5d\xb8\xd8\x07\x1a\xe1") || !strings.Contains(got, "unconfirmed") {
				t.Errorf("got %q", got)
			}
		}
	})
}

func TestADownloadIsNeverToldThatThereIsNobodyUnlessThatIsSettled(t *testing.T) {
	for name, know := range map[string]func(*fakeNode){
		"nothing":           (*fakeNode).doubts,
		"an unsafe address": func(n *fakeNode) { n.knows(1, "/ip4/127.0.0.1/tcp/22"); n.doubts() },
		"its own record, from a home that is unsure": func(n *fakeNode) {
			n.knows(0, "/ip4/93.184.216.7/tcp/6881")
			n.answer.Next, n.answer.Reason = "more", "holders_silent"
		},
	} {
		story(t, func(t *testing.T, node *fakeNode, tracker *Tracker) {
			know(node)
			got := get(tracker, download).Body.String()
			if !strings.HasPrefix(got, "d14:failure reason") || !strings.HasSuffix(got, "8:intervali30e8:retry ini1ee") {
				t.Errorf("with %s, a download gets %q", name, got)
			}
			request, reply := httptest.NewRequest(http.MethodGet, ScrapePath+"?"+hash, nil), httptest.NewRecorder()
			if tracker.ServeHTTP(reply, request); strings.Contains(reply.Body.String(), "complete") {
				t.Errorf("with %s, a scrape gets %q", name, reply.Body)
			}
		})
	}
}

func TestThoseWhomAFailureWouldKeepAwayGetAWarningAndNoCounts(t *testing.T) {
	story(t, func(t *testing.T, node *fakeNode, tracker *Tracker) {
		node.doubts()
		for _, reply := range []*httptest.ResponseRecorder{get(tracker, started, "User-Agent", "qBittorrent/4.5.2"), get(tracker, download, "User-Agent", "Transmission/4.0.6")} {
			if got := reply.Body.String(); !strings.HasPrefix(got, "d8:intervali30e") || !strings.Contains(got, "the lookup failed") {
				t.Errorf("got %q", got)
			}
		}
	})
}

func TestEveryOtherSeedGetsAFailureAndIsPublished(t *testing.T) {
	for _, agent := range []string{"aria2/1.36", "rtorrent/0.9.8", "curl/8"} {
		story(t, func(t *testing.T, node *fakeNode, tracker *Tracker) {
			node.doubts()
			got := get(tracker, started, "User-Agent", agent).Body.String()
			if !strings.HasPrefix(got, "d14:failure reason") || len(tracker.leases.ByKey(lease.Tracker)) != 1 {
				t.Errorf("%s gets %q", agent, got)
			}
		})
	}
}

func TestATorrentWhoseAnnounceHasFailedIsPublishedForJustAsLongAsItRuns(t *testing.T) {
	for name, c := range map[string]struct {
		runs, isAnswered bool
		after            time.Duration
		want             int
	}{
		"stopped without a word":         {false, false, time.Minute, 0},
		"staying away":                   {true, false, time.Hour + time.Minute, 1},
		"gone from the tracker for good": {true, false, libtorrentBackOff + lifetime/2 + time.Minute, 0},
		"answered, and then silent":      {true, true, lifetime + time.Minute, 0},
	} {
		story(t, func(t *testing.T, node *fakeNode, tracker *Tracker) {
			var stopped atomic.Bool
			tracker.room.has = func(context.Context, netip.AddrPort, string) bool { return !stopped.Load() }
			node.doubts()
			get(tracker, download+"&downloaded=1", "User-Agent", "qBittorrent/4.5.2")
			if stopped.Store(!c.runs); c.isAnswered {
				get(tracker, download+"&downloaded=1&numwant=0", "User-Agent", "qBittorrent/4.5.2")
			}
			if time.Sleep(c.after); len(tracker.leases.ByKey(lease.Tracker)) != c.want {
				t.Errorf("%s, it does not have %d leases", name, c.want)
			}
		})
	}
}

func TestADownloadWhoseAnnounceHasFailedIsFollowedAfterARestart(t *testing.T) {
	story(t, func(t *testing.T, node *fakeNode, before *Tracker) {
		time.Sleep(2 * loadTime) // The first tracker's own review after its start would follow the copy too.
		node.doubts()
		get(before, download+"&downloaded=1", "User-Agent", "qBittorrent/4.5.2")
		synctest.Wait()
		h := before.leases.Downloads()[0]
		before.leases.End(h) // Its copy is like a lease from the disk, which has no place and no review.
		h.Place = 0
		before.leases.Hold(numbered(1), h.Lease)
		after := withoutSockets(node, before.leases)
		after.resume()
		if time.Sleep(time.Hour); len(after.leases.ByKey(lease.Tracker)) != 1 {
			t.Error("its lease has run out while the client stays away")
		}
	})
}
