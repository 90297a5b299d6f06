package membership

import (
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Pool lets the peers of one simulation share the blocks of their lists. It tells them nothing, since
// a peer sees only those entries of a block that it has put there itself. A real peer has none.
type Pool interface {
	// Root returns the Slot for the whole key space.
	Root(ListKind) Slot
	// Row is NewRow for a list of which many peers will have clones.
	Row([]Leaf) Row
}

// A Slot is one subtree of a Pool.
type Slot interface {
	// Latest returns the block that is likeliest to have any entry.
	Latest() *Block
	// LeafOf returns a Leaf that has exactly the given entries, or reports that the subtree is split.
	LeafOf([]Entry) (l Leaf, fits bool)
	// Halves returns those of a subtree that is split, and otherwise nils.
	Halves() [2]Slot
}

// A ListKind tells apart lists that have few entries in common, and so had better not share blocks.
type ListKind struct {
	lapsed, junior bool
	// column is the last columnBits of its members' positions. Zones have neither.
	column     keyspace.Point
	columnBits int
}

func columnKind(position keyspace.Point, columnBits int) ListKind {
	return ListKind{column: position & (1<<columnBits - 1), columnBits: columnBits}
}

// NewPooledRoster is NewRoster for a zone, or for a column whose members' positions end in the same so many bits.
func NewPooledRoster(p Pool, announcements []wire.Announcement, columnBits int) Roster {
	entries, kind := make([]Entry, len(announcements)), ListKind{}
	for i, a := range announcements {
		entries[i], kind = entryOf(a), columnKind(a.Position, columnBits)
	}
	if p == nil {
		return rosterOf(nil, entries)
	}
	return rosterIn(p.Root(kind), entries, p.Row)
}

func rootOf(p Pool, kind ListKind) Slot {
	if p == nil {
		return nil
	}
	return p.Root(kind)
}

func leafOf(s Slot, entries []Entry) (l Leaf, fits bool) {
	if s == nil {
		if len(entries) > LeafSize {
			return l, false
		}
		return NewBlock(entries, nil).Whole(), true
	}
	latest := s.Latest()
	l = Leaf{latest, latest.SetOf(entries)}
	if l.len() == len(entries) {
		return l, true
	}
	if s.Halves()[0] != nil {
		return l, false
	}
	return s.LeafOf(slices.Clone(entries)) // The copy lets the caller keep them on its stack.
}

func halvesOf(s Slot) (halves [2]Slot) {
	if s == nil {
		return halves
	}
	return s.Halves()
}
