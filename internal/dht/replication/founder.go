package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// This file is for a founder that has started with its identity alone. It may have had a community before.
// If it has also moved, newcomers may find it before any member does, and they know no more than it does. So their company proves nothing.
// A member is in the same place if all who had its records have lapsed before it could copy from any.

// Founded says that the network file names the peer, or that it has nobody to join through. It must follow Restore.
func (r *Repairer) Founded() {
	r.pioneer = !r.Bare && r.lostSince.IsZero()
	if r.Bare {
		r.setLost(r.env.Now())
	}
}

// Placed says that a secluded peer has its first address. If it has moved, it counts as having no store.
func (r *Repairer) Placed(moved bool) {
	r.placed = r.env.Now()
	if moved {
		r.Bare, r.catchUp.rooted = true, false
		r.Founded()
	}
}

// notePioneers takes a peer's first round. If one whom it has joined through is as new, they found a network together.
func (r *Repairer) notePioneers(this *round) {
	r.pioneer = r.pioneer || slices.ContainsFunc(this.neighbours, func(a *attempt) bool {
		isNew := a.Compared && !a.CaughtUp && !a.forgot()
		return isNew && !r.forgot && r.isBootstrap(a.with.Position)
	})
}

// noteRoot takes a neighbour that has had all its records from somewhere, and has nothing left for the peer. Nobody
// on an island is that.
func (r *Repairer) noteRoot(neighbour keyspace.Point) {
	if r.sourceless() && (r.Bare || r.catchUp.size < record.Quorum) {
		r.catchUp.roots = append(r.catchUp.roots, neighbour)
	}
	if !r.lostSince.IsZero() {
		r.setLost(time.Time{})
	}
}

// Lost reports whether the peer may be on an island, without its community's records. That lasts until those have all
// expired. But once the island is large enough to save records, it is a network like any other.
func (r *Repairer) Lost() bool {
	known := !r.lostSince.IsZero()
	if !known && !r.sourceless() {
		return false
	}
	since := cmp.Or(r.lostSince, r.catchUp.started)
	if r.env.Outlived(since, since.Add(r.env.Rules.MaxLifetime+network.Skew)) {
		return false
	}
	live := 0
	for range r.members.Live(&r.members.Zone.Roster, r.env.Self.Position) {
		live++
		if live == record.Quorum {
			return false
		}
	}
	// A member that has lapsed stays in the zone's list until the next sweep.
	return known || r.members.Zone.Len()+r.members.Lapsed.Len() > live
}

// sourceless reports whether the peer serves, and has had its records neither from its disk nor from a rooted peer.
func (r *Repairer) sourceless() bool {
	c := &r.catchUp
	return c.done && !c.rooted && len(c.roots) == 0
}

// noteLost keeps the disk up to date. So the peer stays lost when the lapsed are forgotten, and does not become so
// again when a network that has grown shrinks.
func (r *Repairer) noteLost() {
	switch lost := r.Lost(); {
	case lost && r.lostSince.IsZero():
		r.setLost(r.catchUp.started)
	case !lost && !r.lostSince.IsZero():
		r.pioneer = true
		r.setLost(time.Time{})
	}
}

func (r *Repairer) setLost(since time.Time) {
	r.lostSince = since
	r.Save(timeEntry(lostKey, since))
}
