package storage

import (
	"iter"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Brief is what a store can tell of a copy without reading the disk. Whatever goes through many keys works on these.
// An iterator lends the same Brief for each copy.
type Brief struct {
	// Point, Home and Handover are as in a Copy.
	Point    keyspace.Point
	Home     record.Home
	Handover Handover

	tended bool
	// displaced is the size of the displaced versions.
	displaced uint16
	owner     record.Tag
	sender    uint32
	until     int64
	stamp     uint64
	// One of these is set, and has the rest.
	record record.Record
	stub   stub
}

func (b *Brief) ofCopy(c *Copy) *Brief {
	b.Point, b.Home, b.Handover, b.tended = c.Point, c.Home, c.Handover, c.notes&tended != 0
	b.owner, b.sender, b.until, b.stamp, b.record = c.owner, c.Sender, c.Until, c.stamp, c.Record
	b.displaced = c.displaced.size()
	return b
}

func (b *Brief) ofStub(st *stub, p *party, h Handover) *Brief {
	b.Point, b.Home, b.Handover, b.tended = st.point, p.home, h, st.packed&tendedBit != 0
	b.owner, b.sender, b.until, b.stamp, b.stub = p.owner, p.sender, st.untilMillis(), st.stamp(), *st
	b.displaced = p.displaced
	return b
}

// Place returns where the copy comes in the order of copies.
func (b *Brief) Place() wire.Place { return wire.Place{Point: b.Point, Owner: b.owner} }

// Keep returns when the version and all before it have expired. That is later than its record says if the owner had
// forgotten one of those.
func (b *Brief) Keep() time.Time { return time.UnixMilli(b.until).Add(-network.Skew) }

// Listing returns the copy's place and version.
func (b *Brief) Listing() wire.Listing {
	if b.record.IsZero() {
		return wire.Listing{Place: b.Place(), Seq: b.stub.seq}
	}
	return wire.Listing{Place: b.Place(), Seq: b.record.Seq()}
}

// Is reports whether the version is r, which must be of the same key and owner.
func (b *Brief) Is(r record.Record) bool {
	if b.record.IsZero() {
		return b.stamp == r.Stamp()
	}
	return b.record == r
}

// Withdrawn reports whether the version is a withdrawal.
func (b *Brief) Withdrawn() bool {
	if b.record.IsZero() {
		return b.stub.early == withdrawal
	}
	return b.record.Withdrawn()
}

// Expires returns when the version does. For a copy in the vault that may be up to a minute late.
func (b *Brief) Expires() time.Time {
	if b.record.IsZero() {
		return time.UnixMilli(b.stub.expiresMillis())
	}
	return b.record.Expires()
}

// Live reports whether the version is neither withdrawn nor expired.
func (b *Brief) Live(now time.Time) bool { return !b.Withdrawn() && b.Expires().After(now) }

// ownersKeep returns Keep as the owner knows it. A stub has no room for both, and they seldom differ.
func (b *Brief) ownersKeep() time.Time {
	if b.record.IsZero() {
		return b.Keep()
	}
	return b.record.Keep()
}

func (b *Brief) size() int {
	if b.record.IsZero() {
		return b.stub.size() + int(b.displaced)
	}
	return len(b.record.Signed()) + int(b.displaced)
}

// Briefs yields the copies in span, in order.
func (s *Store) Briefs(span wire.Span) iter.Seq[*Brief] {
	return func(yield func(*Brief) bool) {
		b := new(Brief)
		if s.vault == nil {
			for c := range s.copies.in(span) {
				if !yield(b.ofCopy(c)) {
					return
				}
			}
			return
		}
		stubs := &s.vault.stubs
		for part := range stubs.in(span) {
			for i := range part.count {
				if !yield(stubs.brief(b, part.page, part.offset+i)) {
					return
				}
			}
		}
	}
}

// Salted yields the copies that are held for a salted home.
func (s *Store) Salted() iter.Seq[*Brief] {
	return func(yield func(*Brief) bool) {
		if s.salted == 0 {
			return
		}
		for b := range s.Briefs(wire.Everything) {
			if b.Home > 0 && !yield(b) {
				return
			}
		}
	}
}

// Live counts the copies that are neither withdrawn nor expired.
func (s *Store) Live(now time.Time) (n int) {
	if s.vault != nil {
		return s.vault.stubs.live(now.UnixMilli())
	}
	for c := range s.copies.in(wire.Everything) {
		if c.Record.Live(now) {
			n++
		}
	}
	return n
}

// Owners counts the copies at a point.
func (s *Store) Owners(point keyspace.Point) int {
	if s.vault != nil {
		return s.vault.stubs.owners(point)
	}
	return len(s.copies.at(point))
}

// seqAt returns the number of the version at a place, if there is one.
func (s *Store) seqAt(place wire.Place) (seq uint64, held bool) {
	if s.vault != nil {
		if st := s.vault.stubs.find(place); st != nil {
			return st.seq, true
		}
	} else if c := s.copies.find(place); c != nil {
		return c.Record.Seq(), true
	}
	return 0, false
}

// Lacks reports whether s has neither a version nor a newer one.
func (s *Store) Lacks(l wire.Listing) bool {
	seq, held := s.seqAt(l.Place)
	return !held || seq < l.Seq
}
