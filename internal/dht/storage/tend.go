package storage

import (
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// tendStride is how many of a vault's stubs one call of Neediest looks at. All would stop the peer for each key.
const tendStride = 32_768

// Neediest returns the best of the keys that have a copy which needs tending and has had none. In a vault it chooses
// among the keys in memory that have several owners, and failing those in one stretch after another.
func (s *Store) Neediest(needs func(*Brief) bool, better func(a, b keyspace.Point) bool) (keyspace.Point, bool) {
	var best keyspace.Point
	found := false
	consider := func(b *Brief) {
		s.glances++
		if b.tended || !needs(b) {
			return
		}
		if !found || better(b.Point, best) {
			best, found = b.Point, true
		}
	}
	if s.vault == nil {
		for b := range s.Briefs(wire.Everything) {
			consider(b)
		}
		return best, found
	}
	b := new(Brief)
	for copies := range s.Shared() {
		for i := range copies {
			consider(b.ofCopy(&copies[i]))
		}
	}
	if found {
		return best, true
	}
	next := s.visitStretch(s.vault.tendFrom, consider)
	if !found {
		s.vault.tendFrom = next
	}
	return best, found
}

// visitStretch visits up to tendStride copies from a place on, going round at the end, and returns the place of the
// next.
func (s *Store) visitStretch(from wire.Place, visit func(*Brief)) (next wire.Place) {
	left := tendStride
	for _, span := range []wire.Span{{First: from, Last: wire.Everything.Last}, {Last: from}} {
		for b := range s.Briefs(span) {
			if left == 0 {
				return b.Place()
			}
			left--
			visit(b)
		}
	}
	return from
}

// Untended returns up to n copies at point that need tending and have had none, the longest
// held first, and takes it that they get it.
func (s *Store) Untended(point keyspace.Point, n int, needs func(*Brief) bool) (copies []Copy) {
	oldest, key, b := make(shortlist, 0, n), s.At(point), new(Brief)
	for i := range key {
		c := ranked{&key[i], uint64(key[i].Since)}
		if c.notes&tended == 0 && needs(b.ofCopy(c.Copy)) && oldest.wants(c) {
			oldest = oldest.add(c)
		}
	}
	for _, c := range oldest {
		copies, c.notes = append(copies, *c.Copy), c.notes|tended
		if s.vault != nil {
			s.vault.stubs.tend(c.Place())
		}
	}
	return copies
}
