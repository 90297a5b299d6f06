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
	plan := lookup.Plan{Target: p.self.Position, Doubt: 0.01, Closest: 4}
	if via != nil {
		plan.Roots = func(int) []wire.Lead { return []wire.Lead{{Contact: *via}} }
	}
	p.explore(plan, func(*lookup.Walk) { done() })
}

// consider is told of a serving peer that asked us something.
func (p *Peer) consider(c wire.Contact) {
	switch j := &p.joining; {
	case !p.rules.Allows(c.Addr):
	case j.joined:
		p.courting.tried.Delete(c)
		p.court(c)
	case j.alone && len(j.seeds) < enoughSeeds && !p.isCourting(c):
		p.pingOnce(c, func() { p.greet([]wire.Contact{c}) })
	}
}

// court pings a peer if the table has a use for it. Only an answer to a request
// of ours gets a peer admitted.
func (p *Peer) court(c wire.Contact) {
	if c.Key == p.self.Key || !p.table.Wants(c) || p.isCourting(c) {
		return
	}
	if at, ok := p.courting.tried.Get(c); !ok || p.now.Sub(at) > courtAgain {
		p.courting.tried.Put(c, p.now)
		p.pingOnce(c, func() {})
	}
}

// isCourting goes by address, so that one source cannot take up every place.
func (p *Peer) isCourting(c wire.Contact) bool {
	return len(p.courting.out) == maxCourting || slices.Contains(p.courting.out, c.Addr)
}

func (p *Peer) pingOnce(c wire.Contact, answered func()) {
	p.courting.out = append(p.courting.out, c.Addr)
	p.ping(c, func(reply *wire.Packet) {
		p.courting.out = slices.DeleteFunc(p.courting.out, func(a netip.AddrPort) bool { return a == c.Addr })
		if reply != nil {
			answered()
		}
	})
}

// welcome takes a new neighbour.
func (p *Peer) welcome(c wire.Contact) {
	p.askAround(c)
	p.saveNewPeers()
	if p.repairing.caughtUp {
		p.reconcileSoon(c)
		p.checkSize()
	}
}

// askAround asks one neighbour for others.
func (p *Peer) askAround(c wire.Contact) {
	first, last := p.self.Position.Subtree(p.table.Neighbourhood())
	somewhere := first | keyspace.Point(p.rand.Uint64())&(first^last)
	p.upkeep(c, &wire.Find{Point: somewhere, Want: 8}, func(reply *wire.Packet) {
		if found, ok := bodyOf[*wire.Found](reply); ok {
			for _, l := range found.Leads[:min(len(found.Leads), 8)] {
				if p.rules.Allows(l.Addr) {
					p.court(l.Contact)
				}
			}
		}
	})
}

// announce shows our neighbours that we serve, and where.
func (p *Peer) announce(v wire.IP) {
	for c := range p.table.Outward(p.self.Position) {
		if p.self.Position.Depth(c.Position) < p.table.Neighbourhood() {
			break
		}
		if at, ok := p.table.At(c.ID, v); ok {
			p.ping(at, ignore) // The reply to a longer question leaves no allowance for pinging us back.
			p.askAround(at)
		}
	}
}
