package membership

import (
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// told is how many members of each list are given a new announcement or renewal. Gossip
	// does the rest, unless all of them are Sybils, gone or blocked: about once in 10,000.
	told = 10
	// maxChecks bounds the announced addresses that are being tried. An announcement that finds no room comes by gossip.
	maxChecks = 512
)

// An Announcer keeps a peer listed for as long as it serves.
type Announcer struct {
	env     *env.Env
	ep      *rpc.Endpoint
	members *Members
	gossip  *Gossip
	job     rpc.Job

	// addrs are where the peer serves, if anywhere.
	addrs [2]netip.AddrPort
	chain Chain
	timer timer.Timer
	// checking are the members whose new addresses are being tried.
	checking []keyspace.Point
}

// NewAnnouncer returns an Announcer for a peer that does not serve yet.
func NewAnnouncer(e *env.Env, ep *rpc.Endpoint, gossip *Gossip) *Announcer {
	a := &Announcer{env: e, ep: ep, members: gossip.members, gossip: gossip, job: rpc.Job{Purpose: wire.ForTable}}
	a.timer.Fire = func() { a.announce(false) }
	gossip.Discovered = a.introduce
	return a
}

// Serve has the peer listed at addrs, which are by IP version. With none it is left to lapse.
func (a *Announcer) Serve(addrs [2]netip.AddrPort) {
	if addrs == a.addrs {
		return
	}
	if a.addrs = addrs; addrs == [2]netip.AddrPort{} {
		a.env.Stop(&a.timer)
		return
	}
	a.announce(true)
}

// Assume takes a chain that the network has seen already.
func (a *Announcer) Assume(chain Chain) {
	a.addrs, a.chain = chain.signed.Addrs, chain
	current, _ := chain.At(a.env.Now())
	a.schedule(current)
}

// ServeAnnounce takes a member's own announcement. One with a new address is listed only once the member has
// answered there. Otherwise one datagram could have a whole zone send to an address that never asked for it.
func (a *Announcer) ServeAnnounce(q *rpc.Inquiry, m *wire.Announce) {
	announced := m.Announcement
	if announced.Key != q.Sender {
		q.Refuse(wire.BadRecord)
		return
	}
	news, err := a.members.vet(announced)
	if err != nil {
		q.Refuse(wire.BadWork)
		return
	}
	q.Reply(&wire.Pong{})
	held, known := a.members.held(announced.Position)
	switch {
	case !news:
	case known && held.Addrs() == announced.Addrs:
		a.members.put(announced)
	case q.Room >= wire.PingSize:
		a.check(announced)
	}
}

// check lists a member if it answers at the address that we would use for it.
func (a *Announcer) check(announced wire.Announcement) {
	c := wire.Contact{ID: announced.ID, Addr: a.ep.Families.Pick(announced.Addrs)}
	if !c.Addr.IsValid() || len(a.checking) == maxChecks || slices.Contains(a.checking, c.Position) {
		return
	}
	a.checking = append(a.checking, c.Position)
	a.ep.Call(&a.job, c, &wire.Ping{}, rpc.ReplyWait, func(reply *wire.Packet) {
		a.checking = slices.DeleteFunc(a.checking, func(p keyspace.Point) bool { return p == c.Position })
		held, known := a.members.held(c.Position)
		if _, ok := rpc.BodyOf[*wire.Pong](reply); ok && a.members.wants(announced, held, known) {
			a.members.put(announced)
		}
	})
}

// announce gives out the announcement that is due. Neighbours are told of a new one at once, as
// they will be asked for the peer's share of the records long before gossip reaches them.
func (a *Announcer) announce(toNeighbours bool) {
	current := a.current()
	current.Stamp = a.env.Stamp
	_, _ = a.members.Admit(current) // It is our own.
	a.schedule(current)

	m, recipients := a.members, []wire.Contact(nil)
	tell := func(e Entry) {
		if c, ok := m.Contact(e); ok && c.Key != a.env.Self.Key && !slices.Contains(recipients, c) {
			recipients = append(recipients, c)
		}
	}
	if toNeighbours {
		recipients = a.gossip.book.sample(a.gossip.book.given, told)
		for e := range m.Live(&m.Zone.Roster, a.env.Self.Position) {
			if tell(e); len(recipients) >= HomeSize+told {
				break
			}
		}
	}
	for _, l := range []*List{&m.Zone, &m.Column} {
		for range told {
			if e, ok := m.Draw(&l.Roster); ok {
				tell(e)
			}
		}
	}
	for _, c := range recipients {
		a.ep.Call(&a.job, c, &wire.Announce{Announcement: current}, rpc.ReplyWait, func(*wire.Packet) {})
	}
}

// introduce gives our announcement to a peer that knows members whom we did not. Gossip only pulls, so
// they would otherwise not hear of us, nor of those whom we list, until our next renewal.
func (a *Announcer) introduce(c wire.Contact) {
	if self, listed := a.members.Get(a.env.Self.Position); listed {
		current := self.Announcement()
		current.Stamp = a.env.Stamp
		a.ep.Call(&a.job, c, &wire.Announce{Announcement: current}, rpc.ReplyWait, func(*wire.Packet) {})
	}
}

// current returns the announcement to give out now, and signs a new one if it must.
func (a *Announcer) current() wire.Announcement {
	now, self := a.env.Now(), a.env.Self
	// After a restart, the list may have our last announcement. Its chain goes on, so a restart costs the zone nothing.
	listed, wasListed := a.members.held(self.Position)
	if wasListed && a.chain.signed.Addrs != a.addrs && listed.Addrs() == a.addrs {
		signed := listed.Announcement()
		a.chain = NewChain(a.env.Network, a.env.Keys, self, a.addrs, signed.Epoch-uint32(signed.Renewals)*renewalEpochs)
	}
	// Others may have forgotten a chain that has lapsed, and could make nothing of a renewal.
	if current, ok := a.chain.At(now); ok && current.Addrs == a.addrs && wasListed && listed.Live(now) {
		return current
	}
	// The next epoch is later than any that we can have used, unless we have moved twice in this one.
	epoch := EpochAt(self.Position, now) + 1
	if wasListed && listed.date >= dateOf(self.Position, epoch) {
		epoch++
	}
	a.chain = NewChain(a.env.Network, a.env.Keys, self, a.addrs, epoch)
	return a.chain.signed
}

func (a *Announcer) schedule(current wire.Announcement) {
	a.env.Reset(&a.timer, dateOf(current.Position, current.Epoch+renewalEpochs).time().Sub(a.env.Now()))
}
