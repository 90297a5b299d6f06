package membership

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Pool lets the peers of one simulation share the memory of their lists. It tells them nothing.
//
// For each small subtree it has a block of all the entries that any of them has lately listed there. A peer's list is
// a bit for each entry that it has itself been given and has verified. So a list costs a few bits for each member,
// however much the peers disagree. The zero Pool is empty, a nil one shares nothing, and both are safe for concurrent use.
type Pool struct {
	mu    sync.Mutex
	roots map[listKind]*slot
}

// A listKind tells apart lists that have few entries in common, and so had better not share blocks.
type listKind struct {
	lapsed, junior bool
	// column is the last columnBits of its members' positions. Zones have neither.
	column     keyspace.Point
	columnBits int
}

func columnKind(position keyspace.Point, columnBits int) listKind {
	return listKind{column: position & (1<<columnBits - 1), columnBits: columnBits}
}

// Roster is NewRoster for a zone, or for a column whose members' positions end in the same so many bits.
func (p *Pool) Roster(announcements []wire.Announcement, columnBits int) Roster {
	entries, kind := make([]Entry, len(announcements)), listKind{}
	for i, a := range announcements {
		entries[i], kind = entryOf(a), columnKind(a.Position, columnBits)
	}
	return rosterOf(p.root(kind), entries)
}

// root returns the slot for the whole key space, or nil for a nil Pool.
func (p *Pool) root(kind listKind) *slot {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.roots == nil {
		p.roots = map[listKind]*slot{}
	}
	if p.roots[kind] == nil {
		p.roots[kind] = newSlot(nil)
	}
	return p.roots[kind]
}

// A slot is one subtree of a Pool. Once its entries no longer fit in a block, it is split for good.
type slot struct {
	// writing is held while either of the others is replaced. Readers do without.
	writing sync.Mutex
	latest  atomic.Pointer[block]
	halves  atomic.Pointer[[2]*slot]
}

func newSlot(entries []Entry) *slot {
	s := new(slot)
	s.latest.Store(newBlock(entries, s))
	return s
}

// leafOf returns a leaf that has exactly the given entries, or reports that the subtree must be split.
func (s *slot) leafOf(entries []Entry) (l leaf, fits bool) {
	if s == nil {
		if len(entries) > leafSize {
			return l, false
		}
		return newBlock(entries, nil).whole(), true
	}
	if l, found := s.find(entries); found {
		return l, true
	}
	return s.add(entries)
}

// find reports whether the latest block has all the entries. That of a split slot has none.
func (s *slot) find(entries []Entry) (leaf, bool) {
	b := s.latest.Load()
	set := b.setOf(entries)
	return leaf{b, set}, bits.OnesCount64(set) == len(entries)
}

// add is leafOf for entries of which some are new to the slot.
func (s *slot) add(entries []Entry) (l leaf, fits bool) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.halves.Load() != nil {
		return l, false
	}
	latest := s.latest.Load()
	others := slices.Collect(leaf{latest, latest.whole().set &^ latest.setOf(entries)}.all)
	room := blockSize
	if latest.size() == 0 || len(others)+len(entries) > blockSize {
		others, room = withoutOutdated(others, entries), leafSize
	}
	if len(others)+len(entries) > room {
		s.halves.Store(&[2]*slot{newSlot(nil), newSlot(nil)})
		s.latest.Store(newBlock(nil, s))
		return l, false
	}
	merged := slices.Concat(others, entries)
	slices.SortFunc(merged, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.date, b.date))
	})
	b := newBlock(merged, s)
	s.latest.Store(b)
	return leaf{b, b.setOf(entries)}, true
}

// withoutOutdated drops those of a block's other entries that few peers can still list, going by one peer's own.
// A peer that does list one puts it back. At most one is left at each position, so splitting always makes room.
func withoutOutdated(others, own []Entry) (kept []Entry) {
	var newest unix
	for _, e := range own {
		newest = max(newest, e.date)
	}
	for i, e := range others {
		superseded := i+1 < len(others) && others[i+1].Position == e.Position
		overtaken := slices.ContainsFunc(own, func(o Entry) bool { return o.Position == e.Position && o.date >= e.date })
		if !superseded && !overtaken && e.Live(newest.time()) {
			kept = append(kept, e)
		}
	}
	return kept
}

// split returns the slots for the two halves of a subtree that had no room.
func (s *slot) split() (halves [2]*slot) {
	if s == nil {
		return halves
	}
	return *s.halves.Load()
}
