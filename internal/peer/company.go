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
	// thinned is when many were lost, unless they have been made up for.
	thinned time.Time
}

// bereft reports whether Sybils may be so many of those who are left that they make a quorum.
func (c *company) bereft(now time.Time) bool { return now.Sub(c.thinned) < upheaval }

// checkCompany keeps a small network together. It has few cells or none, so no search
// mends a table that was filled while the honest peers were away.
func (p *Peer) checkCompany() {
	n := crowd
	if p.table.Neighbourhood() < 2 {
		given := slices.Concat(p.joining.bootstrap, p.joining.remembered)
		for _, c := range p.sample(slices.DeleteFunc(given, p.isUseless), 1) {
			p.askAround(c)
		}
		answering := p.nearest(p.self.Position, p.table.Len())
		p.callOn(p.sample(answering, 1))
		n = min(len(answering), crowd)
	}
	// Those who signed for us may all be gone, or may have been all that we could see.
	c := &p.company
	c.fewest, c.most = min(c.fewest, n), max(c.most, n)
	if 2*c.most > 3*c.fewest && !p.offline() {
		p.oweAll()
		next := company{fewest: n, most: n}
		if n < c.most {
			next.thinned = p.now
		}
		*c = next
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
	})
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
