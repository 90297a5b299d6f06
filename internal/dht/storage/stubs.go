package storage

import (
	"cmp"
	"iter"
	"math"
	"sort"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/snug"
	"github.com/lanternway/lanternway/internal/wire"
)

// A stubIndex keeps stubs in order of place. The zero value is empty.
type stubIndex struct {
	pages     snug.Pages[byte]
	layout    layout
	handovers handovers
	parties   parties
	// These are totals of the stubs.
	count, shortfall int
	census           census
}

// A pagePart is the stubs of a page from an offset on, as far as they are wanted.
type pagePart struct {
	page, offset int
	// packed has count of them.
	count  int
	packed []byte
	layout *layout
}

func (p *pagePart) at(i int) []byte { return p.packed[i*p.layout.size:][:p.layout.size] }

func (x *stubIndex) at(page, i int) []byte {
	return x.pages.All[page][i*x.layout.size:][:x.layout.size]
}

// countIn returns how many stubs a page has.
func (x *stubIndex) countIn(page int) int { return len(x.pages.All[page]) / x.layout.size }

// handover returns that of a stub, for the caller to change at once.
func (x *stubIndex) handover(page, i int) *Handover {
	return &x.handovers.of(page, x.countIn(page))[i]
}

func (x *stubIndex) party(st *stub) *party { return &x.parties.list[st.party()] }

func (x *stubIndex) place(st *stub) wire.Place {
	return wire.Place{Point: st.point, Owner: x.party(st).owner}
}

// brief makes b that of a stub.
func (x *stubIndex) brief(b *Brief, page, i int) *Brief {
	var h Handover
	if x.handovers.mayHave(page) {
		h = *x.handover(page, i)
	}
	st := x.layout.unpack(x.at(page, i), &b.stub)
	return b.ofStub(st, x.party(st), h)
}

func (x *stubIndex) compare(packed []byte, place wire.Place) int {
	if point := pointOf(packed); point != place.Point {
		return cmp.Compare(point, place.Point)
	}
	return cmp.Compare(x.parties.list[x.layout.fields[partyField].of(packed)].owner, place.Owner)
}

// seek returns the page in which a place belongs, how many of its stubs come before the place, and whether the next
// is at it.
func (x *stubIndex) seek(place wire.Place) (page, i int, found bool) {
	if len(x.pages.All) == 0 {
		return 0, 0, false
	}
	page = max(sort.Search(len(x.pages.All), func(page int) bool { return x.compare(x.at(page, 0), place) > 0 })-1, 0)
	count := x.countIn(page)
	i = sort.Search(count, func(i int) bool { return x.compare(x.at(page, i), place) >= 0 })
	return page, i, i < count && x.compare(x.at(page, i), place) == 0
}

// find returns a copy of the stub at a place, or nil.
func (x *stubIndex) find(place wire.Place) *stub {
	return x.findInto(new(stub), place) // This is inlined, so the copy can be on the caller's stack.
}

func (x *stubIndex) findInto(st *stub, place wire.Place) *stub {
	if page, i, found := x.seek(place); found {
		return x.layout.unpack(x.at(page, i), st)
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
			to := x.countIn(page)
			if page == last {
				to = end
			}
			if from < to && !yield(pagePart{page, from, to - from, x.pages.All[page][from*x.layout.size:], &x.layout}) {
				return
			}
		}
	}
}

// each yields the stubs in span one by one. It lends the same memory for all.
func (x *stubIndex) each(span wire.Span) iter.Seq[*stub] {
	return func(yield func(*stub) bool) {
		st := new(stub)
		for part := range x.in(span) {
			for i := range part.count {
				if !yield(x.layout.unpack(part.at(i), st)) {
					return
				}
			}
		}
	}
}

func (x *stubIndex) owners(point keyspace.Point) (n int) {
	for part := range x.in(spanOf(point)) {
		n += part.count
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
	x.makeFit(&st)
	page, i, found := x.seek(c.Place())
	if !found {
		x.insert(page, i, st)
		return
	}
	was := *x.layout.unpack(x.at(page, i), new(stub))
	if was.stamp() == st.stamp() {
		st.packed |= was.packed & tendedBit
	} else if x.handovers.mayHave(page) {
		*x.handover(page, i) = Handover{}
	}
	x.layout.pack(x.at(page, i), &st)
	x.total(&was, -1)
	x.total(&st, +1)
	x.parties.release(was.party())
}

// makeFit packs all stubs anew if st does not fit their layout.
func (x *stubIndex) makeFit(st *stub) {
	if x.layout.fits(st) {
		return
	}
	old, wider, other := x.layout, x.layout.widenedFor(st), new(stub)
	moved := x.moveHandovers(0, len(x.pages.All))
	x.pages.Moving = nil // The handovers can be dealt out only by the new layout.
	x.pages.Recode(wider.size, func(item, was []byte) { wider.pack(item, old.unpack(was, other)) })
	x.layout, x.pages.Moving = wider, x.moveHandovers
	moved(len(x.pages.All))
}

// tend sets the tendedBit of the stub at a place, which must have one.
func (x *stubIndex) tend(place wire.Place) {
	st := x.find(place)
	st.packed |= tendedBit
	x.makeFit(st)
	page, i, _ := x.seek(place)
	x.layout.pack(x.at(page, i), st)
}

func (x *stubIndex) insert(page, i int, st stub) {
	x.total(&st, +1)
	var packed [stubSize]byte
	size := x.layout.size
	x.layout.pack(packed[:size], &st)
	page, offset := x.pages.Insert(page, i*size, packed[:size]...)
	x.handovers.insert(page, x.countIn(page)-1, offset/size)
}

// remove takes out the stub at a place, which must have one.
func (x *stubIndex) remove(place wire.Place) {
	page, i, _ := x.seek(place)
	st := x.layout.unpack(x.at(page, i), new(stub))
	x.total(st, -1)
	x.parties.release(st.party())
	x.handovers.remove(page, x.countIn(page), i)
	x.pages.Remove(page, i*x.layout.size, x.layout.size)
}

// moveHandovers has them follow their stubs to other pages.
func (x *stubIndex) moveHandovers(from, to int) (moved func(to int)) {
	return x.handovers.move(from, to, x.countIn)
}
