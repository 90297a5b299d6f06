package peer

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// maxCourting bounds the peers being pinged with a view to admission.
	maxCourting = 64
	// courtAgain is how long a peer that did not answer is left alone, however
	// often others name it.
	courtAgain = 20 * time.Second
)

// courting is the state of getting to know our neighbours. Each new one is asked
// for others, so one contact in the neighbourhood leads to all of it.
type courting struct {
	out   []netip.AddrPort
	tried recent.Map[wire.Contact, time.Time]
}

// findNeighbours walks to our own position, from via if that is not nil.
func (p *Peer) findNeighbours(via *wire.Contact, done func()) {
	plan := lookup.Plan{Target: p.self.Position, Paths: paths / 2, Closest: 4}
	plan.Roots = p.scatteredRoots(plan.Target, p.sample(p.joining.seeds, greeted))
	if via != nil {
		plan.Roots = func(int) []wire.Lead { return []wire.Lead{{Contact: *via}} }
	}
	p.explore(plan, func(*lookup.Walk) { done() })
}

// consider is told of a serving peer that asked us something, and has paid for one ping.
func (p *Peer) consider(c wire.Contact) {
	switch j, e := &p.joining, (errand{purpose: wire.ForTable, once: true}); {
	case !p.rules.Allows(c.Addr):
	case j.joined:
		p.courting.tried.Delete(c)
		p.court(e, c)
	case j.alone && len(j.seeds) < enoughSeeds && !p.isCourting(c):
		p.pingOnce(e, c, func() { p.greet([]wire.Contact{c}) })
	}
}

// court pings a peer if the table has a use for it. Only an answer to a request
// of ours gets a peer admitted.
func (p *Peer) court(e errand, c wire.Contact) {
	if c.Key == p.self.Key || !p.table.Wants(c) || p.isCourting(c) {
		return
	}
	if at, ok := p.courting.tried.Get(c); !ok || p.now.Sub(at) > courtAgain {
		p.courting.tried.Put(c, p.now)
		if p.hasWorked(c.ID) {
			p.pingOnce(e, c, func() {})
		}
	}
}

// isCourting goes by source, so that one cannot take up every place.
func (p *Peer) isCourting(c wire.Contact) bool {
	return len(p.courting.out) == maxCourting || slices.Contains(p.courting.out, p.gate.Source(c.Addr))
}

func (p *Peer) pingOnce(e errand, c wire.Contact, answered func()) {
	source := p.gate.Source(c.Addr)
	p.courting.out = append(p.courting.out, source)
	p.ask(&e, c, &wire.Find{}, func(reply *wire.Packet) {
		p.courting.out = slices.DeleteFunc(p.courting.out, func(a netip.AddrPort) bool { return a == source })
		if reply != nil {
			answered()
		}
	})
}

// welcome takes a new neighbour.
func (p *Peer) welcome(c wire.Contact) {
	p.surveyTable()
	p.callAt(c)
	p.saveNewPeers()
	if p.repairing.alone {
		p.fallBehind()
		p.catchUp()
	}
	if p.repairing.caughtUp {
		p.reconcileSoon(c)
		p.checkSize()
	}
}

// askAround asks one neighbour for others.
func (p *Peer) askAround(c wire.Contact) { p.askAroundOr(c, func() {}) }

func (p *Peer) askAroundOr(c wire.Contact, silent func()) {
	first, last := p.self.Position.Subtree(p.table.Neighbourhood())
	somewhere := first | keyspace.Point(p.rand.Uint64())&(first^last)
	p.upkeep(c, &wire.Find{Point: somewhere, Want: 8}, func(reply *wire.Packet) {
		if reply == nil {
			silent()
		}
		if found, ok := bodyOf[*wire.Found](reply); ok {
			for _, l := range found.Leads[:min(len(found.Leads), 8)] {
				if p.rules.Allows(l.Addr) {
					p.court(errand{purpose: wire.ForTable}, l.Contact)
				}
			}
		}
	})
}

// announceAgain is for when contacts have become neighbours, who may not know us.
func (p *Peer) announceAgain() {
	for i := range p.standing.faces {
		if f := &p.standing.faces[i]; f.open && p.joining.joined {
			p.after(0, func() { p.announce(f.ip) })
		}
	}
}

// announce shows our neighbours that we serve, and where.
func (p *Peer) announce(v wire.IP) {
	for c := range p.table.Outward(p.self.Position) {
		if p.self.Position.Depth(c.Position) < p.table.Neighbourhood() {
			break
		}
		if at, ok := p.table.At(c.ID, v); ok {
			p.callAt(at)
		}
	}
}

// callAt lets a neighbour get to know us, and asks it for others.
func (p *Peer) callAt(c wire.Contact) {
	if p.standing.face(c.Addr).open {
		p.ping(c, ignore) // The reply to a longer question leaves no allowance for pinging us back.
	}
	p.askAround(c)
}
