package storage

import (
	"math"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Sum returns the fingerprint of the copies in span, and how many they are.
func (v View) Sum(span wire.Span) (sum uint64, n int) {
	part := v.first(span, math.MaxUint32)
	return part.Sum, int(part.Count)
}

// Count returns how many copies are in span, or limit if they are more. It looks at no more than that.
func (v View) Count(span wire.Span, limit int) int { return int(v.first(span, uint32(limit)).Count) }

// Misses reports whether the view can be seen to have nothing from one point to another, without a look at the copies.
func (v *View) Misses(first, last keyspace.Point) bool {
	return v.Ours.Misses(first, last) || v.Theirs.Misses(first, last)
}

// Split cuts span into at most n parts with about as many copies in each.
func (v View) Split(span wire.Span, n int) []wire.Part {
	rest := v.first(span, math.MaxUint32)
	rest.Last, n = span.Last, max(n, 1)
	parts, each := make([]wire.Part, 0, n), (rest.Count+uint32(n)-1)/uint32(n)
	for rest.Count > each {
		part := v.first(span, each)
		parts, rest.Sum, rest.Count = append(parts, part), rest.Sum-part.Sum, rest.Count-each
		span, _ = span.After(part.Last)
	}
	return append(parts, rest)
}

// first returns the part that has the first copies in span, up to a limit. This is most of a large holder's work at
// rest, so it goes without Briefs.
func (v *View) first(span wire.Span, limit uint32) (part wire.Part) {
	if v.Store.vault != nil {
		for page := range v.Store.vault.stubs.in(span) {
			part = v.addStubs(part, &page, limit)
			if part.Count == limit {
				break
			}
		}
		return part
	}
	for run := range v.Store.copies.runsIn(span) {
		part = v.addCopies(part, run, limit)
		if part.Count == limit {
			break
		}
	}
	return part
}

func (v *View) addCopies(to wire.Part, copies []Copy, limit uint32) wire.Part {
	if len(copies) == 0 || v.Misses(copies[0].Point, copies[len(copies)-1].Point) {
		v.Store.glances++
		return to
	}
	sum, count, over := to.Sum, to.Count, v.over()
	v.Store.glances += uint64(len(copies))
	for i := range copies {
		c := &copies[i]
		if !v.shares(c.Point) || c.Until <= over || !v.Store.inTier(c.payer(), v.Tier) {
			continue
		}
		sum, count = sum+v.print(c.Place(), c.stamp), count+1
		if count == limit {
			return wire.Part{Last: c.Place(), Sum: sum, Count: count}
		}
	}
	return wire.Part{Sum: sum, Count: count}
}

func (v *View) addStubs(to wire.Part, stubs *pagePart, limit uint32) wire.Part {
	if v.Misses(pointOf(stubs.at(0)), pointOf(stubs.at(stubs.count-1))) {
		v.Store.glances++
		return to
	}
	sum, count, over, parties := to.Sum, to.Count, v.over(), v.Store.vault.stubs.parties.list
	v.Store.glances += uint64(stubs.count)
	f := &stubs.layout.fields
	for i := range stubs.count {
		packed := stubs.at(i)
		point, p := pointOf(packed), &parties[f[partyField].of(packed)]
		if !v.shares(point) || 1000*int64(f[untilField].of(packed)) <= over || !v.Store.inTier(p.payer(), v.Tier) {
			continue
		}
		place := wire.Place{Point: point, Owner: p.owner}
		seq := record.SeqOf(f[editField].of(packed), f[renewalField].of(packed))
		sum, count = sum+v.print(place, record.StampOf(seq, uint16(f[checkField].of(packed)))), count+1
		if count == limit {
			return wire.Part{Last: place, Sum: sum, Count: count}
		}
	}
	return wire.Part{Sum: sum, Count: count}
}

func (v *View) placePrint(place wire.Place) uint64 {
	return keyspace.Mix(uint64(place.Point)^v.Salt) + keyspace.Mix(uint64(place.Owner)^v.Salt)
}

// print scrambles a copy's stamp with the salt. Sums of plain stamps could be made to cancel by an owner who signs
// enough records.
//
// An owner chooses both stamp and place. So the salt must come between them, or it could match another's record for
// every salt.
func (v *View) print(place wire.Place, stamp uint64) uint64 {
	return keyspace.Mix(v.placePrint(place) ^ stamp)
}
