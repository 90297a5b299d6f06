package storage

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// maxRun is how many copies a run may have, unless they are all of one key.
const maxRun = 256

// An index keeps copies in order of place. It cuts them into short runs, so that an insertion
// moves few. No run is empty, and no key is cut in two, so a key's copies are always one slice.
// The zero value is empty.
type index struct{ runs [][]Copy }

// indexOf sorts copies, and may keep the slice.
func indexOf(copies []Copy) (x index) {
	slices.SortFunc(copies, func(a, b Copy) int { return a.Place().Compare(b.Place()) })
	if len(copies) > 0 {
		x.runs = cut(copies)
	}
	return x
}

// find returns the copy at a place, or nil. The pointer is valid until the next insertion or removal.
func (x *index) find(place wire.Place) *Copy {
	copies := x.at(place.Point)
	if i := rankOf(copies, place); i < len(copies) && copies[i].owner == place.Owner {
		return &copies[i]
	}
	return nil
}

// at returns the copies at a point.
func (x *index) at(point keyspace.Point) []Copy {
	if len(x.runs) == 0 {
		return nil
	}
	return within(x.runs[x.runFor(point)], spanOf(point))
}

// runsIn yields the copies in span, a run at a time.
func (x *index) runsIn(span wire.Span) iter.Seq[[]Copy] {
	return func(yield func([]Copy) bool) {
		for _, run := range x.runs[x.runFor(span.First.Point):] {
			if run[0].Point > span.Last.Point || !yield(within(run, span)) {
				return
			}
		}
	}
}

// in yields the copies in span.
func (x *index) in(span wire.Span) iter.Seq[*Copy] {
	return func(yield func(*Copy) bool) {
		for run := range x.runsIn(span) {
			for i := range run {
				if !yield(&run[i]) {
					return
				}
			}
		}
	}
}

// insert adds a copy whose place is free.
func (x *index) insert(c Copy) {
	if len(x.runs) == 0 {
		x.runs = [][]Copy{{c}}
		return
	}
	i := x.runFor(c.Point)
	run := x.runs[i]
	if n := len(run); n == cap(run) {
		// A store's size is steady, so the usual doubling would mostly stay empty.
		run = append(slices.Grow([]Copy(nil), n+n/32+1), run...)
	}
	if x.runs[i] = slices.Insert(run, rankOf(run, c.Place()), c); len(run) >= maxRun {
		x.runs = slices.Replace(x.runs, i, i+1, cut(x.runs[i])...)
	}
}

// remove takes out the copy at a place, which must have one.
func (x *index) remove(place wire.Place) {
	n := x.runFor(place.Point)
	i := rankOf(x.runs[n], place)
	x.runs[n] = slices.Delete(x.runs[n], i, i+1)
	if len(x.runs[n]) == 0 {
		x.runs = slices.Delete(x.runs, n, n+1)
	}
}

// removeFunc takes out the copies that gone picks, and gives back the memory that they took.
func (x *index) removeFunc(gone func(Copy) bool) {
	var runs [][]Copy
	for _, run := range x.runs {
		switch run, last := slices.DeleteFunc(run, gone), len(runs)-1; {
		case len(run) == 0:
		case last >= 0 && len(runs[last])+len(run) <= maxRun/2:
			runs[last] = slices.Concat(runs[last], run)
		case cap(run) > len(run)+len(run)/8+4:
			runs = append(runs, slices.Clone(run))
		default:
			runs = append(runs, run)
		}
	}
	x.runs = runs
}

// runFor returns the number of the run in which a point belongs, or 0 if there is none.
func (x *index) runFor(point keyspace.Point) int {
	return max(sort.Search(len(x.runs), func(i int) bool { return x.runs[i][0].Point > point })-1, 0)
}

// cut divides sorted copies into runs. If it divides them at all, each run gets memory of its own.
func cut(copies []Copy) (runs [][]Copy) {
	if len(copies) <= maxRun || copies[0].Point == copies[len(copies)-1].Point {
		return [][]Copy{copies}
	}
	for len(copies) > 0 {
		// A run ends before the key that would take it past half of maxRun, unless it begins with that key.
		n := len(copies)
		if n > maxRun/2+1 {
			key := spanOf(copies[maxRun/2].Point)
			n = cmp.Or(rankOf(copies, key.First), len(within(copies, key)))
		}
		runs, copies = append(runs, slices.Clone(copies[:n])), copies[n:]
	}
	return runs
}

// rankOf returns how many of the sorted copies come before place.
func rankOf(copies []Copy, place wire.Place) int {
	return sort.Search(len(copies), func(i int) bool { return copies[i].Place().Compare(place) >= 0 })
}

func within(copies []Copy, span wire.Span) []Copy {
	if n := len(copies); n > 0 && span.First.Point < copies[0].Point && copies[n-1].Point < span.Last.Point {
		return copies
	}
	rest := copies[rankOf(copies, span.First):]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].Place().Compare(span.Last) > 0 })]
}

func spanOf(point keyspace.Point) wire.Span {
	return wire.Span{First: wire.Place{Point: point}, Last: wire.Place{Point: point, Owner: wire.Everything.Last.Owner}}
}
