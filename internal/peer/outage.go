package peer

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/outage"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/wire"
)

// healing is how long the two sides of a partition may take to merge.
const healing = 12 * time.Second

// A reunion is the state of meeting again those whom an outage took.
type reunion struct {
	// foundAt is when one was last asked the way.
	foundAt time.Time
	// back are those that have been found since the last mending, and seen is the
	// network's size when the first was.
	back []wire.Contact
	seen float64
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
	r.back = append(r.back, c)
	if len(r.back) == 1 {
		r.seen = p.survey.size
		p.after(healing, p.mendOutage)
	}
	if p.now.Sub(r.foundAt) > healing/4 {
		r.foundAt = p.now
		p.courting.tried = recent.New[wire.Contact, time.Time](maxCourting)
		p.findNeighbours(new(c), func() {})
		p.tryLost(outage.MaxLost)
	}
}

// mendOutage undoes the harm of having been on the small side of a partition,
// where most peers are Sybils.
func (p *Peer) mendOutage() {
	back := p.reunion.back
	p.reunion.back = nil
	// They have the cells that fell empty, and a table cannot mend that through itself.
	if p.joining.joined && math.Ldexp(float64(p.table.Neighbours()), p.table.Neighbourhood()) > 2*p.reunion.seen {
		p.startOver(p.sample(back, greeted)...)
		// Homes were wide on that side, so what we took there may belong far away.
		p.tending.cutOff = p.outage.Since()
	}
	since := p.outage.Since()
	if !p.outage.End(len(back), p.table.Neighbours()) {
		return
	}
	// The Sybils may also be all who took the versions that we signed.
	p.visitOwned(0, func(o *own) {
		if o.saved && o.signed.After(since) {
			p.enqueue(o)
		}
	})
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
