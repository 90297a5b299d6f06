package replication

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// Most absences are a restart or a pause, during which most of the neighbours have stayed. Once a quorum of those have
// nothing left for any of its keys, a peer that has kept its disk lacks no more than if it had stayed too. It then
// leaves to routine repair what only others have, as they do. This file has the work that it is spared.

// noteStayers finds out whether a round has got that far.
func (r *Repairer) noteStayers(this *round) {
	this.lacksLittle = this.shortened && !r.cameEmpty() && !r.forgot && !r.catchUp.done
	if this.lacksLittle && !this.amongStayers {
		this.amongStayers = r.everywhere(this, func(n count) bool {
			most := (n.awaited+n.pending+n.through)/2 + 1
			return n.stayed >= min(lookup.Quorum, max(most, record.Quorum))
		})
	}
}

// next returns the index of the session to begin now, or -1. Each waits for its neighbour's answer to the roll call,
// which takes the place of its first request. Those who are catching up themselves come last, and are mostly needless.
func (r *round) next() int {
	ready := func(a *attempt) bool { return !r.callOf(a).out }
	i := slices.IndexFunc(r.todo, func(a *attempt) bool { return ready(a) && !r.wasAway(a) })
	if i >= 0 || r.amongStayers {
		return i
	}
	return slices.IndexFunc(r.todo, ready)
}

func (r *round) wasAway(a *attempt) bool {
	reply := r.callOf(a).opening.Reply
	return reply != nil && !reply.CaughtUp
}

// worthWaiting reports whether a round needs the sessions that are left. Liars can answer at once and pose as stayers,
// so each neighbour who may have stayed gets its first. Those who are cut short become sources.
func (r *round) worthWaiting() bool {
	return !r.lacksLittle || slices.ContainsFunc(r.neighbours, func(a *attempt) bool {
		if a.tries == 0 {
			needless := a.through() || (r.amongStayers && r.wasAway(a))
			return !needless && slices.Contains(r.todo, a)
		}
		return a.tries == 1 && a.running && (a.News > 0 || !a.Teased)
	})
}

// leavesToStayers reports whether the peer is catching up, and most of those who should hold a point have told it that
// they have stayed. Readers then go by those, and naming its sources would only take a third more of its uplink.
func (r *Repairer) leavesToStayers(point keyspace.Point) bool {
	if r.catchUp.done || r.catchUp.round == nil {
		return false
	}
	near, called, stayed := r.members.Radius(heldSize), 0, 0
	for _, c := range r.catchUp.round.roll {
		if point.To(c.with.Position) > near {
			continue
		}
		called++
		if c.opening.stayed() {
			stayed++
		}
	}
	return stayed >= lookup.Quorum && 2*stayed > called
}

// needless reports whether a source only owes copies that the peer seems to hold. After an outage many do, for the
// keys that they had taken over. Those who have stayed do not name them either.
func (ss *sources) needless(s *source) bool {
	return ss.r.catchUp.amongStayers && !ss.r.absence.waiting() && !s.offered && ss.owesOnlyHeld(s)
}
