package tracker

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/recent"
)

const (
	// fallbackTime is how soon libtorrent has tried TCP for a peer that it was told of, after up to 9 s of uTP.
	fallbackTime = 12 * time.Second
	// maxDialling is how many dials are remembered at least.
	maxDialling = maxWatched * maxPeers
)

// dialling has the peers that libtorrent has just been given, so that it is left to finish with each.
//
// It tries uTP before TCP, and has no connection for up to a second after each try. If a peer is named again in such
// a gap, it starts over with uTP, and each try counts as a failure. After three it dials that peer only when told
// to, which is always by uTP. So a seeder that has only TCP would never be reached.
type dialling struct {
	mu    sync.Mutex
	began recent.Map[attempt, time.Time]
}

type attempt struct {
	client, torrent string
	peer            netip.AddrPort
}

func newDialling() *dialling { return &dialling{began: recent.New[attempt, time.Time](maxDialling)} }

// claim returns the peers that a's client is not dialling, and notes that it now is.
func (d *dialling) claim(a announce, peers []netip.AddrPort) (due []netip.AddrPort) {
	if !slices.Contains(onLibtorrent, a.program) {
		return peers
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, peer := range peers {
		this := attempt{a.client, a.torrent, peer}
		if began, _ := d.began.Get(this); time.Since(began) >= fallbackTime {
			d.began.Put(this, time.Now())
			due = append(due, peer)
		}
	}
	return due
}
