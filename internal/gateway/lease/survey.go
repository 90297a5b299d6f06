package lease

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/record"
)

// This file has all that goes through every lease. None of it is for each call of a program.

// An offerTest picks leases by what the ledger has at hand, which is much quicker than reading them whole.
type offerTest func(o ledger.Offer, now time.Time) bool

// visit calls f for each row in which a door has a lease that passes. The node goes on between strides, so a row may
// have changed by its turn.
func (t *Table) visit(d Door, passes offerTest, f func(b ledger.Book, key record.Key, now time.Time)) {
	var keys []record.Key
	t.use(func(b ledger.Book, now time.Time) {
		wanted := func(o ledger.Offer) bool { return passes(o, now) }
		for key, row := range b.Leased() {
			if key.Kind == record.Provider && slices.ContainsFunc(row.Word(d.writer()).Offers, wanted) {
				keys = append(keys, key)
			}
		}
	})
	for stride := range slices.Chunk(keys, publish.Stride) {
		t.use(func(b ledger.Book, now time.Time) {
			for _, key := range stride {
				f(b, key, now)
			}
		})
		runtime.Gosched()
	}
}

// ByKey returns the leases through a door that have not run out, with those on one key together.
func (t *Table) ByKey(d Door) [][]Held { return t.byKey(d, ledger.Offer.Live) }

func (t *Table) byKey(d Door, passes offerTest) (all [][]Held) {
	t.visit(d, passes, func(b ledger.Book, key record.Key, now time.Time) {
		row := b.Row(key)
		if leases := running(leasesIn(row, d), now); len(leases) > 0 && len(row.Label) > 0 {
			all = append(all, leases)
		}
	})
	return all
}

// Downloads returns the tracker's leases that are Partial, first the one that was heard from longest ago.
func (t *Table) Downloads() []Held {
	leases := slices.Concat(t.byKey(Tracker, func(o ledger.Offer, _ time.Time) bool { return o.Partial })...)
	slices.SortStableFunc(leases, byHeard)
	return slices.DeleteFunc(leases, func(h Held) bool { return !h.Partial })
}

// HasAt reports whether any lease through a door has just the given address.
func (t *Table) HasAt(d Door, address multiaddr.Multiaddr) (has bool) {
	binary := address.Bytes()
	isAt := func(o ledger.Offer, now time.Time) bool {
		return o.Live(now) && len(o.Addresses) == 1 && slices.Equal(o.Addresses[0], binary)
	}
	t.visit(d, isAt, func(ledger.Book, record.Key, time.Time) { has = true })
	return has
}

// Carry extends a client's leases as if it had asked for each again, unless that gains less than slack.
// It is for a program that was cut short while it was asking.
func (t *Table) Carry(d Door, client string, slack time.Duration) {
	t.extend(d, func(o ledger.Offer, now time.Time) time.Duration {
		gain := now.Add(o.Lifetime).Sub(time.UnixMilli(o.Until))
		mayBeClients := o.Client == client || o.Client == ""
		if !mayBeClients || gain <= slack || !o.Live(now) {
			return 0
		}
		return gain
	})
}

// ExcuseOneRound lets a door's programs miss one turn to ask for their leases of at least the given lifetime. It is for
// a start: a program that called while the node was off may not try again before its next turn. A lease that has run
// out stays so, since only its program knows whether it is still true.
func (t *Table) ExcuseOneRound(d Door, lifetime time.Duration) {
	t.extend(d, func(o ledger.Offer, now time.Time) time.Duration {
		if o.Lifetime < lifetime || !o.Live(now) {
			return 0
		}
		return o.Lifetime - o.Carried
	})
}

// extend puts off the end of leases. No program has asked for that, so it outranks nothing that the user may have said
// since a backup.
func (t *Table) extend(d Door, gainFor func(ledger.Offer, time.Time) time.Duration) {
	gains := func(o ledger.Offer, now time.Time) bool { return gainFor(o, now) > 0 }
	t.visit(d, gains, func(b ledger.Book, key record.Key, now time.Time) {
		leases, changed := leasesIn(b.Row(key), d), false
		offers := offersOf(leases)
		for i, o := range offers {
			if gain := gainFor(o, now); gain > 0 && !leases[i].Inherited {
				offers[i].Until, offers[i].Carried, changed = o.Until+gain.Milliseconds(), o.Carried+gain, true
			}
		}
		if changed {
			_ = b.Change(key, func(row *ledger.Row, _ ledger.Date) { row.Amend(d.writer(), offers) }) // It is there.
		}
	})
}

// EndOverdue ends the leases on up to so many keys, among those that would have run out, had they not been carried.
func (t *Table) EndOverdue(d Door, keys int) {
	if keys == 0 {
		return
	}
	isOverdue := func(o ledger.Offer, now time.Time) bool { return o.Live(now) && !o.Live(now.Add(o.Carried)) }
	t.visit(d, isOverdue, func(b ledger.Book, key record.Key, now time.Time) {
		isAskedFor := func(o ledger.Offer) bool { return o.Live(now.Add(o.Carried)) }
		if keys > 0 && !slices.ContainsFunc(b.Row(key).Word(d.writer()).Offers, isAskedFor) {
			endOffers(b, key, d, isOverdue)
			keys--
		}
	})
}

func endOffers(b ledger.Book, key record.Key, d Door, ends offerTest) {
	had, now := b.Row(key).Word(d.writer()).Offers, b.Setting().Now
	left := slices.DeleteFunc(slices.Clone(had), func(o ledger.Offer) bool { return ends(o, now) })
	if len(left) < len(had) {
		_ = b.Change(key, func(row *ledger.Row, date ledger.Date) { row.Say(d.writer(), left, date) }) // It is there.
	}
}

// censusAge is how old the counts of a library's sources may be.
const censusAge = 10 * time.Second

// A census is the last count of leases by source.
type census struct {
	sync.Mutex
	counts map[string]int
	stands time.Time
}

// Sources counts the leases of each source that have not run out. Those of a library may be some seconds old.
func (t *Table) Sources() map[string]int {
	c := &t.census
	c.Lock()
	defer c.Unlock()
	if time.Now().Before(c.stands) {
		return maps.Clone(c.counts)
	}
	c.counts = map[string]int{}
	rows := 0
	t.use(func(b ledger.Book, now time.Time) {
		for _, row := range b.Leased() {
			rows++
			for _, w := range row.Words {
				for _, o := range w.Offers {
					if o.NeedsPermit() && o.Live(now) {
						c.counts[o.Source]++
					}
				}
			}
		}
	})
	if rows > LibraryKeys {
		c.stands = time.Now().Add(censusAge)
	}
	return maps.Clone(c.counts)
}

// note has the next count made afresh if the last lacks a source, since the user may be about to confirm its program.
func (c *census) note(source string) {
	c.Lock()
	defer c.Unlock()
	if source != "" && c.counts[source] == 0 {
		c.stands = time.Time{}
	}
}
