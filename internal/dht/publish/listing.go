package publish

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// This file has what a user can ask about all of the peer's rows. Only Owned and Provided take longer the more of
// them rest.

// Owned yields what the peer publishes, in order of point from a given one on. In a library most come without their
// Record, which takes a signature to make again. Owns has that.
func (p *Publisher) Owned(from keyspace.Point) iter.Seq2[keyspace.Point, Owned] {
	return func(yield func(keyspace.Point, Owned) bool) {
		setting := p.setting()
		for r := range p.shelf.in(onwards(from), setting.Now, nil) {
			if e := r.entry(); e.hasSpoken() && !yield(r.point, e.view(setting)) {
				return
			}
		}
	}
}

// Provided is like Owned, but yields only each row's label, or none if the peer does not provide that key. It is much
// quicker, since it unpacks few rows. A label is lent until the next.
func (p *Publisher) Provided(from keyspace.Point) iter.Seq2[keyspace.Point, []byte] {
	return func(yield func(keyspace.Point, []byte) bool) {
		// If one row of a class is renewed, all are.
		setting, renewed := p.setting(), map[*class]bool{}
		var label []byte
		for r := range p.shelf.in(onwards(from), setting.Now, nil) {
			label = label[:0]
			if r.of != nil && renewed[r.of] {
				label = ledger.Packed{Shape: r.of.shape, Own: r.own}.AppendLabel(label)
			} else if o := r.entry().view(setting); o.Key.Kind == record.Provider && o.Stands(setting.Now) {
				label, renewed[r.of] = append(label, o.Label...), o.Renew
			}
			if !yield(r.point, label) {
				return
			}
		}
	}
}

// Pointers returns those of the peer's. They never rest.
func (p *Publisher) Pointers() (pointers []Owned) {
	for _, e := range p.shelf.byPlace.Values() {
		if e.key.Kind == record.Pointer {
			pointers = append(pointers, e.view(p.setting()))
		}
	}
	return pointers
}

// Failures counts the keys that the peer provides and whose last publish has failed, and returns one of them. It leaves
// out those that are only short of holders.
func (p *Publisher) Failures() (count int, one Owned) {
	failed := func(counted [totals]bool, err error) bool {
		return counted[unsavedTotal] && err != nil && !errors.Is(err, ErrFewHolders)
	}
	var example *entry
	for _, e := range p.shelf.byPlace.Values() {
		if e.key.Kind == record.Provider && failed(e.counted, e.err) {
			count, example = count+1, e
		}
	}
	for c := range p.shelf.classes {
		if !failed(c.counted, c.err) {
			continue
		}
		count += c.rows
		if example == nil {
			example = p.shelf.resting.firstOf(c, 1)[0]
		}
	}
	if example == nil {
		return 0, one
	}
	return count, example.view(p.setting())
}

// concern orders provided keys for Soonest: those under attack, those not saved, and then by when they expire.
func (e *entry) concern() int64 {
	switch {
	case e.attacked:
		return -1
	case e.counted[unsavedTotal] || e.Version.IsZero():
		return 0
	}
	return e.Version.Expires().UnixMilli()
}

// concernStep is how finely resting rows are ordered by that.
const concernStep = int64(time.Minute / time.Millisecond)

// Soonest returns the provided keys that are of most concern, up to a limit, and how many are provided in all.
func (p *Publisher) Soonest(limit int) (first []Owned, total int) {
	setting := p.setting()
	entries := slices.DeleteFunc(p.shelf.byPlace.Values(), func(e *entry) bool {
		return e.key.Kind != record.Provider || !e.Stands(setting)
	})
	total = len(entries)
	classes := slices.DeleteFunc(slices.Collect(p.shelf.classes), func(c *class) bool { return !c.counted[standingTotal] })
	slices.SortStableFunc(classes, func(a, b *class) int { return cmp.Compare(a.concern, b.concern) })
	wanted := limit
	for _, c := range classes {
		some := p.shelf.resting.firstOf(c, wanted)
		entries, wanted, total = append(entries, some...), wanted-len(some), total+c.rows
	}
	slices.SortStableFunc(entries, func(a, b *entry) int { return cmp.Compare(a.concern(), b.concern()) })
	for _, e := range entries[:min(max(limit, 0), len(entries))] {
		first = append(first, p.signAgain(e).view(setting))
	}
	return first, total
}
