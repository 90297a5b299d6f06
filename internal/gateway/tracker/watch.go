package tracker

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// maxWatched bounds the lookups that starved downloads cost, to about one a second. It is room for
	// 20 hybrid torrents, each of which is announced under two hashes.
	maxWatched = 40
	// maxIntroduced is how many peers a client is told to dial at once.
	maxIntroduced = 20
	// watchPeriod leaves a client that heeds minInterval the time to come back by itself.
	watchPeriod = minInterval + 5*time.Second
	// watchTime lasts until libtorrent's next announce, which begins another watch if need be.
	watchTime = libtorrentInterval + minInterval
)

// A watchList has the downloads that have received nothing yet, so that each hears of a seeder
// within a minute of its coming. Their clients are asked to announce again soon. For one that
// does not, the node makes the lookup itself and introduces the peers that it finds.
type watchList struct {
	find      func(context.Context, announce) (swarm, error)
	introduce func(ctx context.Context, client netip.AddrPort, hash string, peers []netip.AddrPort) error

	mu      sync.Mutex
	watches []*watch // the oldest first
}

type watch struct {
	hash, client string
	stop         context.CancelFunc
}

// update begins, extends or ends the watch on a's download, and reports whether there is one.
// When the list is full, only a download that has just started gets in, in place of the oldest.
func (l *watchList) update(a announce) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := slices.IndexFunc(l.watches, func(w *watch) bool { return w.hash == a.hash && w.client == a.client })
	if at >= 0 {
		l.remove(l.watches[at])
	}
	switch full := len(l.watches) == maxWatched; {
	case !a.starved || a.want == 0 || full && a.event != "started":
		return false
	case full:
		l.remove(l.watches[0])
	}
	if at < 0 {
		at = len(l.watches)
	}
	ctx, stop := context.WithTimeout(context.Background(), watchTime)
	w := &watch{a.hash, a.client, stop}
	l.watches = slices.Insert(l.watches, at, w)
	go func() {
		l.keepLooking(ctx, a)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.remove(w)
	}()
	return true
}

// end ends the watch on a client's download, if there is one.
func (l *watchList) end(hash, client string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at := slices.IndexFunc(l.watches, func(w *watch) bool { return w.hash == hash && w.client == client }); at >= 0 {
		l.remove(l.watches[at])
	}
}

func (l *watchList) remove(w *watch) {
	w.stop()
	l.watches = slices.DeleteFunc(l.watches, func(other *watch) bool { return other == w })
}

// keepLooking introduces the same peers again each time. A client ignores those that it is connected
// to, and one that it has given up on may be a seeder who has come back.
func (l *watchList) keepLooking(ctx context.Context, a announce) {
	if !a.at.IsValid() {
		<-ctx.Done()
		return
	}
	a.event, a.want = "", min(a.want, maxIntroduced)
	for ticks := time.Tick(watchPeriod); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if s, err := l.find(ctx, a); err == nil && len(s.peers) > 0 {
			_ = l.introduce(ctx, a.at, a.hash, s.peers) // If this fails, the client hears of them at its next announce.
		}
	}
}
