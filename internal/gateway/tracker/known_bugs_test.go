package tracker

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
)

// forgedTorrent is one that the client of a roomStory does not have.
const forgedTorrent = 2000

func TestAForgedAnnounceOfAClientWithoutTorrentsIsNotPublished(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		tracker.room.has = func(context.Context, netip.AddrPort, string) bool { return false }
		seed(tracker, forgedTorrent, 6881, "User-Agent", "aria2/1.36")
		knownbug.Shows(t, "forged-announce", clientsOn(tracker, forgedTorrent) == "6881", "the forged torrent has a lease")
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
		knownbug.Shows(t, "forged-announce", clientsOn(tracker, forgedTorrent) == "6881", "the forged torrent has a lease")
	})
}

func TestAFullTorrentThatWasNeverAttachedIsPublished(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		const quiet, full = 0, 2000 // The client takes no handshake for a full one either.
		seed(tracker, quiet, 6881, "User-Agent", "qBittorrent/4.5.2")
		seed(tracker, full, 6881, "User-Agent", "qBittorrent/4.5.2")
		knownbug.Shows(t, "full-torrent", clientsOn(tracker, full) == "", "a real torrent is refused as forged")
	})
}
