package tracker

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// These tests are about the node asking a client what it runs, where an event may be missing.

const (
	qBittorrent = "qBittorrent/4.5.2"
	stop        = hash + "&port=6881&event=stopped&key=%FE%00"
)

// switchable has the client shake hands while the result is true, and otherwise show that it does not run the torrent.
func switchable(tracker *Tracker) *atomic.Bool {
	var runs atomic.Bool
	runs.Store(true)
	tracker.room.has = func(context.Context, netip.AddrPort, string) bool { return runs.Load() }
	tracker.room.denies = func(context.Context, lease.Held) bool { return !runs.Load() }
	return &runs
}

func leased(tracker *Tracker) int { return len(tracker.leases.ByKey(lease.Tracker)) }

func TestAPauseDoesNotCostTheNodeItsPlaceInATier(t *testing.T) {
	story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
		runs := switchable(tracker)
		get(tracker, started, "User-Agent", qBittorrent)
		runs.Store(false)
		if got := get(tracker, stop, "User-Agent", qBittorrent).Body.String(); strings.Contains(got, "failure reason") {
			t.Errorf("the stop gets %q, after which libtorrent asks only the next tracker of the tier", got)
		}
		if time.Sleep(time.Minute); leased(tracker) > 0 {
			t.Error("the paused torrent is published")
		}
	})
}

func TestATorrentThatIsResumedJustBeforeItsStopSucceedsIsPublishedWhileItRuns(t *testing.T) {
	for name, c := range map[string]struct {
		then  func(*Tracker, *atomic.Bool)
		after time.Duration
		want  int
	}{
		"until it announces by itself": {func(*Tracker, *atomic.Bool) {}, libtorrentInterval, 1},
		"and has lost the tracker":     {func(*Tracker, *atomic.Bool) {}, restoredLifetime + minInterval, 0},
		"and is paused without a word": {func(_ *Tracker, runs *atomic.Bool) { time.Sleep(time.Minute); runs.Store(false) }, time.Minute, 0},
		"and attach is undone": {func(tracker *Tracker, _ *atomic.Bool) {
			a, _ := parseAnnounce(httptest.NewRequest(http.MethodGet, "/?"+started, nil))
			tracker.Release(context.Background(), []lanternway.Key{a.key()}, "qbittorrent", 6881)
		}, time.Minute, 0},
	} {
		story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
			time.Sleep(2 * loadTime)
			runs := switchable(tracker)
			get(tracker, started, "User-Agent", qBittorrent)
			runs.Store(false)
			get(tracker, stop, "User-Agent", qBittorrent)
			get(tracker, stop, "User-Agent", qBittorrent) // This is from its other address.
			runs.Store(true)
			c.then(tracker, runs)
			if time.Sleep(c.after); leased(tracker) != c.want {
				t.Errorf("%s, it has %d leases", name, leased(tracker))
			}
		})
	}
}

func TestATorrentThatIsStoppedBeforeItsStartIsAnsweredIsWithdrawn(t *testing.T) {
	for _, agent := range []string{qBittorrent, "Transmission/3.00", "rtorrent/0.9.8"} {
		for _, mayBeFull := range []bool{false, true} {
			story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
				time.Sleep(2 * loadTime)
				runs := switchable(tracker)
				tracker.room.denies = func(context.Context, lease.Held) bool { return !mayBeFull }
				if get(tracker, started, "User-Agent", agent); leased(tracker) != 1 {
					t.Fatal("the torrent is not published")
				}
				runs.Store(false)
				if time.Sleep(2 * time.Minute); (leased(tracker) == 1) != mayBeFull {
					t.Errorf("%s may only be full: %t, and has %d leases", agent, mayBeFull, leased(tracker))
				}
			})
		}
	}
}

func TestATorrentThatIsPausedAndResumedDuringItsStartIsPublished(t *testing.T) {
	story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
		runs := switchable(tracker)
		runs.Store(false)
		get(tracker, started, "User-Agent", qBittorrent)
		runs.Store(true)
		if time.Sleep(time.Minute); leased(tracker) != 1 {
			t.Error("it is not published")
		}
	})
}

func TestAfterARestartOnlyAClientThatHasShakenHandsIsTakenAtItsDenial(t *testing.T) {
	for _, program := range []string{"qbittorrent", transmission, "aria2", "rtorrent"} {
		for _, isShaken := range []bool{true, false} {
			story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
				switchable(tracker).Store(false)
				tracker.leases.Hold(numbered(1), lease.Lease{
					Door: lease.Tracker, Client: "6881", Program: program, At: netip.AddrPortFrom(ipv4Loopback, 6881),
					Addresses: lease.AtPort(6881), Lifetime: lifetime, Shaken: isShaken,
				})
				if time.Sleep(time.Minute); (leased(tracker) == 0) != isShaken {
					t.Errorf("%s has shaken hands: %t, and has %d leases", program, isShaken, leased(tracker))
				}
			})
		}
	}
}

func TestATorrentThatRtorrentEndsDuringItsFirstAnnounceStaysPublished(t *testing.T) {
	story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
		runs := switchable(tracker)
		ends := time.Now().Add(holdGap / 2)
		tracker.hasAll = func(context.Context, netip.AddrPort, string) bool { return !time.Now().Before(ends) }
		// rtorrent drops the request as its download ends, and never calls again a tracker that has not answered.
		untilItEnds, cancel := context.WithTimeout(t.Context(), holdGap/2)
		defer cancel()
		r := httptest.NewRequestWithContext(untilItEnds, http.MethodGet, Path+"?"+download, nil)
		r.Header.Set("User-Agent", "rtorrent/0.9.8")
		tracker.ServeHTTP(httptest.NewRecorder(), r)
		for _, wait := range []time.Duration{time.Minute, 3 * lifetime} {
			if time.Sleep(wait); leased(tracker) != 1 || len(tracker.leases.Downloads()) > 0 {
				t.Fatalf("after %v it is not published as a seed", wait)
			}
		}
		runs.Store(false)
		if time.Sleep(time.Minute); leased(tracker) > 0 {
			t.Error("it has been stopped, and is still published")
		}
	})
}

func TestAnAnnounceThatWaitsForItsCheckDoesNotOverrideALaterOne(t *testing.T) {
	for later, want := range map[string]string{"left=0": "seed", Unread + "=1&left=0": "nothing"} {
		story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
			var calls atomic.Int32
			tracker.room.has = func(context.Context, netip.AddrPort, string) bool {
				if calls.Add(1) == 1 {
					time.Sleep(time.Second)
				}
				return true
			}
			tell := func(state string) {
				get(tracker, fmt.Sprintf("%s&port=6881&numwant=0&%s", hash, state), "User-Agent", qBittorrent, "From", onLoopback)
			}
			go tell(Unread + "=1&left=16384&downloaded=0")
			time.Sleep(time.Millisecond)
			tell(later)
			time.Sleep(time.Minute)
			got := []string{"nothing", "seed", "download"}[leased(tracker)+len(tracker.leases.Downloads())]
			if got != want {
				t.Errorf("after %s, the node publishes: %s", later, got)
			}
		})
	}
}

func TestABitfieldIsASeedsOnlyWithoutAGap(t *testing.T) {
	for field, want := range map[string]bool{
		"\x80": true, "\xff": true, "\xff\xff\xe0": true,
		"": false, "\x00": false, "\x40": false, "\xff\x00": false, "\xfe\xff": false, "\xff\xa0": false,
	} {
		if hasNoGap([]byte(field)) != want {
			t.Errorf("%x is not taken for %t", field, want)
		}
	}
}

func TestAStopWhoseCheckTimesOutCostsNoOtherTorrent(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		tracker.room.serves = func(ctx context.Context, _ netip.AddrPort, _ string) bool { <-ctx.Done(); return false }
		seed(tracker, 0, 6881, "User-Agent", "Transmission/3.00")
		get(tracker, fmt.Sprintf("info_hash=%020d&port=6881&event=stopped", 0), "User-Agent", "Transmission/3.00")
		if !seed(tracker, 1, 6881, "User-Agent", "Transmission/3.00") {
			t.Error("the next torrent is not published")
		}
	})
}

func TestEveryClientsStartIsTriedAgainAfterATimeOut(t *testing.T) {
	for _, agent := range []string{"Transmission/3.00", "rtorrent/0.9.8"} {
		story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
			wakes := time.Now().Add(time.Minute)
			tracker.room.has = func(ctx context.Context, _ netip.AddrPort, _ string) bool {
				if time.Now().Before(wakes) {
					<-ctx.Done()
				}
				return ctx.Err() == nil
			}
			get(tracker, started, "User-Agent", agent)
			if time.Sleep(3 * time.Minute); leased(tracker) != 1 {
				t.Errorf("%s's torrent is not published", agent)
			}
		})
	}
}

func TestTheTorrentsOfAClientThatQuitsWithoutAWordAreWithdrawn(t *testing.T) {
	story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
		runs := switchable(tracker)
		tracker.isGone = func(context.Context, netip.AddrPort) bool { return !runs.Load() }
		get(tracker, started, "User-Agent", "aria2/1.36", "From", onLoopback)
		if time.Sleep(10 * time.Minute); leased(tracker) != 1 {
			t.Fatal("the torrent is not published")
		}
		runs.Store(false)
		if time.Sleep(time.Minute); leased(tracker) > 0 {
			t.Error("it is still published")
		}
	})
}

func TestATorrentWhoseStartTransmissionHasDroppedIsPublishedForJustAsLongAsItRuns(t *testing.T) {
	for name, c := range map[string]struct {
		servesFor, after time.Duration
		want             int
	}{
		"it goes on":                   {24 * time.Hour, 3 * lifetime, 1},
		"its stop takes a while":       {time.Second, time.Minute, 0},
		"it is paused, and that fails": {time.Hour, time.Hour + lifetime, 0},
	} {
		story(t, func(t *testing.T, node *fakeNode, tracker *Tracker) {
			a, _ := parseAnnounce(httptest.NewRequest(http.MethodGet, "/?"+started, nil))
			node.names = map[lanternway.Key]string{a.key(): "attached"}
			runs, ends := switchable(tracker), time.Now().Add(c.servesFor)
			tracker.room.serves = func(context.Context, netip.AddrPort, string) bool { return time.Now().Before(ends) }
			get(tracker, started, "User-Agent", "Transmission/3.00")
			get(tracker, stop, "User-Agent", "Transmission/3.00")
			if time.Sleep(c.after); leased(tracker) != c.want {
				t.Errorf("%s, and it has %d leases", name, leased(tracker))
			}
			runs.Store(false)
		})
	}
}

func TestLibtorrentIsMadeToAnnounceARunningTorrentWhoseLeaseHadEndedBeforeItsStop(t *testing.T) {
	story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
		if got := get(tracker, stop, "User-Agent", qBittorrent).Body.String(); !strings.Contains(got, "8:intervali1e") {
			t.Errorf("its stop gets %q", got)
		}
	})
}

func TestABurstOfTransmissionsStopsIsCheckedSideBySide(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		const seeds = 200
		tracker.room.serves = func(_ context.Context, _ netip.AddrPort, hash string) bool {
			time.Sleep(time.Second)
			return hash == hashOf(numbered(0))
		}
		tell := func(torrent int, event string) {
			query := fmt.Sprintf("info_hash=%020d&port=6881&numwant=0&event=%s", torrent, event)
			get(tracker, query, "User-Agent", "Transmission/3.00", "From", onLoopback)
		}
		for torrent := range seeds {
			tell(torrent, "")
		}
		tell(0, "stopped") // From now on, each stop waits for its check.
		for torrent := 1; torrent < seeds; torrent++ {
			go tell(torrent, "stopped")
		}
		if time.Sleep(10 * time.Second); leased(tracker) != 1 {
			t.Errorf("there are %d leases", leased(tracker))
		}
		tracker.Release(t.Context(), []lanternway.Key{numbered(0)}, transmission, 6881)
	})
}

// A stoppingGate stands for a node that is closed while it has an announce in hand.
type stoppingGate struct{ openGate }

func (stoppingGate) Admit(context.Context, egress.Call) (string, error) {
	return "", lanternway.ErrClosed
}

func TestAnAnnounceThatAStoppingNodeDropsIsAnsweredWithAFailure(t *testing.T) {
	for _, agent := range []string{qBittorrent, "Transmission/3.00"} {
		story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
			tracker.gate = stoppingGate{}
			if got := get(tracker, started, "User-Agent", agent).Body.String(); !strings.Contains(got, "failure reason") {
				t.Errorf("%s gets %q", agent, got)
			}
		})
	}
}

func TestAForgeryOfATorrentThatTheClientSeedsIsNotRenewed(t *testing.T) {
	for agent, queries := range map[string][]string{"rtorrent/0.9.8": {download}, "Transmission/3.00": {started, stop}} {
		story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
			tracker.hasAll, tracker.room.serves = tracker.room.has, tracker.room.has
			for _, query := range queries {
				get(tracker, query, "User-Agent", agent)
			}
			if time.Sleep(lifetime + time.Minute); leased(tracker) > 0 {
				t.Errorf("it is still published for %s", agent)
			}
		})
	}
}
