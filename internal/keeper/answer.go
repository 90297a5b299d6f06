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

// ranking is how many glances it costs to weigh one copy for a page.
const ranking = 8

// Answer says what k holds for get, whose key lives at point, within room
// bytes. It gives as many of leads as fit, and sets Home if there was room to
// say all that get asked.
func (k *Keeper) Answer(now time.Time, get *wire.Get, point keyspace.Point, leads []wire.Lead, room int) *wire.Answer {
	a := new(wire.Answer)
	room -= wire.EmptyAnswerSize

	copies := k.At(point)
	page, more := k.pageOf(now, get, copies)
	listed := append(askedOf(get, copies), page...)
	if get.Limit > 0 && len(copies) <= len(page)+spare {
		listed = append(listed, copies...)
	}
	var told []record.Record
	for _, c := range listed {
		if !slices.Contains(told, c.Record) {
			told = append(told, c.Record)
		}
	}
	if room -= len(told) * wire.VersionSize; room < 0 {
		return a // The asker did not pad; saying less would read as holding less.
	}
	a.Home, a.Whole, a.More = true, len(told) == len(copies), more
	for _, c := range page {
		a.Page = append(a.Page, c.Record.Version())
	}

	var lacking []record.Record
	for _, r := range told {
		v := r.Version()
		if !slices.Contains(a.Page, v) {
			a.Others = append(a.Others, v)
		}
		if !slices.ContainsFunc(get.Have, func(have record.Version) bool { return have.Owner == v.Owner && have.Seq >= v.Seq }) {
			lacking = append(lacking, r)
		}
	}

	// One record comes before the leads, so that most keys need no second
	// request, and the rest after them, so that no key starves the routing.
	first := min(len(lacking), 1)
	a.Records = wire.Fit(lacking[:first], &room, wire.RecordSize)
	a.Leads = wire.Fit(leads, &room, wire.LeadSize)
	a.Records = append(a.Records, wire.Fit(lacking[first:], &room, wire.RecordSize)...)
	return a
}

// askedOf returns the copies of the owners that get names, in its order.
func askedOf(get *wire.Get, copies []Copy) (asked []Copy) {
	for _, v := range get.Have {
		if i, ok := search(copies, v.Owner); ok {
			asked = append(asked, copies[i])
		}
	}
	return asked
}

// pageOf returns the copies that make get's page, and whether there are more.
func (k *Keeper) pageOf(now time.Time, get *wire.Get, copies []Copy) (page []Copy, more bool) {
	from, _ := search(copies, get.From)
	var n int
	var oldest, newest []Copy
	for _, c := range copies[from:] {
		k.glances += ranking
		if get.From == 0 && !c.Record.Live(now) {
			continue
		}
		if n++; get.From == 0 && !k.Cache {
			oldest = rank(oldest, c, get.Limit, func(a, b Copy) bool { return a.Since < b.Since })
			newest = rank(newest, c, get.Limit, func(a, b Copy) bool { return a.Record.Seq() > b.Record.Seq() })
		} else if n <= get.Limit {
			page = append(page, c)
		} else {
			break
		}
	}
	// The first page takes turns between the longest held, whom latecomers
	// cannot displace, and the last renewed, who are the likeliest to be up.
	for i := range oldest {
		for _, c := range []Copy{oldest[i], newest[i]} {
			if len(page) < get.Limit && !slices.Contains(page, c) {
				page = append(page, c)
			}
		}
	}
	return page, n > get.Limit
}

// rank adds c to best, which keeps the n copies that come first by before.
func rank(best []Copy, c Copy, n int, before func(a, b Copy) bool) []Copy {
	i := len(best)
	for i > 0 && before(c, best[i-1]) {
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
