package lanternway

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/record"
)

// The methods in this file are for this module's public gateway and tracker, and are not part of the stable API.

// FindUnder is like [Node.Find] for the keys that records have.
func (n *Node) FindUnder(ctx context.Context, keys []record.Key, q Query) (Answer, error) {
	return n.find(ctx, q, keys...)
}

// FindOwners returns the newest version that each of at most 20 owners has under key. It is no error if none has any.
func (n *Node) FindOwners(ctx context.Context, key record.Key, owners []record.Tag) (Answer, error) {
	result := n.driver.Lookup(ctx, dht.Query{Key: key, About: owners}, nil)
	isOther := func(r record.Record) bool { return !slices.Contains(owners, r.Version().Owner) }
	isHidden := func(r record.Record) bool { return isOther(r) || n.leavesOut(r.Owner()) }
	live := n.recordsFrom(slices.DeleteFunc(slices.Concat(result.Records, result.Unconfirmed), isHidden))
	a := Answer{Ended: endedFrom(slices.DeleteFunc(result.Dead, isOther)), Attacked: result.Attacked}
	switch {
	case errors.Is(result.Err, ErrTimedOut), result.Unsure:
		reason := reasonFrom(cmp.Or(result.Reason, lookup.HoldersSilent))
		return a, &UnsettledError{reason, live, cmp.Or(result.Err, ErrTimedOut)}
	case result.Err != nil && !errors.Is(result.Err, ErrNotFound):
		return Answer{}, result.Err
	}
	a.Records = live
	return a, nil
}

// BlockedTags returns those of the owners whom n leaves out, by its own blocks or by a list.
func (n *Node) BlockedTags() map[record.Tag]bool {
	blocked := map[record.Tag]bool{}
	for _, key := range slices.AppendSeq(n.blocked.All(), maps.Keys(n.listedOwners())) {
		blocked[record.TagOf(key)] = true
	}
	return blocked
}

// Generation returns a number that changes whenever an earlier answer under keys may have gone out of date by what n
// itself has seen, published or blocked. It takes no lock.
func (n *Node) Generation(keys []record.Key) (sum uint64) {
	g := &n.generations
	g.begin.Do(func() {
		g.seed = maphash.MakeSeed()
		g.byKey.Store(new([generationSlots]atomic.Uint32))
		n.driver.OnOutdated(g.outdate)
	})
	for _, key := range keys {
		sum += uint64(g.slotOf(key).Load())
	}
	return sum + g.ofAll.Load()
}

// generationSlots is enough for an answer to outlast 2,000 changes a second under other keys, most of the time.
const generationSlots = 1 << 16

// generations count changes. They take no memory until somebody asks.
type generations struct {
	begin sync.Once
	seed  maphash.Seed
	byKey atomic.Pointer[[generationSlots]atomic.Uint32]
	ofAll atomic.Uint64
}

func (g *generations) slotOf(key record.Key) *atomic.Uint32 {
	return &g.byKey.Load()[maphash.Comparable(g.seed, key)%generationSlots]
}

func (g *generations) outdate(key record.Key) {
	if g.byKey.Load() != nil {
		g.slotOf(key).Add(1)
	}
}

func endedFrom(dead []record.Record) (ended []Record) {
	for _, r := range dead {
		ended = append(ended, recordWith(r, nil))
	}
	return ended
}
