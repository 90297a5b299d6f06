package intro

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Limit is the longest that a call takes. It rings in so many rounds, a patience or two apart.
	Limit, rounds = 5 * time.Second, 3
	// listers is how many more are asked in each round who the witnesses are, if our own list does not say.
	listers = 8
	// farthest is how many members are expected within the distance beyond which none is taken for a witness.
	farthest = 2 * wire.MaxWitnesses
)

// The ways in which a call can fail.
var (
	ErrUnreachable = errors.New("the peer cannot be reached from here")
	ErrUnanswered  = errors.New("the peer has not called back")
)

// A call is one of the peer's own requests for an introduction.
type call struct {
	*Introducer
	Request
	peer identity.ID
	done func(error)

	asking      *rpc.Fanout
	next, limit timer.Timer
	// tickets has one for each round so far.
	tickets []uint64
	// listers have yet to be asked, and witnesses are all who have been named.
	listers, witnesses []wire.Contact
	// search is for more listers, if there were too few.
	search *lookup.Lookup
	// heartbeat is the newest of the peer's.
	heartbeat wire.Heartbeat
}

// Introduce calls done within Limit, and never before it has returned, unless stop is called first. Without an error
// the peer has called back, and the wish is on its way.
func (in *Introducer) Introduce(job *rpc.Job, r Request, done func(error)) (stop func()) {
	c := &call{Introducer: in, Request: r, peer: in.Env.IDOf(r.Peer), done: done}
	c.asking = in.Endpoint.Fanout(job, func() {})
	c.next.Fire, c.limit.Fire = c.round, func() { c.finish(ErrUnanswered) }
	if last := in.LastHeartbeat(r.Peer); c.isFresh(last) {
		c.heartbeat = last
	}
	in.Env.Reset(&c.next, 0)
	in.Env.Reset(&c.limit, Limit)
	return c.stop
}

func (c *call) isFresh(beat wire.Heartbeat) bool {
	now, _ := c.Env.AgreedNow()
	return now.Sub(beat.At).Abs() <= presence.Lifetime
}

func (c *call) reach() (Reach, wire.IP) { return Judge(c.Witness.Whereabouts(), c.heartbeat) }

func (c *call) round() {
	reach, _ := c.reach()
	if reach.Hopeless() {
		c.finish(ErrUnreachable)
		return
	}
	ticket := c.Env.Rand.Uint64()
	if c.calls == nil {
		c.calls = map[uint64]*call{}
	}
	c.calls[ticket], c.tickets = c, append(c.tickets, ticket)
	if len(c.tickets) < rounds {
		c.Env.Reset(&c.next, time.Duration(len(c.tickets))*c.Endpoint.Gauge.Patience())
	}
	c.ringPeer()
	if reach == Direct && len(c.tickets) == 1 {
		return
	}
	for _, witness := range c.witnesses {
		c.ringThrough(witness)
	}
	c.findWitnesses()
}

func (c *call) ring() wire.Ring {
	_, v := c.reach()
	self := wire.Contact{ID: c.Env.Self, Addr: c.Witness.Whereabouts().IPs[v]}
	if !self.Addr.IsValid() {
		// No witness passes this on. They still show the heartbeat, which is all that it takes if the peer is open.
		self.Addr = netip.AddrPortFrom(netip.IPv4Unspecified(), 0)
	}
	return wire.Ring{Caller: self, Ticket: c.tickets[len(c.tickets)-1]}
}

// ringPeer opens our router for the call back. If that has come too early, this ring gets in by the way that it opened.
func (c *call) ringPeer() {
	_, v := c.reach()
	if at := c.heartbeat.IPs[v]; c.Env.Rules.Allows(at) {
		c.asking.Tell(wire.Contact{ID: c.peer, Addr: at}, new(c.ring()))
	}
}

func (c *call) ringThrough(witness wire.Contact) {
	c.asking.Ask(witness, &wire.PassRing{Peer: c.Peer, Ring: c.ring()}, Limit, func(reply *wire.Packet, _ bool) {
		if seen, ok := rpc.BodyOf[*wire.Seen](reply); ok {
			c.hear(seen.Heartbeat)
		}
	})
}

// hear takes a heartbeat. Only the first is acted on at once, or a peer could have us ring at a new address for each
// of its witnesses.
func (c *call) hear(beat wire.Heartbeat) {
	if !beat.At.After(c.heartbeat.At) || !c.isFresh(beat) || !presence.Verify(c.Env, c.Peer, beat) {
		return
	}
	first := c.heartbeat.At.IsZero()
	c.heartbeat = beat
	if first {
		c.ringPeer()
	}
}

// findWitnesses goes by our own list, and by those of as many others as it takes.
func (c *call) findWitnesses() {
	wanted := listers
	if c.listers == nil && c.search == nil {
		route := c.Table.Route(c.peer.Position)
		c.listers, wanted = route.Listers, max(listers-route.Own, 0)
		if route.Own > 0 {
			c.take(presence.WitnessesOf(c.Members, c.peer.Position, c.Endpoint.Families))
		}
		if len(c.listers) < wanted {
			c.findListers()
		}
	}
	c.askListers(wanted)
}

// findListers is for a newcomer, who knows few.
func (c *call) findListers() {
	job := &rpc.Job{Purpose: wire.ForLookup}
	c.search = c.Finder.Start(job, lookup.Plan{Point: c.peer.Position, Done: func(bool) {
		c.listers = append(c.listers, env.Draw(c.Env.Rand, c.search.Listers(), 2*listers)...)
		c.askListers(len(c.listers))
	}})
}

func (c *call) askListers(wanted int) {
	asked := c.listers[:min(wanted, len(c.listers))]
	c.listers = c.listers[len(asked):]
	for _, lister := range asked {
		c.asking.Ask(lister, &wire.Who{Position: c.peer.Position}, Limit, func(reply *wire.Packet, _ bool) {
			if found, ok := rpc.BodyOf[*wire.Found](reply); ok {
				c.take(found)
			}
		})
	}
}

// take rings through those in a list who have not been named before.
func (c *call) take(found *wire.Found) {
	for _, d := range found.Contacts[:min(len(found.Contacts), wire.MaxWitnesses)] {
		usable := c.Endpoint.Families.Usable[wire.IPOf(d.Addr)] && c.Env.Rules.Allows(d.Addr)
		near := c.peer.Position.To(d.Position) <= c.Members.Radius(farthest)
		if !usable || !near || slices.Contains(c.witnesses, d) {
			continue
		}
		if !c.Env.HasWorked(d.ID) {
			return // No honest list has such a member.
		}
		c.witnesses = append(c.witnesses, d)
		c.ringThrough(d)
	}
}

// ServeCallBack tells the peer that we have rung what we want. Nothing comes back for that, so it is said twice.
func (in *Introducer) ServeCallBack(q *rpc.Inquiry, m *wire.CallBack) {
	c := in.calls[m.Ticket]
	if c == nil || q.Sender != c.Peer {
		return
	}
	for range 2 {
		c.asking.Tell(q.Asker(), &wire.Wish{Proof: m.Proof, Key: c.Key, Port: c.Port, Identity: c.Identity})
	}
	c.finish(nil)
}

func (c *call) finish(err error) {
	c.stop()
	c.done(err)
}

func (c *call) stop() {
	if c.search != nil {
		c.search.Stop()
	}
	c.asking.Close()
	c.Env.Stop(&c.next)
	c.Env.Stop(&c.limit)
	for _, ticket := range c.tickets {
		delete(c.calls, ticket)
	}
}
