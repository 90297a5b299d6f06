package tracker

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway"
)

const (
	// maxWatched bounds the lookups that starved downloads cost, to about one a second. It is room for
	// 20 hybrid torrents, each of which is announced under two hashes.
	maxWatched = 40
	// maxIntroduced is how many peers a client is told to dial at once.
	maxIntroduced = 20
	// maxWaitingDials is how many peers all waiting downloads of one libtorrent share. At its limit of connections,
	// which is 500 in qBittorrent, it may lose its dial to a seeder that comes, and not try again for minutes.
	maxWaitingDials = 200
	// completedShare is what one gets as it ends while others wait. A seeder often ends many within a minute, and their
	// dials to all who still wait would use up libtorrent's 30 a second before the last has had its turn.
	completedShare = 10
	// watchPeriod leaves a client that heeds minInterval the time to come back by itself.
	watchPeriod = minInterval + 5*time.Second
	// settleTime is for how long a new watch is backed by lookups. A lost notice could cost its user over a minute.
	settleTime = 2 * time.Minute
	// watchTime lasts until libtorrent's next announce, which begins another watch if need be.
	watchTime = libtorrentInterval + minInterval
)

// A watchList has the downloads that have received nothing yet, so that each hears of a seeder as it comes.
// The node watches their keys, and tells the clients of the peers that it finds. A watch shows neither an owner who
// comes back online nor one beyond the first page, so a key that has other owners is also looked up in each
// watchPeriod.
type watchList struct {
	node      Node
	find      func(context.Context, announce) (swarm, error)
	introduce func(ctx context.Context, client netip.AddrPort, hash string, peers []netip.AddrPort) error
	dialling  *dialling

	mu      sync.Mutex
	watches []*watch // the oldest first
}

type watch struct {
	hash, client string
	stop         context.CancelFunc
	began        time.Time
	// Each announce puts off the end of the watch, and its next lookup.
	expiry *time.Timer
	period *time.Ticker
	// deserted is the key's page for as long as the node is known to be its only owner.
	deserted atomic.Pointer[lanternway.Answer]
}

// update begins, extends or ends the watch on a's download, and reports whether there is one.
// When the list is full, only a download that has just started gets in, in place of the oldest.
func (l *watchList) update(a announce) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	waits, w := a.starved && a.want > 0, l.on(a.hash, a.client)
	if w != nil && waits && a.event != "started" {
		w.period.Reset(watchPeriod)
		if w.expiry.Reset(watchTime) {
			return true
		}
	}
	if w != nil {
		l.remove(w)
	}
	switch full := len(l.watches) == maxWatched; {
	case !waits, full && a.event != "started":
		return false
	case full:
		l.remove(l.watches[0])
	}
	ctx, stop := context.WithCancel(context.Background())
	w = &watch{hash: a.hash, client: a.client, stop: stop, began: time.Now()}
	w.expiry, w.period = time.AfterFunc(watchTime, stop), time.NewTicker(watchPeriod)
	l.watches = append(l.watches, w)
	go func() {
		l.keepLooking(ctx, w, a)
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
	if w := l.on(hash, client); w != nil {
		l.remove(w)
	}
}

// deserted returns the page of a's key if its watch shows no other owner, which spares a lookup, and otherwise nil.
func (l *watchList) deserted(a announce) *lanternway.Answer {
	l.mu.Lock()
	defer l.mu.Unlock()
	if w := l.on(a.hash, a.client); w != nil && time.Since(w.began) > settleTime {
		return w.deserted.Load()
	}
	return nil
}

// share returns how many peers a's download is given, unless it has more seeders than that.
func (l *watchList) share(a announce) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	waiting := 0
	for _, w := range l.watches {
		if w.client == a.client {
			waiting++
		}
	}
	switch {
	case waiting == 0 || !slices.Contains(onLibtorrent, a.program):
	case a.starved:
		return maxWaitingDials / waiting
	case a.event == "completed":
		return completedShare
	}
	return maxPeers
}

func (l *watchList) on(hash, client string) *watch {
	for _, w := range l.watches {
		if w.hash == hash && w.client == client {
			return w
		}
	}
	return nil
}

func (l *watchList) remove(w *watch) {
	w.stop()
	w.expiry.Stop()
	l.watches = slices.DeleteFunc(l.watches, func(other *watch) bool { return other == w })
}

// keepLooking introduces the same peers again, as often as [dialling] allows. A client ignores those that it is
// connected to, and one that it has given up on may be a seeder who has come back.
func (l *watchList) keepLooking(ctx context.Context, w *watch, a announce) {
	changes := make(chan struct{}, 1)
	go l.follow(ctx, w, changes)
	if !a.at.IsValid() {
		<-ctx.Done()
		return
	}
	a.event, a.want = "", min(a.want, maxIntroduced)
	var again <-chan time.Time
	for {
		hasNews, repeats := false, false
		select {
		case <-ctx.Done():
			return
		case <-w.period.C:
		case <-again:
			repeats = true
		case <-changes:
			hasNews = true
		}
		s, err := l.find(ctx, a)
		due := l.dialling.claim(a, s)
		if hasNews && len(due) < len(s.peers) {
			again = time.After(fallbackTime) // The dial that is under way may have come too early for the new seeder.
		}
		err = cmp.Or(err, l.name(ctx, a, s, due))
		fellShort := err != nil || s.brokenOff || s.doubt != nil
		if fellShort && !repeats {
			again = time.After(fallbackTime)
		}
	}
}

// name tells a's client of peers that have been claimed, and releases them if it cannot.
func (l *watchList) name(ctx context.Context, a announce, s swarm, peers []netip.AddrPort) error {
	if len(peers) == 0 {
		return nil
	}
	err := l.introduce(ctx, a.at, a.hash, peers)
	if err != nil {
		l.dialling.release(a, s, peers)
	}
	return err
}

// follow keeps w.deserted true, and signals each new seeder. The announce has seen those of the first page itself.
func (l *watchList) follow(ctx context.Context, w *watch, changes chan<- struct{}) {
	defer w.deserted.Store(nil)
	isAnothers, first := func(r lanternway.Record) bool { return r.Owner != l.node.Key() }, true
	var known []lanternway.Record
	isNew := func(r lanternway.Record) bool {
		return !slices.ContainsFunc(known, func(k lanternway.Record) bool { return k.Owner == r.Owner })
	}
	for page, err := range l.node.Watch(ctx, keyOf(w.hash), lanternway.Query{}) {
		if err == nil && page.Next == "" && !slices.ContainsFunc(page.Records, isAnothers) {
			w.deserted.Store(&page)
		} else {
			w.deserted.Store(nil)
		}
		seeders := swarmOf(slices.Concat(page.Records, lanternway.Unconfirmed(err))).seeders
		if !first && len(changes) == 0 && slices.ContainsFunc(seeders, isNew) {
			changes <- struct{}{}
		}
		first, known = false, seeders
	}
}
