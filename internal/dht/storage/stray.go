package storage

import (
	"iter"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Handover says what the members of a copy's home have made of it. A Copy has no room for their
// names, so its holder deals all members into 16 lots, and each field has a bit for each lot.
type Handover struct {
	// Held has the lots of those who have acknowledged it, and Declined of those who would not take it.
	Held, Declined uint16
}

// Strays yields the copies in span that lie outside b, in order. The caller may change their Handover, and nothing else.
func (s *Store) Strays(b keyspace.Ball, span wire.Span) iter.Seq[*Copy] {
	return func(yield func(*Copy) bool) {
		for _, run := range s.copies.runs[s.copies.runFor(span.First.Point):] {
			if run[0].Point > span.Last.Point || !s.strays(within(run, span), b, yield) {
				return
			}
		}
	}
}

// strays passes over whole subtrees that lie in b, so it looks at few copies that do.
func (s *Store) strays(copies []Copy, b keyspace.Ball, yield func(*Copy) bool) bool {
	n := len(copies)
	if s.glances++; n == 0 || b.Centre.To(copies[0].Point)|keyspace.Everywhere>>copies[0].Point.Depth(copies[n-1].Point) <= b.Radius {
		return true
	}
	if n == 1 {
		return yield(&copies[0])
	}
	return s.strays(copies[:n/2], b, yield) && s.strays(copies[n/2:], b, yield)
}

// Handover returns that of the copy at a place for the caller to change, or nil unless the copy is
// of the given version. The pointer is valid until s next changes.
func (s *Store) Handover(l wire.Listing) *Handover {
	if c := s.copies.find(l.Place); c != nil && c.Record.Seq() == l.Seq {
		return &c.Handover
	}
	return nil
}

// Lacks reports whether s has neither a version nor a newer one.
func (s *Store) Lacks(l wire.Listing) bool {
	c := s.copies.find(l.Place)
	return c == nil || c.Record.Seq() < l.Seq
}

// Listing returns c's place and version.
func (c *Copy) Listing() wire.Listing { return wire.Listing{Place: c.Place(), Seq: c.Record.Seq()} }
