// Package storage holds records for their owners: the newest version of each,
// until it and all before it have expired.
//
// A Store is the records, and trusts its caller to have verified them. A Server verifies
// what strangers send, keeps the Store on disk, and answers for it.
package storage

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Copy is a record as one peer holds it.
type Copy struct {
	Record record.Record
	// Point is where Home of the record's key lies.
	Point keyspace.Point
	// Since is when this owner was first held under this key, and Until is when
	// the copy may be forgotten, in Unix milliseconds.
	Since, Until int64
	Home         record.Home
	// Tended says that this version needed copying to somewhere that repair does
	// not reach, and that the peer has seen to it.
	Tended bool
	// Source stands for the subnet that first sent it, and Host for the machine there.
	Host   uint8
	Source uint32

	owner  record.Tag
	digest uint64
}

// Place returns where c comes in the order of copies.
func (c *Copy) Place() wire.Place { return wire.Place{Point: c.Point, Owner: c.owner} }

// A Store is the set of copies that one peer holds.
type Store struct {
	// Full makes Put act as if the quota were used up.
	Full bool

	// copies is sorted by point, then owner, so a key and a stretch of the key
	// space are both slices of it.
	copies []Copy
	salted int // of them
	bytes  int
	quota  int
	// shares counts the bytes held for each owner, host and source, once that matters.
	shares  map[uint64]int
	glances uint64
}

// ErrFull is Put's error for a new owner, or a longer version, that there is no room for.
var ErrFull = errors.New("the quota is used up")

// NewStore returns a Store that takes new owners until it holds quota bytes.
func NewStore(quota int) *Store { return &Store{quota: quota} }

// Restore replaces what s holds with copies, whatever the quota: they were
// signed for.
func (s *Store) Restore(copies []Copy) {
	s.copies, s.salted, s.bytes, s.shares = copies, 0, 0, nil
	for i := range copies {
		copies[i].owner, copies[i].digest = copies[i].Record.Version().Owner, copies[i].Record.Digest()
		s.count(&copies[i], +1)
	}
	slices.SortFunc(copies, compare)
}

// Put holds c, of which the record, point, home and source must be set, and Since may be.
// It returns the copy now held and whether that changed. The copy may be of a
// newer version than c.
func (s *Store) Put(now time.Time, c Copy) (Copy, bool, error) {
	r := c.Record
	// A reader's clock may be behind ours, and it must still be contradicted.
	c.Since, c.Until = cmp.Or(c.Since, now.UnixMilli()), r.Keep().Add(network.Skew).UnixMilli()
	c.owner, c.digest = r.Version().Owner, r.Digest()
	i, found := slices.BinarySearchFunc(s.copies, c, compare)
	if !found {
		if s.Full || !s.admit(&c) {
			return Copy{}, false, ErrFull
		}
		if n := len(s.copies); n == cap(s.copies) {
			// A store's size is steady, so the usual doubling would mostly stay empty.
			s.copies = append(make([]Copy, 0, n+n/16+4), s.copies...)
		}
		s.copies = slices.Insert(s.copies, i, c)
		s.count(&c, +1)
		return c, true, nil
	}

	held := &s.copies[i]
	switch {
	case held.Record.Key() != r.Key() || held.Record.Owner() != r.Owner():
		// Only someone colliding with itself gets here. The place is taken.
		return Copy{}, false, ErrFull
	case !r.Supersedes(held.Record):
		return *held, false, nil
	case !s.admitGrowth(held, len(r.Signed())-len(held.Record.Signed())):
		return Copy{}, false, ErrFull
	}
	s.bytes += len(r.Signed()) - len(held.Record.Signed())
	held.Record, held.digest, held.Until, held.Tended = r, c.digest, max(held.Until, c.Until), false
	return *held, true, nil
}

// Expire forgets the copies whose time is over, and returns them.
func (s *Store) Expire(now time.Time) (gone []Copy) {
	s.copies = slices.DeleteFunc(s.copies, func(c Copy) bool {
		if c.Until > now.UnixMilli() {
			return false
		}
		gone, s.shares = append(gone, c), nil
		s.count(&c, -1)
		return true
	})
	return gone
}

// All yields every copy, in order of point.
func (s *Store) All() iter.Seq[Copy] { return slices.Values(s.copies) }

// Salted yields the copies that are held for a salted home.
func (s *Store) Salted() iter.Seq[Copy] {
	return func(yield func(Copy) bool) {
		for i := 0; s.salted > 0 && i < len(s.copies); i++ {
			if s.copies[i].Home > 0 && !yield(s.copies[i]) {
				return
			}
		}
	}
}

// At returns the copies that live at point, in order of owner. The slice is
// valid until s next changes.
func (s *Store) At(point keyspace.Point) []Copy {
	return s.in(wire.Span{First: wire.Place{Point: point}, Last: wire.Place{Point: point, Owner: wire.Everything.Last.Owner}})
}

// Get returns the copy of an owner's record at point, if there is one.
func (s *Store) Get(point keyspace.Point, owner record.Tag) (Copy, bool) {
	if i, found := slices.BinarySearchFunc(s.copies, Copy{Point: point, owner: owner}, compare); found {
		return s.copies[i], true
	}
	return Copy{}, false
}

// Untended returns up to n copies of one key that need tending and have had none, the longest
// held first, and takes it that they get it. Of the keys that have any, it picks the best.
func (s *Store) Untended(n int, needs func(*Copy) bool, better func(a, b *Copy) bool) (copies []Copy) {
	var best *Copy
	for i := range s.copies {
		if c := &s.copies[i]; !c.Tended && needs(c) && (best == nil || better(c, best)) {
			best = c
		}
	}
	if best == nil {
		return nil
	}
	var oldest []ranked
	key := s.At(best.Point)
	for i := range key {
		if c := &key[i]; !c.Tended && needs(c) {
			oldest = rank(oldest, ranked{c, uint64(c.Since)}, n)
		}
	}
	for _, c := range oldest {
		copies, c.Tended = append(copies, *c.Copy), true
	}
	return copies
}

// HasStrays reports whether any copy outside b has had no tending.
func (s *Store) HasStrays(b keyspace.Ball) bool { return hasStrays(s.copies, b) }

// hasStrays passes over whole subtrees that lie in b, so it looks at few copies.
func hasStrays(copies []Copy, b keyspace.Ball) bool {
	n := len(copies)
	if n == 0 || b.Centre.To(copies[0].Point)|keyspace.Everywhere>>copies[0].Point.Depth(copies[n-1].Point) <= b.Radius {
		return false
	}
	if n == 1 {
		return !copies[0].Tended
	}
	return hasStrays(copies[:n/2], b) || hasStrays(copies[n/2:], b)
}

// Bytes returns the size of all records held.
func (s *Store) Bytes() int { return s.bytes }

// Glances measures the work of all answers and views so far, in copies gone through.
func (s *Store) Glances() uint64 { return s.glances }

// count adds c to the totals, or with -1 takes it out of them.
func (s *Store) count(c *Copy, sign int) {
	s.bytes += sign * len(c.Record.Signed())
	if c.Home > 0 {
		s.salted += sign
	}
}

func (s *Store) in(span wire.Span) []Copy {
	from := sort.Search(len(s.copies), func(i int) bool { return s.copies[i].Place().Compare(span.First) >= 0 })
	rest := s.copies[from:]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].Place().Compare(span.Last) > 0 })]
}

func compare(a, b Copy) int { return a.Place().Compare(b.Place()) }
