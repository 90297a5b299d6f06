package tracker

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

func TestAnAnnounceOfATorrentThatTheClientLacksIsNotPublished(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		for _, c := range []struct {
			what          string
			torrent, port int
			want          string
		}{
			{"a real torrent", 0, 6881, "6881"},
			{"a forged one", 2000, 6881, ""},
			{"one of a client that shakes no hands", 1, 7000, ""},
		} {
			if told := seed(tracker, c.torrent, c.port, "User-Agent", "aria2/1.36"); clientsOn(tracker, c.torrent) != c.want || told != (c.want != "") {
				t.Errorf("%s has the clients %q, and is said to be published: %t", c.what, clientsOn(tracker, c.torrent), told)
			}
		}
		if shown := tracker.Refusals.Tallies(); len(shown) != 1 || shown[0].Code != "not-held" {
			t.Errorf("the status has %v", shown)
		}
	})
}

func TestAnAttachedTorrentIsPublishedThoughLibtorrentHasNoRoomForAHandshake(t *testing.T) {
	swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
		const quiet, full, forged = 0, 1, 2
		node.names = map[lanternway.Key]string{numbered(full): "popular"}
		tracker.room.has = func(_ context.Context, _ netip.AddrPort, hash string) bool {
			return hash == fmt.Sprintf("%020d", quiet)
		}
		for torrent := range 3 {
			if seed(tracker, torrent, 6881, "User-Agent", "qBittorrent/4.5.2"); (clientsOn(tracker, torrent) == "") != (torrent == forged) {
				t.Errorf("torrent %d has the clients %q", torrent, clientsOn(tracker, torrent))
			}
		}
	})
}

func TestAClientThatLetsHandshakesTimeOutHoldsUpOnlyOneAnnounce(t *testing.T) {
	swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
		node.names = map[lanternway.Key]string{numbered(19): "attached"}
		seed(tracker, 0, 6881, "User-Agent", "Transmission/3.00")
		tracker.room.has = func(ctx context.Context, _ netip.AddrPort, _ string) bool {
			<-ctx.Done()
			return false
		}
		first := time.Now()
		if seed(tracker, 100, 6881, "User-Agent", "Transmission/3.00"); time.Since(first) > 8*time.Second {
			t.Errorf("the first announce is held up for %v", time.Since(first))
		}
		time.Sleep(maxTimeouts * proofTime)
		began := time.Now()
		for torrent := range 20 {
			if seed(tracker, torrent, 6881, "User-Agent", "Transmission/3.00") != (torrent == 0) || time.Since(began) > 0 {
				t.Fatalf("torrent %d has the clients %q after %v", torrent, clientsOn(tracker, torrent), time.Since(began))
			}
		}
	})
}

func TestATorrentWhoseHandshakeTimedOutIsPublishedWithoutAnotherAnnounce(t *testing.T) {
	const running, stopped, detached, forged = 1, 2, 3, forgedTorrent
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		has, wakes := tracker.room.has, time.Now().Add(time.Minute)
		tracker.room.has = func(ctx context.Context, at netip.AddrPort, hash string) bool {
			if time.Now().Before(wakes) {
				<-ctx.Done()
				return false
			}
			return has(ctx, at, hash)
		}
		for _, torrent := range []int{running, stopped, detached, forged} {
			seed(tracker, torrent, 6881, "User-Agent", "qBittorrent/4.5.2")
		}
		time.Sleep(15 * time.Second)
		get(tracker, fmt.Sprintf("info_hash=%020d&port=6881&event=stopped", stopped), "User-Agent", "qBittorrent/4.5.2")
		tracker.Release(t.Context(), []lanternway.Key{numbered(detached)}, "qbittorrent", 6881)
		time.Sleep(time.Until(wakes) + mannerTime + minInterval)
		for _, torrent := range []int{running, stopped, detached, forged} {
			if got := clientsOn(tracker, torrent); (got != "") != (torrent == running) {
				t.Errorf("torrent %d has the clients %q", torrent, got)
			}
		}
	})
}

func TestAStopOfATorrentThatTheClientServesEndsNothing(t *testing.T) {
	for _, c := range []struct {
		agent, query string
		serves       bool
		want         string
	}{
		{"Transmission/3.00", "event=stopped&key=own", true, "6881"},
		{"Transmission/3.00", "event=stopped&key=own", false, ""},
		{"Transmission/3.00", Unread + "=1&left=0", true, "6881"},
		{"qBittorrent/4.5.2", "event=stopped&key=forged", true, "6881"},
		{"qBittorrent/4.5.2", "event=stopped&key=own", true, ""},
	} {
		roomStory(t, func(t *testing.T, tracker *Tracker) {
			tracker.room.serves = func(context.Context, netip.AddrPort, string) bool { return c.serves }
			for _, query := range []string{"key=own", "key=forged", c.query} {
				get(tracker, fmt.Sprintf("info_hash=%020d&port=6881&numwant=0&%s", 0, query), "User-Agent", c.agent)
			}
			if got := clientsOn(tracker, 0); got != c.want {
				t.Errorf("%+v leaves %q", c, got)
			}
		})
	}
}

func TestSlowHandshakesHoldUpNoBurstOfRealAnnouncesAndLetInNoBurstOfForgedOnes(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		has := tracker.room.has
		tracker.room.has = func(ctx context.Context, at netip.AddrPort, hash string) bool {
			time.Sleep(time.Second)
			return has(ctx, at, hash)
		}
		for _, first := range []int{0, 2000} {
			var all sync.WaitGroup
			began, isReal := time.Now(), first == 0
			for torrent := range 150 {
				all.Go(func() {
					get(tracker, fmt.Sprintf("info_hash=%020d&port=6881&numwant=0", first+torrent), "User-Agent", "Transmission/3.00", "From", onLoopback)
				})
			}
			if all.Wait(); len(tracker.leases.ByKey(lease.Tracker)) != 150 || (isReal && time.Since(began) > 3*time.Second) {
				t.Errorf("after %v there are %d leases", time.Since(began), len(tracker.leases.ByKey(lease.Tracker)))
			}
		}
	})
}

func TestOnlyLibtorrentIsRefusedAStopOfARunningTorrent(t *testing.T) {
	for agent, refused := range map[string]bool{"Transmission/3.00": false, "qBittorrent/4.5.2": true} {
		roomStory(t, func(t *testing.T, tracker *Tracker) {
			tracker.room.serves = func(context.Context, netip.AddrPort, string) bool { return true }
			torrent := fmt.Sprintf("info_hash=%020d&port=6881&numwant=0", 0)
			get(tracker, torrent+"&key=own", "User-Agent", agent)
			reply := get(tracker, torrent+"&event=stopped&key=other", "User-Agent", agent).Body.String()
			if strings.Contains(reply, "failure reason") != refused {
				t.Errorf("%s was told %q", agent, reply)
			}
		})
	}
}
