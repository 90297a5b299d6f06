package tracker

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/recent"
)

const (
	// fallbackTime is how soon libtorrent has tried TCP for a peer that it was told of, after up to 9 s of uTP.
	fallbackTime = 12 * time.Second
	// queueTime is the same for a client with a thousand other peers to try, at 30 dials a second. A peer that needs an
	// introduction cannot be given so long, since it must be dialled at each one.
	queueTime = 100 * time.Second
	// lateFallbackTime is the same for a peer that has failed before. libtorrent hurries only two dials for each peer, and
	// otherwise waits a minute, and one more for each failure.
	lateFallbackTime = 3*time.Minute + fallbackTime
	// maxDialling is how many dials are remembered at least.
	maxDialling = 2 * maxWatched * maxPeers
)

// dialling has the peers that libtorrent has just been given, so that it is left to finish with each.
//
// It tries uTP before TCP, and has no connection for a second or more after each try. If a peer is named again in such
// a gap, it starts over with uTP, and each try counts as a failure. After three it dials that peer only when told
// to, which is always by uTP. So a seeder that has only TCP would never be reached.
type dialling struct {
	mu    sync.Mutex
	began recent.Map[attempt, time.Time]
}

// An attempt is at a peer for a torrent. With a seq, it is for one of its hashes and that version of the peer's record.
type attempt struct {
	client, torrent string
	peer            netip.AddrPort
	seq             uint64
}

func newDialling() *dialling { return &dialling{began: recent.New[attempt, time.Time](maxDialling)} }

// claim returns the peers that a's client is to be told of, and notes that it now dials them.
func (d *dialling) claim(a announce, s swarm) (due []netip.AddrPort) {
	if !slices.Contains(onLibtorrent, a.program) {
		return s.peers
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	records := s.recordsByPeer()
	for _, peer := range s.peers {
		r := records[peer]
		anyVersion, thisVersion := attempt{a.client, a.torrent, peer, 0}, attempt{a.client, a.hash, peer, r.Seq}
		switch {
		case r.Presence == lanternway.Offline: // Its tries are kept for when it is back.
			d.began.Delete(thisVersion)
		case d.isWithin(thisVersion, queueTime) && r.Reach == lanternway.Direct:
		case d.isWithin(anyVersion, fallbackTime):
			if d.isWithin(anyVersion, redialTime) { // That was this news, under the other hash.
				d.began.Put(thisVersion, time.Now())
			}
		default:
			began := time.Now()
			if _, isAgain := d.began.Get(anyVersion); isAgain {
				began = began.Add(lateFallbackTime - queueTime)
			}
			d.began.Put(anyVersion, time.Now())
			d.began.Put(thisVersion, began)
			due = append(due, peer)
		}
	}
	return due
}

// release is for claimed peers of whom the client could not be told.
func (d *dialling) release(a announce, s swarm, peers []netip.AddrPort) {
	d.mu.Lock()
	defer d.mu.Unlock()
	records := s.recordsByPeer()
	for _, peer := range peers {
		d.began.Delete(attempt{a.client, a.hash, peer, records[peer].Seq})
	}
}

func (d *dialling) isWithin(a attempt, limit time.Duration) bool {
	began, _ := d.began.Get(a)
	return time.Since(began) < limit
}
