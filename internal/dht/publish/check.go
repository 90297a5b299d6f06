package publish

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A check is a visit for some rows from the disk whose turn in the backlog has come before a sweep has got to them.
// It is for as many as one question can tell apart, so neighbouring lots share it.
type check struct {
	keyspace.Range
	waiting []func()
}

// check calls then once the row at a point has been compared with its holders, or that has failed. lot pays for it.
func (a *auditor) check(lot *rpc.Job, point keyspace.Point, then func()) {
	if i := slices.IndexFunc(a.checks, func(c *check) bool { return c.Has(point) }); i >= 0 {
		a.checks[i].waiting = append(a.checks[i].waiting, then)
		return
	}
	p, c := a.p, &check{Range: a.rangeToCheck(point), waiting: []func(){then}}
	a.checks = append(a.checks, c)
	v := a.newVisit(c.Range, isUnconfirmed, func(keyspace.Point) {
		a.checks = slices.DeleteFunc(a.checks, func(other *check) bool { return other == c })
		for _, then := range c.waiting {
			p.Journal.Patiently(then)
		}
	})
	v.job = &rpc.Job{Purpose: lot.Purpose, Sending: lot.Sending} // It may outlast the lot.
	v.mending = v.job
	if !p.Lists(point) {
		p.backlog.Contacted(p.env.Now(), witnesses)
	}
	p.withMembers(v.job, point, func(members []wire.Contact) { v.begin(a.holdersOf(v.block, members), func(*poll) {}) })
}

func (a *auditor) rangeToCheck(first keyspace.Point) keyspace.Range {
	r, rows := keyspace.Range{First: first, Last: a.blockOf(first).Last}, 0
	for row := range a.p.shelf.in(r, a.p.env.Now(), nil) {
		rows++
		if rows == wire.MaxAuditParts {
			return keyspace.Range{First: first, Last: row.point}
		}
	}
	return r
}
