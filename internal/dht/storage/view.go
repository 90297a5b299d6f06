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
	// Tried are keys that have just been read, if they could be. Lacking passes over those that could not.
	Tried []keyspace.Point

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

// Have returns a short fingerprint of each copy in span.
func (v View) Have(span wire.Span) (have []uint32) {
	for c := range v.copies(span) {
		have = append(have, uint32(v.print(c.Place(), c.stamp)))
	}
	return have
}

// Versions returns the number of each copy in span.
func (v View) Versions(span wire.Span) (known []wire.Known) {
	for c := range v.copies(span) {
		known = append(known, wire.Known{Place: uint32(v.placePrint(c.Place())), Seq: c.Listing().Seq})
	}
	return known
}

// Stretch returns the fingerprint of the copies in span that are Ours, or 0 if the span has over wire.MaxStretched.
func (v View) Stretch(span wire.Span) (sum uint64) {
	over, n := v.over(), 0
	for c := range v.Store.Briefs(span) {
		if n == wire.MaxStretched {
			return 0
		}
		n++
		v.Store.glances++
		if v.Ours.Has(c.Point) && c.until > over {
			sum += v.print(c.Place(), c.stamp)
		}
	}
	return sum
}

// Lacking returns the copies in span that have does not list, and that are not older than is Known, within room bytes.
// It also reports whether have lists any that this end lacks. It stops at a key that has not been read: see Wanted.
func (v View) Lacking(span wire.Span, have []uint32, room int) (pulled *wire.Pulled, behind bool) {
	batch, matched := wire.Packer{Room: room - wire.EmptyPulledSize}, 0
	passedOver := false
	for b := range v.copies(span) {
		if v.listed(have, b) {
			matched++
			continue
		}
		if v.outdated(b) {
			continue
		}
		c := v.Store.find(b.Place())
		if c == nil && slices.Contains(v.Tried, b.Point) {
			passedOver = true
			continue
		}
		added := c != nil && batch.Add(wire.Store{Record: c.Record, Home: c.Home})
		if !added {
			return &wire.Pulled{More: true, Copies: batch.Copies}, false
		}
	}
	return &wire.Pulled{More: passedOver, Copies: batch.Copies}, matched < len(have)
}

// Wanted returns the points of the keys that Lacking needs to have been read.
func (v View) Wanted(span wire.Span, have []uint32, room int) (points []keyspace.Point) {
	if v.Store.vault == nil {
		return nil
	}
	for b := range v.copies(span) {
		if v.listed(have, b) || v.outdated(b) {
			continue
		}
		points = append(points, b.Point)
		if len(points)*leastPacked > room {
			break
		}
	}
	return points
}

// leastPacked is the least that a copy takes in a datagram: its signature, and its key or its owner.
const leastPacked = 96

func (v *View) listed(have []uint32, b *Brief) bool {
	return slices.Contains(have, uint32(v.print(b.Place(), b.stamp)))
}

func (v *View) outdated(b *Brief) bool {
	place := uint32(v.placePrint(b.Place()))
	return slices.ContainsFunc(v.Known, func(k wire.Known) bool { return k.Place == place && k.Seq > b.Listing().Seq })
}

// over returns the latest Until of the copies that are left out.
func (v *View) over() int64 { return wire.Cutoff(v.Clock).Add(network.Skew).UnixMilli() }

func (v *View) shares(point keyspace.Point) bool { return v.Ours.Has(point) && v.Theirs.Has(point) }

func (v View) copies(span wire.Span) iter.Seq[*Brief] {
	return func(yield func(*Brief) bool) {
		over := v.over()
		for b := range v.Store.Briefs(span) {
			v.Store.glances++
			shared := v.shares(b.Point) && b.until > over && v.Store.inTier(b.payer(), v.Tier)
			if shared && !yield(b) {
				return
			}
		}
	}
}
