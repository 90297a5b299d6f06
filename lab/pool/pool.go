// Package pool lets the peers of one simulation share the memory of their lists of members.
//
// For each small subtree it has a block of all the entries that any peer has lately listed there. A peer's list is a
// bit for each entry that it has itself been sent and has verified. So a list costs a few bits a member, however much
// the peers disagree.
package pool

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternway/lanternway/internal/dht/membership"
)

type entry = membership.Entry

// A Pool is a membership.Pool. The zero value is empty, and it is safe for concurrent use.
type Pool struct {
	roots sync.Map // of slots, by membership.ListKind
	// interned are the latest strings that Intern was given, by their hashes.
	interned [1 << 17]atomic.Pointer[string]
}

// Intern returns a string that is equal to s. It mostly shares its memory with those that were lately given too.
func (p *Pool) Intern(s string) string {
	place := &p.interned[xxh3.HashString(s)%uint64(len(p.interned))]
	if old := place.Load(); old != nil && *old == s {
		return *old
	}
	place.Store(new(s))
	return s
}

// Root implements membership.Pool.
func (p *Pool) Root(kind membership.ListKind) membership.Slot {
	root, found := p.roots.Load(kind)
	if !found {
		root, _ = p.roots.LoadOrStore(kind, newSlot())
	}
	return root.(*slot)
}

// A slot is one subtree. Once its entries no longer fit in a block, it is split for good, and its latest block is
// empty.
type slot struct {
	// writing is held for series, and while latest or halves is replaced. Readers do without.
	writing sync.Mutex
	series  membership.Series
	latest  atomic.Pointer[membership.Block]
	halves  atomic.Pointer[[2]membership.Slot]
}

func newSlot() *slot {
	s := new(slot)
	s.latest.Store(membership.NewBlock(nil, s))
	return s
}

func (s *slot) Latest() *membership.Block { return s.latest.Load() }

func (s *slot) Halves() [2]membership.Slot {
	if halves := s.halves.Load(); halves != nil {
		return *halves
	}
	return [2]membership.Slot{}
}

// LeafOf makes a new latest block, of one peer's entries and those of the others.
func (s *slot) LeafOf(entries []entry) (l membership.Leaf, fits bool) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.halves.Load() != nil {
		return l, false
	}
	rest := s.Latest().Whole()
	first := rest.Set == 0
	rest.Set &^= rest.SetOf(entries)
	others, room := slices.Collect(rest.All), membership.BlockSize
	if first || len(others)+len(entries) > room {
		others, room = withoutOutdated(others, entries), membership.LeafSize
	}
	if len(others)+len(entries) > room {
		s.series = membership.Series{}
		s.halves.Store(&[2]membership.Slot{newSlot(), newSlot()})
		s.latest.Store(membership.NewBlock(nil, s))
		return l, false
	}
	merged := slices.Concat(others, entries)
	slices.SortFunc(merged, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), a.Date().Compare(b.Date()))
	})
	b := s.series.Next(merged, s)
	s.latest.Store(b)
	return membership.Leaf{Block: b, Set: b.SetOf(entries)}, true
}

// withoutOutdated drops those of a block's other entries that few peers can still list, going by one peer's own.
// A peer that does list one puts it back. At most one is left at each position, so splitting always makes room.
func withoutOutdated(others, own []entry) (kept []entry) {
	var newest time.Time
	for _, e := range own {
		if e.Date().After(newest) {
			newest = e.Date()
		}
	}
	for i, e := range others {
		superseded := i+1 < len(others) && others[i+1].Position == e.Position
		overtaken := slices.ContainsFunc(own, func(o entry) bool {
			return o.Position == e.Position && !o.Date().Before(e.Date())
		})
		if !superseded && !overtaken && e.Live(newest) {
			kept = append(kept, e)
		}
	}
	return kept
}
