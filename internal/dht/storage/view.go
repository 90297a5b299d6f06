package storage

import (
	"iter"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

// A View is what a store holds of the keys that its peer shares with one
// neighbour. Both ends build the same view, and it is equal when they agree.
type View struct {
	Store        *Store
	Ours, Theirs keyspace.Ball
	// Clock is the asker's. Copies that are over by it are left out, so that
	// ends whose clocks differ do not argue about them.
	Clock time.Time
	Salt  uint64
	// Tier is as in a wire.Scope.
	Tier uint8
	// Known is as in a wire.Pull.
	Known []wire.Known
}

// Sum returns the fingerprint of the copies in span, and how many they are.
func (v View) Sum(span wire.Span) (sum uint64, n int) {
	for c := range v.copies(span) {
		sum, n = sum+v.print(c), n+1
	}
	return sum, n
}

// Split cuts span into at most n parts with about as many copies in each.
func (v View) Split(span wire.Span, n int) []wire.Part {
	each := 0
	if n > 1 {
		_, count := v.Sum(span)
		each = (count + n - 1) / n
	}
	parts := make([]wire.Part, 1, max(n, 1))
	for c := range v.copies(span) {
		if each > 0 && int(parts[len(parts)-1].Count) == each {
			parts = append(parts, wire.Part{})
		}
		last := &parts[len(parts)-1]
		last.Last = c.Place()
		last.Sum += v.print(c)
		last.Count++
	}
	parts[len(parts)-1].Last = span.Last
	return parts
}

// Have returns a short fingerprint of each copy in span.
func (v View) Have(span wire.Span) (have []uint32) {
	for c := range v.copies(span) {
		have = append(have, uint32(v.print(c)))
	}
	return have
}

// Versions returns the number of each copy in span.
func (v View) Versions(span wire.Span) (known []wire.Known) {
	for c := range v.copies(span) {
		known = append(known, wire.Known{Place: v.placePrint(c), Seq: c.Record.Seq()})
	}
	return known
}

// Stretch returns the fingerprint of the copies in span that are Ours, or 0 if the span has over wire.MaxStretched.
func (v View) Stretch(span wire.Span) (sum uint64) {
	over, n := v.Clock.Add(network.Skew).UnixMilli(), 0
	for c := range v.Store.copies.in(span) {
		if n == wire.MaxStretched {
			return 0
		}
		n++
		v.Store.glances++
		if v.Ours.Has(c.Point) && c.Until > over {
			sum += v.print(c)
		}
	}
	return sum
}

// Lacking returns the copies in span that have does not list, and that are not older than is Known, within room bytes.
// It also reports whether have lists any that this end lacks.
func (v View) Lacking(span wire.Span, have []uint32, room int) (pulled *wire.Pulled, behind bool) {
	batch, matched := wire.Packer{Room: room - wire.EmptyPulledSize}, 0
	for c := range v.copies(span) {
		switch {
		case slices.Contains(have, uint32(v.print(c))):
			matched++
		case v.outdated(c):
		case !batch.Add(wire.Store{Record: c.Record, Home: c.Home}):
			return &wire.Pulled{More: true, Copies: batch.Copies}, false
		}
	}
	return &wire.Pulled{Copies: batch.Copies}, matched < len(have)
}

func (v View) outdated(c *Copy) bool {
	place := v.placePrint(c)
	return slices.ContainsFunc(v.Known, func(k wire.Known) bool { return k.Place == place && k.Seq > c.Record.Seq() })
}

func (v View) placePrint(c *Copy) uint32 {
	return uint32(keyspace.Mix(keyspace.Mix(uint64(c.Point)^v.Salt) ^ uint64(c.owner)))
}

func (v View) copies(span wire.Span) iter.Seq[*Copy] {
	return func(yield func(*Copy) bool) {
		over := v.Clock.Add(network.Skew).UnixMilli()
		for c := range v.Store.copies.in(span) {
			v.Store.glances++
			if v.Ours.Has(c.Point) && v.Theirs.Has(c.Point) && c.Until > over && v.Store.inTier(c, v.Tier) && !yield(c) {
				return
			}
		}
	}
}

// print scrambles a copy's digest with the salt. Sums of plain digests could be
// made to cancel by an owner who signs enough records.
//
// An owner chooses both digest and point. So the salt must come between them, or it could match another's record for every salt.
func (v View) print(c *Copy) uint64 {
	return keyspace.Mix(keyspace.Mix(uint64(c.Point)^v.Salt) ^ c.digest)
}
