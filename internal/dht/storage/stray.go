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
func (s *Store) Strays(ball keyspace.Ball, span wire.Span) iter.Seq[*Brief] {
	return func(yield func(*Brief) bool) {
		if s.vault != nil {
			s.straysInVault(ball, span, yield)
			return
		}
		var b *Brief // Most stores have no strays.
		for _, run := range s.copies.runs[s.copies.runFor(span.First.Point):] {
			copies := within(run, span)
			visit := func(i int) bool {
				if b == nil {
					b = new(Brief)
				}
				more := yield(b.ofCopy(&copies[i]))
				copies[i].Handover = b.Handover
				return more
			}
			point := func(i int) keyspace.Point { return copies[i].Point }
			if run[0].Point > span.Last.Point || !s.beyond(ball, 0, len(copies), point, visit) {
				return
			}
		}
	}
}

func (s *Store) straysInVault(ball keyspace.Ball, span wire.Span, yield func(*Brief) bool) {
	stubs, b := &s.vault.stubs, new(Brief)
	for part := range stubs.in(span) {
		visit := func(i int) bool {
			was := stubs.brief(b, part.page, part.offset+i).Handover
			more := yield(b)
			if b.Handover != was {
				*stubs.handover(part.page, part.offset+i) = b.Handover
			}
			return more
		}
		point := func(i int) keyspace.Point { return pointOf(part.at(i)) }
		if !s.beyond(ball, 0, part.count, point, visit) {
			return
		}
	}
}

// beyond visits the numbers from one up to another whose points, which are in order, lie outside b. It passes over
// whole subtrees that lie in b, so it looks at few points that do. It reports false once visit has.
func (s *Store) beyond(b keyspace.Ball, from, to int, point func(int) keyspace.Point, visit func(int) bool) bool {
	s.glances++
	if from == to {
		return true
	}
	first, last := point(from), point(to-1)
	switch middle := (from + to) / 2; {
	case b.Centre.To(first)|keyspace.Everywhere>>first.Depth(last) <= b.Radius:
		return true
	case to-from == 1:
		return visit(from)
	default:
		return s.beyond(b, from, middle, point, visit) && s.beyond(b, middle, to, point, visit)
	}
}

// Handover returns that of the copy at a place for the caller to change, or nil unless the copy is
// of the given version. The pointer is valid until s is next used.
func (s *Store) Handover(l wire.Listing) *Handover {
	if seq, held := s.seqAt(l.Place); !held || seq != l.Seq {
		return nil
	}
	if s.vault == nil {
		return &s.copies.find(l.Place).Handover
	}
	page, i, _ := s.vault.stubs.seek(l.Place)
	return s.vault.stubs.handover(page, i)
}
