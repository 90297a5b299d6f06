package watching

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// copies is by how many ways a holder sends each notice. With a fifth of the members lying, half of the ways work.
	copies = 2
	// A member passes on the notices of one source as fast as an honest holder sends them, and of all together a few
	// times that.
	passGap, passBurst, passShares = noticeGap / copies, noticeBurst * copies, 2
	// At least so many sources are remembered.
	pacedSources = 64
)

// A Courier carries notices. A watcher's router lets in only those to whom it has lately sent, and it cannot afford
// to keep sending to every holder. But its heartbeats keep a path open from each of its witnesses. So a notice goes to
// a member of the watcher's zone, who knows the witnesses, and then through one of those. That also finds a watcher
// that has moved. One datagram never causes more than one, and none goes to an address that a notice has named.
type Courier struct {
	*Watcher
	witness  *presence.Witness
	pace     timer.Bucket
	bySource recent.Map[rpc.Claimant, timer.Bucket]
}

// NewCourier returns the Courier of the peer that has the given parts.
func NewCourier(own *Watcher, witness *presence.Witness) *Courier {
	return &Courier{Watcher: own, witness: witness, bySource: recent.New[rpc.Claimant, timer.Bucket](pacedSources)}
}

// Send sends a notice of this peer's own.
func (c *Courier) Send(m *wire.Notice) { c.route(*m, wire.NoticeHops, copies) }

// Serve takes a notice for this peer, or passes one on.
func (c *Courier) Serve(q *rpc.Inquiry, m *wire.Notice) {
	if m.Watcher.Key == c.env.Self.Key {
		c.Noticed(m)
		return
	}
	const allowance = passBurst * passGap
	now := c.env.Now()
	source, _ := c.bySource.Get(q.Claimant)
	if m.Hops == 0 || max(source.Owed(now), c.pace.Owed(now)) > allowance {
		return
	}
	source.Spend(now, passGap)
	c.bySource.Put(q.Claimant, source)
	c.pace.Spend(now, passGap/time.Duration(passShares))
	c.route(*m, m.Hops-1, 1)
}

// route sends m on by so many ways, each of which may have the given number of further hops.
func (c *Courier) route(m wire.Notice, hops, ways int) {
	if m.Watcher.Key == c.env.Self.Key {
		c.Noticed(&m)
		return
	}
	m.Hops = 0
	if _, addr := c.witness.PathTo(m.Watcher.Key); addr.IsValid() {
		c.ep.Tell(wire.ForLookup, wire.Contact{ID: m.Watcher, Addr: addr}, &m)
		ways--
	}
	var next []wire.Contact
	switch position := m.Watcher.Position; {
	case ways == 0 || hops == 0:
	case c.members.Knows(position):
		m.Hops, next = 1, presence.WitnessesOf(c.members, position, c.ep.Families).Contacts
	case hops == wire.NoticeHops:
		m.Hops, next = hops, c.table.Route(position).Listers
	}
	next = slices.DeleteFunc(next, func(via wire.Contact) bool {
		return via.Key == c.env.Self.Key || c.table.Silent(via.Position) || c.table.Liar(via.Position)
	})
	for _, via := range env.Draw(c.env.Rand, next, ways) {
		c.ep.Tell(wire.ForLookup, via, &m)
	}
}
