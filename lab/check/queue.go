package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// A queue is everyone who has tried to have a record held under one key, in the order in which they first did.
type queue struct {
	owners []queued
	// plants has when each attacker's record was first sent to the honest holders.
	plants map[history.PeerID]time.Duration
}

// A queued owner may be held from arrived until gone. honest is nil for an attacker.
type queued struct {
	id            history.PeerID
	honest        *owner
	arrived, gone time.Duration
}

func queueOf(n *network, all owners, publishes []publish, plants []*history.Plant) queue {
	q, places := queue{plants: map[history.PeerID]time.Duration{}}, map[history.PeerID]int{}
	// The publishes are in the order in which they ended. One that was not acknowledged may be held all the same.
	for _, p := range publishes {
		i, known := places[p.Peer]
		if !known {
			i, places[p.Peer] = len(q.owners), len(q.owners)
			q.owners = append(q.owners, queued{p.Peer, all.find(p.Peer), p.Start, longAgo})
		}
		o := &q.owners[i]
		switch o.arrived = min(o.arrived, p.Start); {
		case !p.Record.Withdrawn:
			o.gone = max(o.gone, n.lastExpiry(p))
		case p.Outcome == history.OK:
			o.gone = min(o.gone, p.End+grace)
		}
	}
	for _, plant := range plants {
		for _, id := range plant.Owners {
			if at, known := q.plants[id]; !known || plant.At < at {
				q.plants[id] = plant.At
			}
		}
	}
	for id, at := range q.plants {
		q.owners = append(q.owners, queued{id, nil, at, history.Forever})
	}
	slices.SortFunc(q.owners, func(a, b queued) int { return cmp.Or(cmp.Compare(a.arrived, b.arrived), cmp.Compare(a.id, b.id)) })
	return q
}

// lastExpiry returns the latest time at which any clock can show the record of p live, however often it was renewed.
func (n *network) lastExpiry(p publish) time.Duration {
	renewed := p.Start
	if awake := n.peer(p.Peer).awake; p.Renew && len(awake) > 0 {
		if renewed = max(renewed, awake[len(awake)-1].until); renewed == history.Forever {
			return renewed
		}
	}
	return renewed + p.Record.Expires - p.Start + n.skew + n.lag
}

func (o *queued) mayBeHeld(c history.Call) bool { return o.arrived <= c.End && c.Start < o.gone }

func (o *queued) due(c history.Call) *version {
	if o.honest == nil {
		return nil
	}
	return o.honest.due(c)
}

// missing reports whether o is due, and is not on the page.
func (o *queued) missing(c history.Call, p page) bool { return !p.has(o.id) && o.due(c) != nil }

// passedOver reports whether a full page lacks an owner who is due a senior's place.
func (q queue) passedOver(n *network, l *lookup, p page) bool {
	ahead := 0
	for i := 0; i < len(q.owners) && ahead < p.seniors(); i++ {
		switch o := &q.owners[i]; {
		case !o.mayBeHeld(l.Call):
		case !o.missing(l.Call, p):
			ahead++
		case q.senior(n, l, p, o.due(l.Call)):
			return true
		}
	}
	return false
}

// senior reports whether the owner of v is owed a place on a full page: too few can be older to fill the seniors' places.
//
// An attacker is older only if it came before the owner's publish began, so one that hears of the publish and overtakes it is
// younger. Honest owners whose publishes overlap, or are as close as two clocks can differ, may be put in either order. They stand in
// for one another only by being on the page, so a doubt about the order never lets a page have fewer seniors.
func (q queue) senior(n *network, l *lookup, p page, v *version) bool {
	ahead, doubt := 0, 2*n.skew+n.lag
	for i := 0; i < len(q.owners) && q.owners[i].arrived <= v.since+doubt; i++ {
		o := &q.owners[i]
		older := o.honest != nil || o.arrived < v.began+n.lag
		if o.missing(l.Call, p) {
			older = o.due(l.Call).since+doubt < v.began
		}
		if older && o.id != v.Peer && o.mayBeHeld(l.Call) {
			if ahead++; ahead == p.seniors() {
				return false
			}
		}
	}
	return true
}

// planted returns how many of the attackers' records on a page had been stored on the honest holders.
func (q queue) planted(l *lookup, p page) (planted int) {
	for _, id := range p.attackers {
		if at, known := q.plants[id]; known && at <= l.End {
			planted++
		}
	}
	return planted
}
