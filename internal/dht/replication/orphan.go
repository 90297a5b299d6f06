package replication

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// A peer that has taken over keys from nobody must not pass for one that knows that they have nothing. It serves,
// and says that it is unsure. This file says of which keys. It goes only by what the peer has seen itself.

// foundingTime is how long a peer that knows of no other waits for a call. Members who list it send several in that time, and a lookup can wait as long.
const foundingTime = 6 * time.Second

// movingTime is the same for a peer that has only its identity from an earlier life. It may have moved, and members must first resolve its name again.
const movingTime = 90 * time.Second

// unsure reports whether records at a point that the peer has caught up on may be with peers that it has not copied from.
func (r *Repairer) unsure(point keyspace.Point) bool {
	c := &r.catchUp
	switch {
	case r.AwaitsCommunity(), r.quorumUnheard(keyspace.Ball{Centre: point, Radius: r.members.Radius(heldSize)}):
		return true
	case c.alone && r.members.Zone.Len() <= 1 && (r.env.Since(c.started) < foundingTime || r.Bare && r.env.Since(c.started) < movingTime):
		return true
	case c.rooted && r.env.Self.Position.To(point) <= r.members.Radius(heldSize):
		return false
	}
	return r.orphaned(point)
}

// AwaitsCommunity reports whether the peer may have one that has yet to find it. A quicker newcomer shows nothing.
func (r *Repairer) AwaitsCommunity() bool {
	justBack := r.env.Since(r.catchUp.started) < foundingTime ||
		(!r.placed.IsZero() && r.env.Since(r.placed) < foundingTime)
	return r.Lost() || (r.Secluded && justBack)
}

// merging reports whether the network has doubled since the last round. It may be two that have merged, and then most neighbours have news.
func (r *Repairer) merging() bool { return r.members.Size() >= 2*r.catchUp.size }

// orphaned reports whether most of those who should hold a point are silent, and the peer has copied from none of the rest.
// It has then taken over keys without their records. That lasts until the silent answer, or lapse.
func (r *Repairer) orphaned(point keyspace.Point) bool {
	c, radius := &r.catchUp, r.members.Radius(heldSize)
	listed, silent := 0, 0
	for e := range r.members.Live(&r.members.Zone.Roster, point) {
		if listed >= membership.HomeSize && point.To(e.Position) > radius || listed == 2*maxNeighbours {
			break
		}
		if (c.rooted && e.Position == r.env.Self.Position) || slices.Contains(c.roots, e.Position) {
			return false
		}
		if listed++; r.table.Silent(e.Position) {
			silent++
		}
	}
	return 2*silent > listed
}

// rooted reports whether the peer can be a source for others: it has had all its records from somewhere, or has them from its disk.
func (r *Repairer) rooted() bool {
	c := &r.catchUp
	c.rooted = c.rooted || (r.keptRecords() && r.startedAs == whole)
	r.noteLost()
	// So few may be an island, which has yet to hear of those who have its records.
	mayBeIsland := c.size < record.Quorum && r.sourceless() && !r.pioneer
	c.rooted = c.rooted || (c.done && !mayBeIsland && !r.anyOrphaned())
	return c.rooted
}

// anyOrphaned reports whether a part of the peer's own share is orphaned. A source at the edge of a silent
// home has only some of a newcomer's keys, and the newcomer must not vouch for the others, to readers or to that source.
func (r *Repairer) anyOrphaned() bool {
	const parts = 2 * samples
	step := r.members.Radius(heldSize) / parts
	for i := range keyspace.Distance(parts + 1) {
		if r.orphaned(r.env.Self.Position ^ keyspace.Point(step*i)) {
			return true
		}
	}
	return false
}
