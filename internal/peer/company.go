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
		answering := p.answering(p.self.Position)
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
		closest := p.answering(o.point)
		for _, c := range closest[:min(len(closest), keyspace.K)] {
			p.arrears.Owe(o.Key, c.Position)
		}
	})
}

// callOn asks contacts for others, and two more near each that is silent. That
// stops at once unless most of those are gone, and then it soon finds them all.
func (p *Peer) callOn(contacts []wire.Contact) {
	for _, c := range contacts {
		p.askAroundOr(c, func() {
			if next := p.answering(c.Position); !p.offline() {
				p.callOn(p.sample(next[:min(len(next), keyspace.K/2)], 2))
			}
		})
	}
}

// answering returns the contacts that do, but for the liars, the closest to point first.
func (p *Peer) answering(point keyspace.Point) (contacts []wire.Contact) {
	for c := range p.table.Outward(point) {
		contacts = append(contacts, *c)
	}
	return slices.DeleteFunc(contacts, p.isUseless)
}

func (p *Peer) isUseless(c wire.Contact) bool { return c.Key == p.self.Key || p.liars.has(c.Key) }
