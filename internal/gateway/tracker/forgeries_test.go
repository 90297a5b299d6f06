package tracker

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
)

// forgedTorrent is one that the client of a roomStory does not have.
const forgedTorrent = 2000

// onLoopback is where a client on the node's machine calls from.
const onLoopback = "127.0.0.1:50000"

func TestAForgedAnnounceOfAClientWithoutTorrentsIsNotPublished(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		tracker.room.has = func(context.Context, netip.AddrPort, string) bool { return false }
		seed(tracker, forgedTorrent, 6881, "User-Agent", "aria2/1.36")
		if time.Sleep(changeTime); clientsOn(tracker, forgedTorrent) != "" {
			t.Error("the forged torrent has a lease")
		}
	})
}

func TestAForgedAnnounceAmidABurstIsNotPublished(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		has := tracker.room.has
		tracker.room.has = func(ctx context.Context, at netip.AddrPort, hash string) bool {
			time.Sleep(time.Second)
			return has(ctx, at, hash)
		}
		announce := func(torrent int) { seed(tracker, torrent, 6881, "User-Agent", "Transmission/3.00") }
		var burst sync.WaitGroup
		for torrent := range 20 {
			burst.Go(func() { announce(torrent) })
			time.Sleep(10 * time.Millisecond)
		}
		announce(forgedTorrent)
		burst.Wait()
		if announce(forgedTorrent + 1); clientsOn(tracker, forgedTorrent+1) != "" {
			t.Fatal("a forged torrent is published after the burst too")
		}
		if time.Sleep(changeTime); clientsOn(tracker, forgedTorrent) != "" {
			t.Error("the forged torrent has a lease")
		}
	})
}

func TestADistantClientThatIsSlowOverHandshakesHasAllItsTorrentsPublishedInTheEnd(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		has := tracker.room.has
		tracker.room.has = func(ctx context.Context, at netip.AddrPort, hash string) bool {
			time.Sleep(time.Second)
			return has(ctx, at, hash)
		}
		var all sync.WaitGroup
		for torrent := range 150 {
			all.Go(func() {
				for ; clientsOn(tracker, torrent) == ""; time.Sleep(minInterval) {
					get(tracker, fmt.Sprintf("info_hash=%020d&port=6881&numwant=0", torrent), "User-Agent", "Transmission/3.00")
				}
			})
		}
		began := time.Now()
		if all.Wait(); time.Since(began) > 4*time.Minute {
			t.Errorf("that took %v", time.Since(began))
		}
	})
}

func TestAFullTorrentThatWasNeverAttachedIsPublished(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		const quiet, full = 0, 1
		has, callers := tracker.room.has, 0
		tracker.room.has = func(ctx context.Context, at netip.AddrPort, hash string) bool {
			callers++
			return has(ctx, at, hash) && (hash != hashOf(numbered(full)) || callers%100 == 0) // Few addresses rank high enough.
		}
		for _, torrent := range []int{quiet, full, forgedTorrent} {
			if seed(tracker, torrent, 6881, "User-Agent", "qBittorrent/4.5.2", "From", onLoopback); (clientsOn(tracker, torrent) == "") != (torrent == forgedTorrent) {
				t.Errorf("torrent %d has the clients %q", torrent, clientsOn(tracker, torrent))
			}
		}
	})
}

func TestAClientThatRefusesEncryptionIsAskedInTheClearButNeverSentACommand(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		var sent []string
		tracker.room.hasInClear = func(_ context.Context, at netip.AddrPort, hash string) bool {
			sent = append(sent, hash)
			return at.Port() == 7000 && hash != hashOf(numbered(forgedTorrent))
		}
		get(tracker, "info_hash=%0d%0aFLUSHALL%0d%0a12345678&port=6379&numwant=0", "User-Agent", "rtorrent/0.9.8")
		if len(sent) > 0 {
			t.Errorf("another server is sent %q", sent)
		}
		if !seed(tracker, 1, 7000, "User-Agent", "rtorrent/0.9.8") || seed(tracker, forgedTorrent, 7000, "User-Agent", "rtorrent/0.9.8") {
			t.Errorf("the real torrent has %q, and the forged one %q", clientsOn(tracker, 1), clientsOn(tracker, forgedTorrent))
		}
	})
}

// Transmission takes a second over each refusal, and a node that has just started has yet to see it shake hands.
func TestARemovedTorrentThatAttachOnceNamedIsNotPublishedAfterARestart(t *testing.T) {
	swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
		node.names = map[lanternway.Key]string{numbered(forgedTorrent): "removed"}
		seed(tracker, 0, 6881, "User-Agent", "Transmission/3.00")
		tracker.room.manners.of = newRoom(nil).manners.of
		tracker.room.has = func(_ context.Context, _ netip.AddrPort, hash string) bool {
			time.Sleep(1200 * time.Millisecond)
			return hash == hashOf(numbered(0))
		}
		seed(tracker, forgedTorrent, 6881, "User-Agent", "Transmission/3.00")
		if time.Sleep(changeTime); clientsOn(tracker, forgedTorrent) != "" {
			t.Error("the forged torrent has a lease")
		}
	})
}

func TestANameDoesNotStandInForAHandshakeThatTheClientCouldHaveGiven(t *testing.T) {
	timesOut := func(ctx context.Context, _ netip.AddrPort, _ string) bool { <-ctx.Done(); return false }
	refuses := func(context.Context, netip.AddrPort, string) bool { return false }
	for name, c := range map[string]struct {
		agent, from      string
		has              func(context.Context, netip.AddrPort, string) bool
		isFirst, isByUTP bool
	}{
		"after a time-out":               {"Transmission/3.00", onLoopback, timesOut, false, false},
		"a bound one, after a time-out":  {"qBittorrent/4.5.2", "", timesOut, false, true},
		"libtorrent without uTP":         {"qBittorrent/4.5.2", onLoopback, refuses, false, false},
		"a bound libtorrent":             {"qBittorrent/4.5.2", "", refuses, false, true},
		"libtorrent with no other lease": {"qBittorrent/4.5.2", onLoopback, refuses, true, true},
	} {
		swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
			node.names = map[lanternway.Key]string{numbered(forgedTorrent): "removed"}
			if !c.isFirst {
				seed(tracker, 0, 6881, "User-Agent", c.agent, "From", c.from)
			}
			tracker.room.has = c.has
			tracker.room.disowns = func(context.Context, netip.AddrPort, string) bool { return c.isByUTP }
			seed(tracker, forgedTorrent, 6881, "User-Agent", c.agent, "From", c.from)
			if time.Sleep(2 * libtorrentInterval); clientsOn(tracker, forgedTorrent) != "" {
				t.Errorf("%s, the forged torrent has a lease", name)
			}
		})
	}
}

func TestANamedTorrentAmidABurstWaitsForItsHandshake(t *testing.T) {
	swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
		node.names = map[lanternway.Key]string{}
		tracker.room.has = func(_ context.Context, _ netip.AddrPort, hash string) bool {
			time.Sleep(time.Second)
			return hash != hashOf(numbered(19))
		}
		for torrent := range 20 {
			node.names[numbered(torrent)] = "attached"
		}
		for torrent := range 20 {
			go get(tracker, fmt.Sprintf("info_hash=%020d&port=6881&numwant=0", torrent), "User-Agent", "Transmission/3.00")
			time.Sleep(10 * time.Millisecond)
		}
		if time.Sleep(changeTime); clientsOn(tracker, 18) == "" || clientsOn(tracker, 19) != "" {
			t.Errorf("a real torrent has %q, and the removed one %q", clientsOn(tracker, 18), clientsOn(tracker, 19))
		}
	})
}

// Each case is two histories in which the node gets the same request and the same refusals: the user's own announce,
// and a forgery. docs/limits.md has them.
func TestAnnouncesThatNoHandshakeCanTellFromForgeriesAreBelieved(t *testing.T) {
	for name, c := range map[string]struct {
		agent   string
		isNamed bool
	}{
		"a script, or one that has followed a redirect":                             {"curl/8.5.0", false},
		"a client with a blocklist, or one that has removed its only torrent":       {"Transmission/3.00", true},
		"a bound libtorrent without uTP whose torrent is full, or has been removed": {"qBittorrent/4.5.2", true},
	} {
		swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
			if c.isNamed {
				node.names = map[lanternway.Key]string{numbered(1): "attached"}
			}
			tracker.room.has = func(context.Context, netip.AddrPort, string) bool { return false }
			if !seed(tracker, 1, 6881, "User-Agent", c.agent) {
				t.Errorf("%s is not published", name)
			}
			if c.isNamed && seed(tracker, forgedTorrent, 6881, "User-Agent", c.agent) {
				t.Errorf("%s has a torrent published that nobody has named", name)
			}
		})
	}
}
