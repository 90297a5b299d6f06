package peer

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// crowd is a number of contacts at which one accident can no longer take a network's
	// every honest peer, nor its Sybils pass for all of it.
	crowd = 128
	// upheaval is how far back an owner's versions are offered again, and for how long a reader is wary.
	upheaval = time.Hour
)

// company is the fewest and the most contacts that have lately been answering.
type company struct {
	fewest, most int
	// thinned is when many were lost, unless they have been made up for, and before is
	// how many there were until then.
	thinned time.Time
	before  int
}

// count takes the number that answer now, and reports whether it has fallen by a third or grown by half.
func (c *company) count(now time.Time, n int) (changed bool) {
	c.fewest, c.most = min(c.fewest, n), max(c.most, n)
	if 2*c.most <= 3*c.fewest {
		return false
	}
	switch {
	case n < c.most && c.bereft(now):
		c.thinned = now
	case n < c.most:
		c.thinned, c.before = now, c.most
	case 3*n >= 2*c.before:
		c.thinned = time.Time{}
	}
	c.fewest, c.most = n, n
	return true
}

// bereft reports whether Sybils may be so many of those who are left that they make a quorum.
func (c *company) bereft(now time.Time) bool { return now.Sub(c.thinned) < upheaval }

// decimated is bereft for a peer that has only just started: in a network so small that it knows
// everyone, more of them are lost than are left.
func (p *Peer) decimated() bool {
	return p.joining.joined && p.table.Neighbourhood() == 0 && len(p.outage.Lost()) > p.table.Len()
}

// checkCompany keeps a small network together. It has few cells or none, so no search
// mends a table that was filled while the honest peers were away.
func (p *Peer) checkCompany() {
	n := crowd
	if p.table.Neighbourhood() < 2 {
		p.askGiven()
		// What passed for churn may have been a partition that took the last honest peer.
		for _, c := range p.sample(p.outage.Dropped(), 2) {
			p.ping(c, ignore)
		}
		answering := p.nearest(p.self.Position, p.table.Len())
		p.callOn(p.sample(answering, 1))
		n = min(len(answering), crowd)
	}
	// Those who signed for us may all be gone, or may have been all that we could see.
	if !p.offline() && p.company.count(p.now, n) {
		p.oweAll()
	}
}

// askGiven asks for neighbours among the peers that we started from and that are no contacts.
// The fewer contacts there are, the likelier it is that they are all Sybils.
func (p *Peer) askGiven() {
	given := slices.DeleteFunc(slices.Concat(p.joining.bootstrap, p.joining.remembered), func(c wire.Contact) bool {
		_, known := p.table.Has(c.ID)
		return known || p.isUseless(c)
	})
	n := max(4-p.table.Len()/8, 1)
	if p.onlyLiarsAnswer() {
		n = greeted
	}
	for _, c := range p.sample(given, n) {
		p.askAround(c)
	}
}

// oweAll has the closest contacts given our latest versions when next heard from. A walk
// would not do, since it takes more peers to settle one than may be left.
func (p *Peer) oweAll() {
	silent := p.table.Unanswering()
	p.visitOwned(0, func(o *own) {
		if p.now.Sub(o.signed) >= upheaval {
			return
		}
		// The last honest peer may have just lost a packet, and the home may be empty.
		for _, c := range silent {
			p.owe(o, c)
		}
		for _, c := range p.nearest(o.point, keyspace.K) {
			p.arrears.Owe(o.Key, c.Position)
		}
		// We may be the only one left to serve, with an old copy from when the home was elsewhere.
		if p.Holds(o.Key) {
			p.arrears.Owe(o.Key, p.self.Position)
		}
	})
	p.payArrears(wire.Contact{ID: p.self})
}

// callOn asks contacts for others, and two more near each that is silent. That
// stops at once unless most of those are gone, and then it soon finds them all.
func (p *Peer) callOn(contacts []wire.Contact) {
	for _, c := range contacts {
		p.askAroundOr(c, func() {
			if !p.offline() {
				p.callOn(p.draw(p.nearest(c.Position, keyspace.K/2), 2))
			}
		})
	}
}

// nearest returns the n contacts closest to point that answer, leaving out the liars.
func (p *Peer) nearest(point keyspace.Point, n int) (contacts []wire.Contact) {
	for c := range p.table.Outward(point) {
		if len(contacts) == n {
			break
		}
		if !p.isUseless(*c) {
			contacts = append(contacts, *c)
		}
	}
	return contacts
}

func (p *Peer) isUseless(c wire.Contact) bool { return c.Key == p.self.Key || p.liars.has(c.Key) }
