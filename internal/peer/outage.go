package peer

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/outage"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// healing is how long the two sides of a partition may take to merge.
	healing = 12 * time.Second
	// settling is how long a new table may take to learn the network's size.
	settling = 2 * time.Minute
	// Past a burst of newcomerBurst, newcomers are asked the way newcomerGap apart.
	newcomerBurst, newcomerGap = 4, 2 * time.Minute
	// manyLost are more than fall silent together by chance, and maxMakeshift more cells than a table has.
	manyLost, maxMakeshift = 8, 1024
)

// A reunion is the state of meeting again those whom an outage took.
type reunion struct {
	// foundAt is when one was last asked the way.
	foundAt time.Time
	// guides may have shown the way to another side since the last mending, and seen
	// is the network's size before the first did. back counts the lost among them.
	guides []wire.Contact
	seen   float64
	back   int
	// rejoinedFor is the size that last had the peer join afresh. Where packets are lost, a
	// new table would be as surprised by it as the old one, and so on for ever.
	rejoinedFor float64
	rejoinedAt  time.Time
	// makeshift are the cells that were searched while many contacts were lost.
	makeshift []keyspace.Point
	// newcomers bounds how many are asked for a guide.
	newcomers limit.Debt
}

// missed takes what a request that timed out teaches. It goes by the neighbours
// that are gone and not by the replies that come, which Sybils send most of.
func (p *Peer) missed(c wire.Contact) {
	if p.offline() || !p.table.Silent(c) || p.self.Position.Depth(c.Position) < p.table.Neighbourhood() {
		return
	}
	p.lose(p.outage.Drop(p.now, c, p.table.Neighbours())...)
}

func (p *Peer) lose(contacts ...wire.Contact) {
	for _, c := range contacts {
		if c.Key != p.self.Key {
			p.outage.Lose(p.now, c, p.rand)
		}
	}
}

// found takes a peer that has answered. If it was lost, it may be the first from
// the other side, so it is asked the way to our neighbours there.
func (p *Peer) found(c wire.Contact) {
	if !p.outage.Find(c.Key) {
		return
	}
	r := &p.reunion
	r.back++
	p.noteGuide(c)
	if p.now.Sub(r.foundAt) > healing/4 {
		r.foundAt = p.now
		p.courting.tried = recent.New[wire.Contact, time.Time](maxCourting)
		p.findNeighbours(&c, func() {})
		p.tryLost(outage.MaxLost)
	}
}

// askNewcomer takes a stranger that does not serve yet, and reports whether it will be
// sent a question, of a ping's size. If all the honest peers that we started from
// are lost, nobody else can show us the way out from among Sybils.
func (p *Peer) askNewcomer(c wire.Contact) bool {
	r := &p.reunion
	if !p.outage.Recent(p.now) || r.newcomers.Owed(p.now) > (newcomerBurst-1)*newcomerGap || !p.rules.Allows(c.Addr) {
		return false
	}
	if _, tried := p.courting.tried.Get(c); tried {
		return false
	}
	p.courting.tried.Put(c, p.now)
	r.newcomers.Spend(p.now, newcomerGap)
	// By then it has a table.
	p.after(healing/2, func() {
		p.ask(&errand{purpose: wire.ForTable, once: true}, c, &wire.Find{Point: p.self.Position, Want: 1}, func(reply *wire.Packet) {
			if found, ok := bodyOf[*wire.Found](reply); ok && len(found.Leads) > 0 && p.rules.Allows(found.Leads[0].Addr) {
				p.noteGuide(found.Leads[0].Contact)
				p.findNeighbours(&found.Leads[0].Contact, func() {})
			}
		})
	})
	return true
}

func (p *Peer) noteGuide(c wire.Contact) {
	r := &p.reunion
	// Only neighbours get into the table by answering, and all who are in it may be Sybils.
	p.addSeed(c)
	r.guides = append(r.guides, c)
	if len(r.guides) == 1 {
		r.seen = p.survey.size
		if p.now.Sub(r.rejoinedAt) < settling {
			r.seen = max(r.seen, r.rejoinedFor)
		}
		p.after(healing, p.mendOutage)
	}
}

// mendOutage undoes the harm of having been on the small side of a partition,
// where most peers are Sybils.
func (p *Peer) mendOutage() {
	guides, back := p.reunion.guides, p.reunion.back
	p.reunion.guides, p.reunion.back = nil, 0
	// They have the cells that fell empty, and a table cannot mend that through itself.
	if size := math.Ldexp(float64(p.table.Neighbours()), p.table.Neighbourhood()); p.joining.joined && size > 2*p.reunion.seen {
		p.reunion.rejoinedAt, p.reunion.rejoinedFor = p.now, size
		p.startOver(p.sample(guides, greeted)...)
		// Homes were wide on that side, so what we took there may belong far away.
		p.tending.cutOff = p.outage.Since()
	}
	if back >= manyLost {
		for _, point := range p.reunion.makeshift {
			p.table.SearchAgain(point)
		}
		p.reunion.makeshift = nil
	}
	since := p.outage.Since()
	if back == 0 || !p.outage.End(back, p.table.Neighbours()) {
		return
	}
	// The Sybils may also be all who took the versions that we signed.
	p.visitOwned(0, func(o *own) {
		if o.saved && o.signed.After(since) {
			p.enqueue(o)
		}
	})
}

// noteSearch takes a cell's search. Sybils are on every side of a partition, so
// while one lasts they win more than their share, and would keep it for hours.
func (p *Peer) noteSearch(point keyspace.Point) {
	switch r := &p.reunion; {
	case len(p.outage.Lost()) < manyLost || !p.outage.Recent(p.now):
	case len(r.makeshift) < maxMakeshift && !slices.Contains(r.makeshift, point):
		r.makeshift = append(r.makeshift, point)
	}
}

// tryLost pings n lost contacts: a third of them the latest, who may be hidden
// among the dead of earlier outages, and the rest at random.
func (p *Peer) tryLost(n int) {
	lost := p.outage.Lost()
	latest := max(len(lost)-n/3, 0)
	for _, c := range slices.Concat(lost[latest:], p.sample(lost[:latest], n-n/3)) {
		p.ping(c, ignore)
	}
}

func (p *Peer) checkOutage() {
	// A call finds an outage out long before any neighbour is dropped.
	if silent := p.table.Unanswering(); len(silent) > 12+p.table.Len()/16 && !p.offline() {
		p.lose(silent...)
	}
	p.tryLost(p.outage.Tick(p.now))
}
