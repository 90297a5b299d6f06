package peer

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keeper"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/wire"
)

// Repair is as in section 2.5 of the Kademlia paper. Each holder republishes
// each record once an hour, unless it was sent it within the hour, and the closest
// holder hands a newcomer its share.
const (
	republishPeriod = time.Hour
	// maxRepublished bounds the walks that one tick starts.
	maxRepublished = 4
)

// repairing is the state of keeping our records alive.
type repairing struct {
	// radius is how far from the peer it holds records: a home's radius, or
	// further where peers are so few that it is among a key's closest K.
	radius   keyspace.Distance
	caughtUp bool
}

func (p *Peer) ball() keeper.Ball {
	return keeper.Ball{Centre: p.self.Position, Radius: p.repairing.radius}
}

// fallBehind stops the peer from speaking for any key until it has met its neighbours.
func (p *Peer) fallBehind() { p.repairing.caughtUp = false }

// catchUp has nothing to ask for, since records come unasked.
func (p *Peer) catchUp() { p.repairing.caughtUp = p.joining.joined && p.standing.reachable }

func (p *Peer) checkRecords() {
	if p.catchUp(); !p.repairing.caughtUp {
		return
	}
	var due []keeper.Copy
	for c := range p.keeper.Edit() {
		switch {
		case c.Due == 0:
			// It came from the disk, and the key stands in for when it was last sent.
			c.Due = p.nextTurn().Add(-time.Duration(c.Point % keyspace.Point(republishPeriod))).UnixMilli()
		case c.Due <= p.now.UnixMilli() && len(due) < maxRepublished:
			c.Due = p.now.Add(republishPeriod).UnixMilli()
			if !c.Outranked && c.Record.Keep().After(p.now) && p.closerThan(p.self.Position, c.Point) < keyspace.K {
				due = append(due, *c)
			}
		}
	}
	for _, c := range due {
		p.republish(c)
	}
	p.checkCopies()
}

// nextTurn returns the peer's first hourly turn that is over an hour from now.
// Holders' turns are spread over the hour, so one goes first and spares the others.
func (p *Peer) nextTurn() time.Time {
	return p.now.Add(republishPeriod + time.Duration(p.rand.Int64N(int64(republishPeriod))))
}

// wasSent notes that someone has stored c here, and so with the other holders too.
func (p *Peer) wasSent(c keeper.Copy) {
	held := p.keeper.Find(c)
	held.Due, held.Outranked = p.nextTurn().UnixMilli(), false
}

// closerThan counts the contacts that are closer to point than position is, up to K.
func (p *Peer) closerThan(position, point keyspace.Point) (n int) {
	for c := range p.table.Outward(point) {
		if n == keyspace.K || point.To(c.Position) >= point.To(position) {
			break
		}
		n++
	}
	return n
}

// republish looks up the K closest peers, and stores c with them. A holder that
// is not one of them will not be sent c again, so it stops, or each of those would
// republish every hour. The paper leaves them to it.
func (p *Peer) republish(c keeper.Copy) {
	find := &wire.Find{Point: c.Point, Want: 8}
	s := &search{question: func(*lookup.Candidate) wire.Request { return find }}
	s.heard = func(_ *lookup.Candidate, _ wire.Request, reply wire.Body) verdict {
		if found, ok := reply.(*wire.Found); ok {
			return verdict{lookup.Routed, lookup.Report{Home: found.Home}, found.Leads[:min(len(found.Leads), find.Want)]}
		}
		return verdict{outcome: lookup.Lied}
	}
	s.ended = func() { p.end(s.call, Result{}) }
	s.call = p.newCall(wire.ForRepair, LookupTime, func(Result) {
		closest := slices.DeleteFunc(s.walk.Closest(), func(h *lookup.Candidate) bool { return !h.Outcome.Answered() })
		closest = closest[:min(len(closest), keyspace.K)]
		for _, h := range closest {
			p.ask(&s.call.errand, h.Contact, &wire.Store{Record: c.Record, Home: c.Home}, ignore)
		}
		if held := p.keeper.Find(c); held != nil && len(closest) == keyspace.K {
			held.Outranked = c.Point.Compare(closest[keyspace.K-1].Contact.Position, p.self.Position) < 0
		}
	})
	p.start(s, lookup.Plan{Target: c.Point, Doubt: handingOn.doubt, Closest: keyspace.K, Roots: func(n int) []wire.Lead {
		return p.table.Leads(c.Point, 0, max(n, keyspace.K))
	}})
}

// handOver gives a new neighbour the records that it is among the K closest to,
// if no other peer is closer to them than we are.
func (p *Peer) handOver(to wire.Contact) {
	for c := range p.keeper.All() {
		newcomer := 0
		if c.Point.Compare(to.Position, p.self.Position) < 0 {
			newcomer = 1
		}
		if p.closerThan(p.self.Position, c.Point) == newcomer && p.closerThan(to.Position, c.Point) < keyspace.K {
			p.ask(&errand{purpose: wire.ForRepair}, to, &wire.Store{Record: c.Record, Home: c.Home}, ignore)
		}
	}
}
