package replication

import (
	"slices"
	"strconv"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A founder without its store knows nobody, and newcomers may find it before any earlier member does. However many
// come, they know no more than it does. So a member says that a key has nothing only if its records go back to the
// founding of its community: it founded that, or it has copied from members whose records do.

const (
	// lineageKey is that of Repairer.lineage. Its value is one of the next two, or else lostSince in Unix milliseconds.
	lineageKey            = "lineage"
	unbroken, unconnected = "unbroken", "unconnected"
)

// A lineage says whether a peer's records go back to the founding. The zero value says that they do.
type lineage struct {
	// broken is set for every newcomer, until it has copied from somebody.
	broken bool
	// atStart says that this life has broken it, where an earlier one may have left it so.
	atStart bool
	// lostSince is when the peer began to serve all the same, or found that it has nobody to join through.
	lostSince time.Time
	// told has what the neighbours have said since the start.
	told map[keyspace.Point]descent
}

// A descent is what a neighbour has said of its own lineage.
type descent uint8

const (
	// isNew is for a newcomer that has yet to serve, and hasLost for one that has lost its disk or serves on an island.
	isNew descent = iota
	hasLost
	goesBack
)

// Lost reports whether the peer may be on an island, without its community's records. It returns the records that it
// has and signs for new ones, but it is unsure of every key.
func (r *Repairer) Lost() bool { return !r.lineage.lostSince.IsZero() }

// Found declares that the community begins here, so that no earlier records are missed. The other members of an island
// follow when they next compare with this one.
func (r *Repairer) Found() {
	r.absence.founded = !r.Joins()
	r.setLineage(lineage{})
}

// succeeds reports whether the peer is lost only for want of members who are gone for good. It is not while one that it
// has joined through is there, since it has its loss from that one.
// Nor is a founder, which has lost its list of members.
func (r *Repairer) succeeds() bool {
	isThere := func(given wire.Contact) bool { return r.answers(given.Position) }
	isFounder := !r.Joins() || slices.Contains(r.Vouchers, r.env.Self.Key)
	isHeir := !isFounder && r.Reachable() && !slices.ContainsFunc(r.Bootstrap(), isThere)
	return r.Lost() && isHeir && len(r.Missing()) == 0
}

// BreakLineage says that the peer's disk cannot show that it has all the community's records. alone says that it has
// nobody to join through either.
func (r *Repairer) BreakLineage(alone bool) {
	r.setLineage(lineage{broken: true, atStart: true, lostSince: r.lineage.lostSince})
	if alone {
		r.becomeLost()
	}
}

// RestoreLineage takes the entries of an earlier life, and reports whether they had one.
func (r *Repairer) RestoreLineage(saved map[string]string) (found bool) {
	switch value := saved[lineageKey]; value {
	case "":
		return r.migrateLineage(saved)
	case unbroken:
	default:
		r.lineage = lineage{broken: true, lostSince: r.savedTime(value, 0)}
	}
	return true
}

// migrateLineage takes a store of an earlier release. That had no entry unless its peer was lost.
func (r *Repairer) migrateLineage(saved map[string]string) (found bool) {
	const sinceKey, untilKey, untilAfter = "lost-since", "lost-until", 10 * time.Minute
	since := r.savedTime(saved[sinceKey], 0)
	if until := r.savedTime(saved[untilKey], untilAfter); r.env.Now().Before(until) {
		since = until.Add(-untilAfter)
	}
	if since.IsZero() {
		return false
	}
	r.setLineage(lineage{broken: true, lostSince: since})
	return true
}

// noteLineage takes the end of a comparison.
func (r *Repairer) noteLineage(with keyspace.Point, o Outcome) {
	l := &r.lineage
	if !l.broken || !o.Compared {
		return
	}
	// A lost peer's lists are those of an island, so it could not tell that the neighbour has yet to fetch the records.
	connects := !o.Broken && !o.Lost && (!r.Lost() || (o.CaughtUp && o.Whole()))
	if l.told == nil || len(l.told) > maxSources {
		l.told = map[keyspace.Point]descent{}
	}
	switch {
	case connects:
		l.told[with] = goesBack
	case o.Lost && o.Forgot:
		l.told[with] = hasLost
	case o.Lost:
		l.told[with] = isNew
	}
	if r.connects(r.catchUp.done) {
		r.connect()
	}
}

// connects reports whether the neighbours' word mends the lineage. Until a round is over, those who would contradict
// it may have yet to be heard.
func (r *Repairer) connects(roundIsOver bool) bool {
	l, trust := &r.lineage, 0
	for _, given := range r.Bootstrap() {
		if l.told[given.Position] == goesBack {
			trust += r.trustIn(given.Key)
		}
	}
	var said [goesBack + 1]int
	for _, d := range l.told {
		said[d]++
	}
	witnesses, forgot := said[goesBack], r.forgot || r.Lost()
	// Members who have lost their disks together list the liars before they list each other. One that went by so short
	// a list would be a witness for the next.
	listed := witnesses >= mostWitnesses || (r.Lost() && r.env.Since(l.lostSince) >= settlingTime)
	switch {
	case r.trusts(trust):
		return true
	case !roundIsOver, forgot && !listed:
		return false
	}
	// Nobody on an island knows how many members are missing, so each that is lost stands for one. There the listed
	// count before they have spoken, and one word is never enough.
	all := len(l.told)
	if forgot || said[hasLost] > 0 {
		all = max(all, min(int(r.members.Size())-1, maxNeighbours), record.Quorum/2)
	}
	island := neighbourhood{missing: said[hasLost], answering: all - said[hasLost], sure: witnesses}
	return island.believes(testimony{members: witnesses})
}

// connect mends the lineage. Each neighbour has only a part of what a lost peer has missed, so for that peer an
// ordinary absence begins.
func (r *Repairer) connect() {
	wasLost := r.Lost()
	r.setLineage(lineage{})
	if wasLost {
		r.env.Inform("found members who have the community's records")
		r.setAbsence(savedAbsence{})
		r.env.After(0, func() {
			r.FallBehind()
			r.absence.rejoined = true
			r.Review()
		})
	}
}

// becomeLost is for a peer that is about to serve, or can turn to nobody.
func (r *Repairer) becomeLost() {
	switch l := r.lineage; {
	case !l.broken:
	case r.connects(true):
		r.connect()
	case !r.Lost():
		r.setLineage(lineage{broken: true, lostSince: r.env.Now(), told: l.told})
	}
}

// reviewLoss ends a loss once all that the community had saved by then has expired. Until then the peer keeps asking
// those whose word would end it sooner.
func (r *Repairer) reviewLoss() {
	since := r.lineage.lostSince
	switch {
	case !r.Lost():
	case r.env.Outlived(since, since.Add(r.env.Rules.MaxLifetime+network.Skew)):
		r.Found()
	case r.connects(r.catchUp.done):
		r.connect()
	case r.catchUp.done && !r.ep.Defers():
		unasked := slices.DeleteFunc(r.neighbours(), func(c wire.Contact) bool {
			return r.lineage.told[c.Position] != isNew || r.table.Silent(c.Position)
		})
		for _, members := range [][]wire.Contact{slices.Clone(r.Bootstrap()), unasked} {
			for _, c := range env.Draw(r.env.Rand, members, 1) {
				r.enqueue(c)
			}
		}
	}
}

func (r *Repairer) setLineage(l lineage) {
	r.lineage = l
	r.Save(l.entry())
}

func (l lineage) entry() disk.Entry {
	e := disk.Entry{Shelf: disk.Peers, Key: lineageKey, Value: unbroken}
	switch {
	case !l.lostSince.IsZero():
		e.Value = strconv.FormatInt(l.lostSince.UnixMilli(), 10)
	case l.broken:
		e.Value = unconnected
	}
	return e
}
