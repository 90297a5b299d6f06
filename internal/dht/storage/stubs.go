package storage

import (
	"iter"
	"slices"
	"sort"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// maxStubRun is how many stubs a run may have. Up to that size, the allocator's classes are close enough to waste
// little.
const maxStubRun = 128

// A stubIndex keeps stubs in order of place, in short runs so that an insertion moves few. A B-tree's nodes would be
// a third empty. No run is empty, and the zero value has none.
type stubIndex struct {
	runs    []stubRun
	parties parties
	// count and shortfall are totals of the stubs.
	count, shortfall int
}

type stubRun struct {
	// first is no later than the place of its first stub, and later than all in the runs before. The first run's is zero.
	first wire.Place
	stubs []stub
	// handovers has one for each stub, or is nil while all are zero. Only strays have any.
	handovers []Handover
}

// A runPart is the stubs of a run from one number up to another.
type runPart struct {
	run      *stubRun
	from, to int
}

func (p runPart) stubs() []stub { return p.run.stubs[p.from:p.to] }

// handover returns that of the ith stub, for the caller to change.
func (r *stubRun) handover(i int) *Handover {
	if r.handovers == nil {
		r.handovers = make([]Handover, len(r.stubs))
	}
	return &r.handovers[i]
}

func (x *stubIndex) party(st *stub) *party { return &x.parties.list[st.party()] }

func (x *stubIndex) place(st *stub) wire.Place {
	return wire.Place{Point: st.point, Owner: x.party(st).owner}
}

// brief makes b that of the ith stub of a run.
func (x *stubIndex) brief(b *Brief, r *stubRun, i int) *Brief {
	var h Handover
	if r.handovers != nil {
		h = r.handovers[i]
	}
	return b.ofStub(&r.stubs[i], x.party(&r.stubs[i]), h)
}

// seek returns the run in which a place belongs, how many of its stubs come before the place, and whether the next
// is at it.
func (x *stubIndex) seek(place wire.Place) (run, i int, found bool) {
	if len(x.runs) == 0 {
		return 0, 0, false
	}
	run = sort.Search(len(x.runs), func(i int) bool { return x.runs[i].first.Compare(place) > 0 }) - 1
	stubs := x.runs[run].stubs
	i = sort.Search(len(stubs), func(i int) bool {
		if stubs[i].point != place.Point {
			return stubs[i].point > place.Point
		}
		return x.party(&stubs[i]).owner >= place.Owner
	})
	return run, i, i < len(stubs) && x.place(&stubs[i]) == place
}

// find returns the stub at a place, or nil. The pointer is valid until the next insertion or removal.
func (x *stubIndex) find(place wire.Place) *stub {
	if run, i, found := x.seek(place); found {
		return &x.runs[run].stubs[i]
	}
	return nil
}

// in yields the stubs in span, a run at a time.
func (x *stubIndex) in(span wire.Span) iter.Seq[runPart] {
	return func(yield func(runPart) bool) {
		run, from, _ := x.seek(span.First)
		last, end, found := x.seek(span.Last)
		if found {
			end++
		}
		for ; run <= last && run < len(x.runs); run, from = run+1, 0 {
			part := runPart{&x.runs[run], from, len(x.runs[run].stubs)}
			if run == last {
				part.to = end
			}
			if part.from < part.to && !yield(part) {
				return
			}
		}
	}
}

// each yields the stubs in span one by one.
func (x *stubIndex) each(span wire.Span) iter.Seq[*stub] {
	return func(yield func(*stub) bool) {
		for part := range x.in(span) {
			stubs := part.stubs()
			for i := range stubs {
				if !yield(&stubs[i]) {
					return
				}
			}
		}
	}
}

func (x *stubIndex) owners(point keyspace.Point) (n int) {
	for part := range x.in(spanOf(point)) {
		n += part.to - part.from
	}
	return n
}

func (x *stubIndex) live(now int64) (n int) {
	for st := range x.each(wire.Everything) {
		if st.early != withdrawal && st.expiresMillis() > now {
			n++
		}
	}
	return n
}

// set makes the stub at c's place that of c at an address. A stub that stays of the same version keeps what is known of
// it.
func (x *stubIndex) set(c *Copy, at uint32) {
	st := stubOf(c, x.parties.take(partyOf(c)), at)
	run, i, found := x.seek(c.Place())
	if !found {
		x.insert(run, i, st)
		return
	}
	r := &x.runs[run]
	was := r.stubs[i]
	if was.stamp() == st.stamp() {
		st.packed |= was.packed & tendedBit
	} else if r.handovers != nil {
		r.handovers[i] = Handover{}
	}
	r.stubs[i] = st
	x.shortfall += st.shortfall() - was.shortfall()
	x.parties.release(was.party())
}

func (x *stubIndex) insert(run, i int, st stub) {
	if len(x.runs) == 0 {
		x.runs = []stubRun{{}}
	}
	x.count, x.shortfall = x.count+1, x.shortfall+st.shortfall()
	r := &x.runs[run]
	r.stubs = insertSnugly(r.stubs, i, st)
	if r.handovers != nil {
		r.handovers = insertSnugly(r.handovers, i, Handover{})
	}
	if len(r.stubs) <= maxStubRun {
		return
	}
	const half = maxStubRun / 2
	upper := stubRun{first: x.place(&r.stubs[half]), stubs: slices.Clone(r.stubs[half:])}
	r.stubs = slices.Clone(r.stubs[:half])
	if r.handovers != nil {
		r.handovers, upper.handovers = slices.Clone(r.handovers[:half]), slices.Clone(r.handovers[half:])
	}
	x.runs = slices.Insert(x.runs, run+1, upper)
}

// insertSnugly is slices.Insert, but grows s only to the allocator's next size.
func insertSnugly[T any](s []T, i int, v T) []T {
	if len(s) == cap(s) {
		s = append(slices.Grow([]T(nil), len(s)+1), s...)
	}
	return slices.Insert(s, i, v)
}

// remove takes out the stub at a place, which must have one.
func (x *stubIndex) remove(place wire.Place) {
	run, i, _ := x.seek(place)
	r := &x.runs[run]
	x.count, x.shortfall = x.count-1, x.shortfall-r.stubs[i].shortfall()
	x.parties.release(r.stubs[i].party())
	r.stubs = slices.Delete(r.stubs, i, i+1)
	if r.handovers != nil {
		r.handovers = slices.Delete(r.handovers, i, i+1)
	}
	if len(r.stubs) > 0 {
		return
	}
	x.runs = slices.Delete(x.runs, run, run+1)
	if len(x.runs) > 0 {
		x.runs[0].first = wire.Place{}
	}
}

// shrink gives back the memory that removals, and handovers that are forgotten, have left unused.
func (x *stubIndex) shrink() {
	kept := x.runs[:0]
	for _, r := range x.runs {
		if !slices.ContainsFunc(r.handovers, func(h Handover) bool { return h != Handover{} }) {
			r.handovers = nil
		}
		if len(kept) > 0 && kept[len(kept)-1].absorb(r) {
			continue
		}
		if cap(r.stubs) > len(r.stubs)+len(r.stubs)/5+1 {
			r.stubs = slices.Clone(r.stubs)
		}
		kept = append(kept, r)
	}
	clear(x.runs[len(kept):])
	x.runs = kept
}

// absorb takes the stubs of the next run if both are short, and reports whether it has.
func (r *stubRun) absorb(next stubRun) bool {
	if len(r.stubs)+len(next.stubs) > maxStubRun/2 || r.handovers != nil || next.handovers != nil {
		return false
	}
	r.stubs = slices.Concat(r.stubs, next.stubs)
	return true
}
