package lookup

import (
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/record"
)

// This file estimates how much of the network answers, from a lookup's own requests.

// shareThere returns that of the members who answer, by the lookup's own sample. The replica set weighs only as
// much as its seats, and the latest polls stand in for members whom the lookup has not asked. A small network counts as
// all there if too few are missing to have saved a record.
func (e *evidence) shareThere() float64 {
	if e.size-float64(e.present()) < record.Quorum {
		return 1
	}
	heard, asked := e.ownSample()
	polls := min(float64(e.polls.made), max(e.size-asked, 0))
	if e.trail.biased {
		polls = 0
	}
	return (heard + e.polls.latest*polls) / (asked + polls)
}

func (e *evidence) inside(p *Peer) bool { return e.listed.Has(p.Contact.Position) }

// present returns how many of the replica set's seats are taken by members who are there.
func (e *evidence) present() int {
	return min(countIDs(e.members, func(p *Peer) bool { return e.inside(p) && p.isThere() }), membership.HomeSize)
}

// ownSample returns how many members the lookup has asked who are a fair sample, and how many of them are there.
func (e *evidence) ownSample() (heard, asked float64) {
	seats := min(membership.HomeSize, e.size)
	there := float64(countIDs(e.members, func(p *Peer) bool { return e.inside(p) && p.isThere() }))
	// A peer without a list draws no fair sample itself.
	drawn := func(p *Peer) bool { return p.By < 0 && !p.lapsed && !e.trail.biased }
	fair := func(p *Peer) bool { return !e.inside(p) && (p.namers > 1 || drawn(p)) }
	// A dense replica set has more silent members as well as more who answer.
	known := countIDs(e.members, func(p *Peer) bool { return e.inside(p) && (p.isThere() || p.listed) })
	heard = seats * there / max(float64(known), seats)
	heard += float64(countIDs(e.trail.steps, func(p *Peer) bool { return fair(p) && p.isThere() }))
	return heard, seats + float64(countIDs(e.trail.steps, fair))
}
