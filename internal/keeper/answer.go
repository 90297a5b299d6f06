package keeper

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// spare is how many versions an answer lists beyond what was asked for, so
// that a small key is told whole, withdrawals included, in one round trip.
const spare = 8

// mostTold is the most versions that an answer lists.
const mostTold = 2 * wire.MaxLimit

// ranking is how many glances it costs to weigh one copy for a page.
const ranking = 8

// Answer says what k holds for get, whose key lives at point, within room
// bytes. It gives as many of leads as fit, and sets Home if there was room to
// say all that get asked.
func (k *Keeper) Answer(now time.Time, get *wire.Get, point keyspace.Point, leads []wire.Lead, room int) *wire.Answer {
	a := new(wire.Answer)
	room -= wire.EmptyAnswerSize

	// These lists stay on the stack. On the heap they were most of a holder's garbage.
	copies := k.At(point)
	page, more := k.pageOf(make([]*Copy, 0, wire.MaxLimit), now, get, copies)
	told := askedOf(make([]*Copy, 0, mostTold), get, copies)
	for _, c := range page {
		told = include(told, c)
	}
	if get.Limit > 0 && len(copies) <= len(page)+spare {
		for i := range copies {
			told = include(told, &copies[i])
		}
	}
	if room -= len(told) * wire.VersionSize; room < 0 {
		return a // The asker did not pad; saying less would read as holding less.
	}
	a.Home, a.Whole, a.More = true, len(told) == len(copies), more
	a.Page, a.Others = slices.Grow(a.Page, len(page)), slices.Grow(a.Others, len(told)-len(page))
	for _, c := range page {
		a.Page = append(a.Page, c.Record.Version())
	}

	lacking := make([]record.Record, 0, mostTold)
	for _, c := range told {
		v := c.Record.Version()
		if !slices.Contains(page, c) {
			a.Others = append(a.Others, v)
		}
		if !slices.ContainsFunc(get.Have, func(have record.Version) bool { return have.Owner == v.Owner && have.Seq >= v.Seq }) {
			lacking = append(lacking, c.Record)
		}
	}

	// One record comes before the leads, so that most keys need no second
	// request, and the rest after them, so that no key starves the routing.
	first := min(len(lacking), 1)
	before := wire.Fit(lacking[:first], &room, wire.RecordSize)
	a.Leads = wire.Fit(leads, &room, wire.LeadSize)
	a.Records = slices.Concat(before, wire.Fit(lacking[first:], &room, wire.RecordSize))
	return a
}

// Corrections returns the records at point that are newer than one that get has.
func (k *Keeper) Corrections(get *wire.Get, point keyspace.Point) (newer []record.Record) {
	copies := k.At(point)
	for _, had := range get.Have {
		if i, ok := search(copies, had.Owner); ok && had.Seq > 0 && copies[i].Record.Seq() > had.Seq {
			newer = append(newer, copies[i].Record)
		}
	}
	return newer
}

// askedOf adds to asked the copies of the owners that get names, in its order.
func askedOf(asked []*Copy, get *wire.Get, copies []Copy) []*Copy {
	for _, v := range get.Have {
		if i, ok := search(copies, v.Owner); ok {
			asked = include(asked, &copies[i])
		}
	}
	return asked
}

// pageOf fills an empty page with the copies that get asks for, and reports whether there are more.
func (k *Keeper) pageOf(page []*Copy, now time.Time, get *wire.Get, copies []Copy) (_ []*Copy, more bool) {
	from, _ := search(copies, get.From)
	var n int
	oldest, newest := make([]ranked, 0, wire.MaxLimit), make([]ranked, 0, wire.MaxLimit)
	for i := from; i < len(copies); i++ {
		c := &copies[i]
		k.glances += ranking
		if get.From == 0 && !c.Record.Live(now) {
			continue
		}
		if n++; get.From == 0 && !k.Cache {
			oldest = rank(oldest, ranked{c, c.Since}, get.Limit)
			newest = rank(newest, ranked{c, -int64(c.Record.Seq())}, get.Limit)
		} else if n <= get.Limit {
			page = append(page, c)
		} else {
			break
		}
	}
	// The first page takes turns between the longest held, whom latecomers
	// cannot displace, and the last renewed, who are the likeliest to be up.
	for i := range oldest {
		for _, c := range []*Copy{oldest[i].Copy, newest[i].Copy} {
			if len(page) < get.Limit {
				page = include(page, c)
			}
		}
	}
	return page, n > get.Limit
}

func include(list []*Copy, c *Copy) []*Copy {
	if slices.Contains(list, c) {
		return list
	}
	return append(list, c)
}

type ranked struct {
	*Copy
	by int64
}

// rank adds c to best, which keeps the n lowest in order. The earlier wins a tie.
func rank(best []ranked, c ranked, n int) []ranked {
	i := len(best)
	for i > 0 && c.by < best[i-1].by {
		i--
	}
	if i >= n {
		return best
	}
	return slices.Insert(best[:min(len(best), n-1)], i, c)
}

func search(copies []Copy, owner record.Tag) (int, bool) {
	return slices.BinarySearchFunc(copies, owner, func(c Copy, owner record.Tag) int { return cmp.Compare(c.owner, owner) })
}
