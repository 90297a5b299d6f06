package peer

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Churn takes a tenth of the neighbours in this long. It does not explain the
	// loss of more than one in unexplained.
	lately, unexplained = 20 * time.Minute, 6
	// maxLost bounds the contacts kept from an outage. They are tried often for
	// keenFor, and now and then for lostFor.
	maxLost, keenFor, lostFor = 64, time.Hour, 30 * 24 * time.Hour
	// unnoticed is how long after a publish the outage that it met may be noticed.
	unnoticed = time.Minute
	// healing is how long the two sides of a partition may take to merge.
	healing = 12 * time.Second
)

// outage is what a peer remembers of contacts that fell silent together. They may
// be across a partition, and if nobody kept trying them, it would never heal.
type outage struct {
	// dropped are the neighbours that lately were, until they are too many for churn.
	dropped []departure
	// lost are those that were too many, the latest last.
	lost []wire.Contact
	// lostAt and foundAt are when one was last lost, and last found again.
	lostAt, foundAt time.Time
	// began is when the first was lost, or zero once the outage is over.
	began time.Time
	// back are those that have been found since it was last mended, and seen is the
	// network's size when the first was.
	back []wire.Contact
	seen float64
}

type departure struct {
	wire.Contact
	at time.Time
}

// missed takes what a request that timed out teaches. It goes by the neighbours
// that are gone and not by the replies that come, which Sybils send most of.
func (p *Peer) missed(c wire.Contact) {
	if p.offline() || !p.table.Silent(c) || p.self.Position.Depth(c.Position) < p.table.Neighbourhood() {
		return
	}
	o := &p.outage
	o.dropped = slices.DeleteFunc(o.dropped, func(d departure) bool { return p.now.Sub(d.at) > lately })
	o.dropped = append(o.dropped, departure{c, p.now})
	if n := len(o.dropped); unexplained*n > n+p.table.Neighbours() || n == maxLost || p.now.Sub(o.lostAt) < time.Minute {
		for _, d := range o.dropped {
			p.lose(d.Contact)
		}
		o.dropped = nil
	}
}

func (p *Peer) lose(contacts ...wire.Contact) {
	o := &p.outage
	for _, c := range contacts {
		if c.Key == p.self.Key {
			continue
		}
		if o.lost = slices.DeleteFunc(o.lost, func(lost wire.Contact) bool { return lost == c }); len(o.lost) == maxLost {
			i := p.rand.IntN(maxLost)
			o.lost = slices.Delete(o.lost, i, i+1)
		}
		if o.lost, o.lostAt = append(o.lost, c), p.now; o.began.IsZero() {
			o.began = p.now
		}
	}
}

// found takes a peer that has answered. If it was lost, it may be the first from
// the other side, so it is asked the way to our neighbours there.
func (p *Peer) found(c wire.Contact) {
	o, before := &p.outage, len(p.outage.lost)
	o.dropped = slices.DeleteFunc(o.dropped, func(d departure) bool { return d.Key == c.Key })
	o.lost = slices.DeleteFunc(o.lost, func(lost wire.Contact) bool { return lost.Key == c.Key })
	if len(o.lost) == before {
		return
	}
	if o.back = append(o.back, c); len(o.back) == 1 {
		o.seen = p.survey.size
		p.after(healing, p.mendOutage)
	}
	if p.now.Sub(o.foundAt) > healing/4 {
		o.foundAt = p.now
		p.courting.tried = recent.New[wire.Contact, time.Time](maxCourting)
		p.findNeighbours(&c, func() {})
		p.tryLost(maxLost)
	}
}

// mendOutage undoes the harm of having been on the small side of a partition,
// where most peers are Sybils.
func (p *Peer) mendOutage() {
	o, back := &p.outage, p.outage.back
	o.back = nil
	// They have the cells that fell empty, and a table cannot mend that through itself.
	if p.joining.joined && math.Ldexp(float64(p.table.Neighbours()), p.table.Neighbourhood()) > 2*o.seen {
		p.startOver(p.sample(back, greeted)...)
		// Homes were wide on that side, so what we took there may belong far away.
		p.tending.cutOff = o.began.Add(-unnoticed)
	}
	// A few who come back may only have been stalling.
	if o.began.IsZero() || 8*len(back) < min(len(o.lost), p.table.Neighbours()) {
		return
	}
	// The Sybils may also be all who took the versions that we signed.
	since := o.began.Add(-unnoticed)
	o.began = time.Time{}
	p.visitOwned(0, func(o *own) {
		if o.saved && o.signed.After(since) {
			p.enqueue(o)
		}
	})
}

// tryLost pings n lost contacts: a third of them the latest, who may be hidden
// among the dead of earlier outages, and the rest at random.
func (p *Peer) tryLost(n int) {
	lost := p.outage.lost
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
	switch o := &p.outage; {
	case p.now.Sub(o.lostAt) < keenFor:
		p.tryLost(2 + len(o.lost)/8)
	case p.now.Sub(o.lostAt) < lostFor:
		p.tryLost(2)
	default:
		o.lost = nil
	}
}
