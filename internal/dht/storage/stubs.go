package storage

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/snug"
	"github.com/lanternway/lanternway/internal/wire"
)

// A stubIndex keeps stubs in order of place. The zero value is empty.
type stubIndex struct {
	pages snug.Pages[stub]
	// handovers has one for each stub of each page, or nil for a page while all its are zero. Only strays have any.
	handovers [][]Handover
	parties   parties
	// These are totals of the stubs.
	count, shortfall int
	census           census
}

// A pagePart is the stubs of a page from an offset on, as far as they are wanted.
type pagePart struct {
	page, offset int
	stubs        []stub
}

// handover returns that of a stub, for the caller to change.
func (x *stubIndex) handover(page, i int) *Handover {
	if x.handovers[page] == nil {
		x.handovers[page] = make([]Handover, len(x.pages.All[page]))
	}
	return &x.handovers[page][i]
}

func (x *stubIndex) party(st *stub) *party { return &x.parties.list[st.party()] }

func (x *stubIndex) place(st *stub) wire.Place {
	return wire.Place{Point: st.point, Owner: x.party(st).owner}
}

// brief makes b that of a stub.
func (x *stubIndex) brief(b *Brief, page, i int) *Brief {
	var h Handover
	if x.handovers[page] != nil {
		h = x.handovers[page][i]
	}
	st := &x.pages.All[page][i]
	return b.ofStub(st, x.party(st), h)
}

func (x *stubIndex) compare(st *stub, place wire.Place) int {
	if st.point != place.Point {
		return cmp.Compare(st.point, place.Point)
	}
	return cmp.Compare(x.party(st).owner, place.Owner)
}

// seek returns the page in which a place belongs, how many of its stubs come before the place, and whether the next
// is at it.
func (x *stubIndex) seek(place wire.Place) (page, i int, found bool) {
	return x.pages.Search(func(st *stub) int { return x.compare(st, place) })
}

// find returns the stub at a place, or nil. The pointer is valid until the next insertion or removal.
func (x *stubIndex) find(place wire.Place) *stub {
	if page, i, found := x.seek(place); found {
		return &x.pages.All[page][i]
	}
	return nil
}

// in yields the stubs in span, a page at a time.
func (x *stubIndex) in(span wire.Span) iter.Seq[pagePart] {
	return func(yield func(pagePart) bool) {
		page, from, _ := x.seek(span.First)
		last, end, found := x.seek(span.Last)
		if found {
			end++
		}
		for ; page <= last && page < len(x.pages.All); page, from = page+1, 0 {
			stubs := x.pages.All[page]
			if page == last {
				stubs = stubs[:end]
			}
			if from < len(stubs) && !yield(pagePart{page, from, stubs[from:]}) {
				return
			}
		}
	}
}

// each yields the stubs in span one by one.
func (x *stubIndex) each(span wire.Span) iter.Seq[*stub] {
	return func(yield func(*stub) bool) {
		for part := range x.in(span) {
			stubs := part.stubs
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
		n += len(part.stubs)
	}
	return n
}

// A census counts the stubs that were live at one time. None of those expires before another. Both are in Unix
// milliseconds. It spares the status a pass over all stubs, which may be asked for several times a second.
type census struct {
	live       int
	at, before int64
}

// count adds a stub, or with -1 takes it out.
func (c *census) count(st *stub, sign int) {
	if st.early != withdrawal && st.expiresMillis() > c.at {
		c.live, c.before = c.live+sign, min(c.before, st.expiresMillis())
	}
}

func (x *stubIndex) live(now int64) int {
	if now < x.census.at || now >= x.census.before {
		x.census = census{at: now, before: math.MaxInt64}
		for st := range x.each(wire.Everything) {
			x.census.count(st, +1)
		}
	}
	return x.census.live
}

// total adds a stub to the totals, or with -1 takes it out of them.
func (x *stubIndex) total(st *stub, sign int) {
	x.count, x.shortfall = x.count+sign, x.shortfall+sign*st.shortfall()
	x.census.count(st, sign)
}

// set makes the stub at c's place that of c at an address. A stub that stays of the same version keeps what is known of
// it.
func (x *stubIndex) set(c *Copy, at uint32) {
	st := stubOf(c, x.parties.take(partyOf(c)), at)
	page, i, found := x.seek(c.Place())
	if !found {
		x.insert(page, i, st)
		return
	}
	was := x.pages.All[page][i]
	if was.stamp() == st.stamp() {
		st.packed |= was.packed & tendedBit
	} else if x.handovers[page] != nil {
		x.handovers[page][i] = Handover{}
	}
	x.pages.All[page][i] = st
	x.total(&was, -1)
	x.total(&st, +1)
	x.parties.release(was.party())
}

func (x *stubIndex) insert(page, i int, st stub) {
	if x.pages.Moving == nil {
		x.pages.Moving = x.moveHandovers
	}
	x.total(&st, +1)
	page, i = x.pages.Insert(page, i, st)
	if x.handovers[page] != nil {
		x.handovers[page] = slices.Insert(x.handovers[page], i, Handover{})
	}
}

// remove takes out the stub at a place, which must have one.
func (x *stubIndex) remove(place wire.Place) {
	page, i, _ := x.seek(place)
	st := &x.pages.All[page][i]
	x.total(st, -1)
	x.parties.release(st.party())
	if x.handovers[page] != nil {
		x.handovers[page] = slices.Delete(x.handovers[page], i, i+1)
	}
	x.pages.Remove(page, i, 1)
}

// moveHandovers has them follow their stubs to other pages.
func (x *stubIndex) moveHandovers(from, to int) (moved func(to int)) {
	var rest []Handover
	if slices.ContainsFunc(x.handovers[from:to], func(h []Handover) bool { return h != nil }) {
		for page := from; page < to; page++ {
			at := len(rest)
			rest = append(rest, make([]Handover, len(x.pages.All[page]))...)
			copy(rest[at:], x.handovers[page])
		}
	}
	return func(end int) {
		dealt := make([][]Handover, end-from)
		for i := 0; len(rest) > 0; i++ {
			n := len(x.pages.All[from+i])
			dealt[i], rest = slices.Clone(rest[:n]), rest[n:]
		}
		x.handovers = slices.Replace(x.handovers, from, to, dealt...)
	}
}

// shrink gives back the memory of the handovers that are forgotten.
func (x *stubIndex) shrink() {
	for page, handovers := range x.handovers {
		if !slices.ContainsFunc(handovers, func(h Handover) bool { return h != Handover{} }) {
			x.handovers[page] = nil
		}
	}
}
