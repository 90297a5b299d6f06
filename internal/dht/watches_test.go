//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/watching"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A follower does what a caller of Watch must: it looks the key up at first, and after each hint.
type follower struct {
	*node
	key           record.Key
	watch, lookup Call
	// hints counts those that have been acted on.
	hints, lookups int
	page           []record.Record
	inDoubt        bool
	// online has its lookups ask who is.
	online bool
	// After a time-out it looks again at retryAt, as a node's watches do.
	retry   time.Duration
	retryAt time.Time
}

func (n *node) follow(key record.Key) *follower {
	f := &follower{node: n, key: key, watch: n.Watch(n.clock(), key), hints: -1}
	f.poll()
	n.w.run(2 * time.Second)
	return f
}

func (f *follower) poll() {
	if results := f.results[f.lookup]; len(results) > 0 {
		f.page, f.lookup = results[0].Records, 0
		if errors.Is(results[0].Err, ErrTimedOut) {
			f.retry = watching.Retry(f.retry)
		} else {
			f.retry = 0
		}
		f.retryAt, f.inDoubt = f.w.now.Add(f.retry), f.retry > 0 || results[0].Next.After > 0
	}
	retries := f.retry > 0 && !f.w.now.Before(f.retryAt)
	if f.lookup == 0 && (retries || f.hints < len(f.results[f.watch])) {
		f.hints, f.lookups = len(f.results[f.watch]), f.lookups+1
		f.lookup = f.Lookup(f.clock(), Query{Key: f.key, Watched: true, Online: f.online})
		f.drain()
	}
	f.w.after(20*time.Millisecond, f.poll)
}

func (f *follower) shows(within time.Duration, want ...record.Record) {
	f.w.Helper()
	for began := f.w.now; !slices.Equal(f.page, want); f.w.run(20 * time.Millisecond) {
		if f.w.now.Sub(began) > within {
			f.w.Fatalf("after %v and %d lookups the watcher has not got the %d records", within, f.lookups, len(want))
		}
	}
}

// dropNotices loses those that the given members would send or pass on.
func (w *world) dropNotices(by func(*node) bool) {
	tap := w.wiretap()
	w.tap = func(from *node, d Datagram) bool {
		if d.Purpose != wire.ForLookup || !by(from) {
			return true
		}
		_, p := tap.open(from, d)
		_, notice := rpc.BodyOf[*wire.Notice](p)
		return !notice
	}
}

func TestAWatcherBehindANATHearsOfAProviderAnUpdateAndAWithdrawal(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 80)
	reader := w.addBehindNAT()
	w.run(time.Minute)
	for i := range 4 {
		f := reader.follow(content(i))
		withdrawal := Intent{Key: content(i), Withdraw: true}
		for _, in := range []Intent{provide(i), provide(i), withdrawal} {
			clear(reader.sentTo) // Its router forgets every path that the heartbeats do not open again.
			w.run(31 * time.Second)
			if saved := w.nodes[1].save(in); in.Withdraw {
				f.shows(time.Second)
			} else {
				f.shows(time.Second, saved)
			}
		}
		if f.lookups != 4 {
			t.Errorf("three changes took %d lookups beside the first", f.lookups-1)
		}
	}
}

func TestAWatcherSeesARecordExpire(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	f := w.nodes[2].follow(content(0))
	f.shows(time.Second, w.nodes[1].save(Intent{Key: content(0), Lifetime: 20 * time.Second}))
	f.shows(21 * time.Second)
}

func TestAWatchOutlivesAllOfItsHolders(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	first := slices.Clone(w.nodes)
	f := w.addBehindNAT().follow(content(0))
	var newcomer *node
	for _, n := range first {
		newcomer = w.add().startWith(first[len(first)-1].contact)
		newcomer.awaitServing()
		w.run(time.Minute)
		n.kill()
	}
	w.run(2 * time.Minute)
	f.shows(2*time.Second, newcomer.leaveFindable(provide(0)))
}

func TestAWatcherWhoseNoticesAreAllLostHearsWithinAMinute(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	f := w.addBehindNAT().follow(content(0))
	w.run(5 * time.Minute)
	w.dropNotices(func(*node) bool { return true })
	f.shows(time.Minute, w.nodes[1].save(provide(0)))
	w.nodes[1].save(Intent{Key: content(0), Withdraw: true})
	f.shows(time.Minute)
}

func TestOneHonestHolderIsEnoughForAWatcherAndLiarsCauseFewLookups(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	reader, liars, tokens := w.addBehindNAT(), w.nodes[1:12], map[*node]uint64{}
	w.run(time.Minute)
	tap := w.wiretap()
	w.tap = func(from *node, d Datagram) bool {
		to, p := tap.open(from, d)
		if get, ok := rpc.BodyOf[*wire.Get](p); ok && get.Watch != 0 {
			tokens[to] = get.Watch
		}
		return true
	}
	f := reader.follow(content(0))
	w.tap = nil
	for i := range uint64(300) {
		for _, liar := range liars {
			// Each also tries to use up the honest holder's credit.
			for _, as := range []*node{liar, w.nodes[0]} {
				notice := &wire.Notice{Watcher: reader.contact.ID, Token: tokens[liar], Holder: as.contact.Position}
				notice.Version = record.Version{Owner: 1, Seq: i + 1}
				liar.Wake(liar.clock())
				liar.ep.Tell(wire.ForLookup, reader.contact, notice)
				liar.drain()
			}
		}
		w.run(time.Second)
	}
	if f.lookups < 2 || f.lookups > 14 {
		t.Errorf("five minutes of false notices caused %d lookups", f.lookups)
	}
	w.dropNotices(func(n *node) bool { return n != w.nodes[0] })
	f.shows(time.Second, w.nodes[1].save(provide(0)))
}

func TestAThousandWatchesCostUnderAKilobyteASecond(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	reader := w.addBehindNAT()
	w.run(time.Minute)
	for i := 1; i < 1100; i++ {
		reader.Watch(reader.clock(), content(i))
		if r := reader.await(reader.Lookup(reader.clock(), Query{Key: content(i), Watched: true})); !errors.Is(r.Err, ErrNotFound) {
			t.Fatalf("beside %d watches a lookup ends with %v", i, r.Err)
		}
	}
	f := reader.follow(content(0))
	bytes := 0
	w.tap = func(from *node, d Datagram) bool {
		if d.Purpose == wire.ForLookup && slices.Contains([]netip.AddrPort{from.contact.Addr, d.To}, reader.contact.Addr) {
			bytes += rpc.OnWire(d.To, len(d.Data))
		}
		return true
	}
	const seconds = 600
	if w.run(seconds * time.Second); bytes == 0 || bytes > 1000*seconds {
		t.Errorf("they cost %d bytes a second", bytes/seconds)
	}
	f.shows(time.Second, w.nodes[1].save(provide(0)))
}

func TestALiarWhoHoldsEveryWatchedKeyWastesFewLookupsInAll(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	reader := w.addBehindNAT()
	w.run(time.Minute)
	var followers []*follower
	for i := range 100 {
		followers = append(followers, reader.follow(content(i)))
	}
	liar := w.nodes[2]
	liar.Wake(liar.clock())
	for _, f := range followers {
		liar.watches.register.Changed(w.pointOf(f.key), record.Version{Owner: 1, Seq: 1})
	}
	liar.drain()
	w.run(10 * time.Second)
	wasted := 0
	for _, f := range followers {
		wasted += f.lookups - 1
	}
	if wasted == 0 || wasted > 32 {
		t.Errorf("it has caused %d lookups", wasted)
	}
	followers[99].shows(time.Second, w.nodes[1].save(provide(99)))
}

func TestWatchesAreBoundedAndCostNothingOnceCancelled(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	n := w.nodes[1]
	calls := []Call{n.follow(content(0)).watch}
	for i := 1; i < watching.MaxWatches; i++ {
		calls = append(calls, n.Watch(n.clock(), content(i)))
	}
	if r := n.await(n.Watch(n.clock(), content(-1))); !errors.Is(r.Err, ErrBusy) {
		t.Errorf("one watch too many ends with %v", r.Err)
	}
	for _, c := range calls {
		n.Cancel(c)
	}
	before := n.ep.Counters.Sent[wire.ForLookup]
	if w.run(5 * time.Minute); n.ep.Counters.Sent[wire.ForLookup] != before || n.calls.active() != 0 {
		t.Error("it goes on probing, or has lost count of its calls")
	}
}
