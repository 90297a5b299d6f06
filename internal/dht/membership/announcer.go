package membership

import (
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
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

	// addrs are where the peer serves, if anywhere.
	addrs [2]netip.AddrPort
	chain Chain
	timer timer.Timer
	// spent is the date of an announcement that the peer has forgotten signing, if it has been shown one.
	spent  unix
	review review
	// checking are the announcements whose new addresses are being tried.
	checking []head
}

// NewAnnouncer returns an Announcer for a peer that does not serve yet.
func NewAnnouncer(e *env.Env, ep *rpc.Endpoint, gossip *Gossip) *Announcer {
	a := &Announcer{env: e, ep: ep, members: gossip.members, gossip: gossip}
	a.timer.Fire, a.review.timer.Fire = func() { a.announce(!a.Listed()) }, a.reviewListing
	// Gossip only pulls, so those whom we did not know would otherwise not hear of us, nor of those whom we list.
	gossip.Discovered = func(c wire.Contact) {
		a.tell(c)
		a.Doubt()
	}
	return a
}

// Serve has the peer listed at addrs, which are by IP version. With none it is left to lapse.
func (a *Announcer) Serve(addrs [2]netip.AddrPort) {
	if addrs == a.addrs {
		return
	}
	if a.addrs = addrs; !a.serves() {
		a.env.Stop(&a.timer)
		a.env.Stop(&a.review.timer)
		return
	}
	a.announce(true)
}

// Listed reports whether the peer's own list has it as it now is. One that moves for the third time in an epoch has to wait for the next.
func (a *Announcer) Listed() bool {
	self, live := a.members.Get(a.env.Self.Position)
	return live && self.Addrs() == a.addrs && self.Announcement().Stamp == a.env.Stamp && self.date > a.spent && !a.members.premature(self.date)
}

func (a *Announcer) serves() bool { return a.addrs != [2]netip.AddrPort{} }

// Assume takes a chain that the network has seen already.
func (a *Announcer) Assume(chain Chain) {
	a.addrs, a.chain = chain.signed.Addrs, chain
	current, _ := chain.At(a.env.Now())
	a.schedule(current.Epoch + renewalEpochs)
	a.review.gap = lastReview
	a.env.Reset(&a.review.timer, a.env.Jitter(lastReview))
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
	// A member that restarts elsewhere announces its old address first, and that must not keep the new one from being tried.
	h := head{announced.Position, dateOf(announced.Position, announced.Epoch)}
	if !c.Addr.IsValid() || len(a.checking) == maxChecks || slices.Contains(a.checking, h) {
		return
	}
	a.checking = append(a.checking, h)
	a.ep.Call(a.ep.TableJob(), c, &wire.Ping{}, rpc.ReplyWait, func(reply *wire.Packet) {
		a.checking = slices.DeleteFunc(a.checking, func(other head) bool { return other == h })
		held, known := a.members.held(c.Position)
		if _, ok := rpc.BodyOf[*wire.Pong](reply); ok && a.members.wants(announced, held, known) {
			a.members.put(announced)
		}
	})
}

// announce gives out the announcement that is due. Neighbours are told of a new one at once, as
// they will be asked for the peer's share of the records long before gossip reaches them.
func (a *Announcer) announce(toNeighbours bool) {
	current, ok := a.current()
	if !ok {
		a.schedule(EpochAt(a.env.Self.Position, a.env.Now()) + 1)
		return
	}
	current.Stamp = a.env.Stamp
	_, _ = a.members.Admit(current) // It is our own.
	a.schedule(current.Epoch + renewalEpochs)

	m, recipients := a.members, []wire.Contact(nil)
	if toNeighbours {
		recipients = a.gossip.book.sample(a.gossip.book.given, told)
		for e := range m.Live(&m.Zone.Roster, a.env.Self.Position) {
			if recipients = a.including(recipients, e); len(recipients) >= HomeSize+told {
				break
			}
		}
	}
	for _, l := range []*List{&m.Zone, &m.Column} {
		for range told {
			if e, ok := m.Draw(&l.Roster); ok {
				recipients = a.including(recipients, e)
			}
		}
	}
	for _, c := range recipients {
		a.ep.Call(a.ep.TableJob(), c, &wire.Announce{Announcement: current}, rpc.ReplyWait, func(*wire.Packet) {})
	}
	// If our own list will not have it, nobody's will.
	if toNeighbours && a.Listed() {
		a.Doubt()
	}
}

// including returns contacts with that of e, if it is another peer and can be reached.
func (a *Announcer) including(contacts []wire.Contact, e Entry) []wire.Contact {
	if c, ok := a.members.Contact(e); ok && c.Key != a.env.Self.Key && !slices.Contains(contacts, c) {
		return append(contacts, c)
	}
	return contacts
}

// tell gives our announcement to one peer.
func (a *Announcer) tell(c wire.Contact) {
	if self, _ := a.members.Get(a.env.Self.Position); a.Listed() {
		announce := &wire.Announce{Announcement: self.Announcement()}
		a.ep.Call(a.ep.TableJob(), c, announce, rpc.ReplyWait, func(*wire.Packet) {})
	}
}

// current returns the announcement to give out now, and signs a new one if it must. It reports false if
// every date that others would accept has been used.
func (a *Announcer) current() (wire.Announcement, bool) {
	now, self := a.env.Now(), a.env.Self
	held, known := a.members.held(self.Position)
	// Others may have forgotten a chain that has lapsed, and could make nothing of a renewal. Nor does a renewal bring them a new stamp.
	if a.Listed() {
		// After a restart, the list may have our last announcement. Its chain goes on, so a restart costs the zone nothing.
		if signed := held.Announcement(); signed.Signature != a.chain.signed.Signature {
			a.chain = NewChain(a.env.Network, a.env.Keys, self, a.addrs, signed.Epoch-uint32(signed.Renewals)*renewalEpochs)
		}
		if current, ok := a.chain.At(now); ok {
			return current, true
		}
	}
	// Nobody has taken up a date that came from a fast clock.
	if a.members.premature(a.spent) {
		a.spent = 0
	}
	used := a.spent
	if known && !a.members.premature(held.date) {
		used = max(used, held.date)
	}
	// The next epoch is later than any that we can have used, unless we have moved in this one.
	epoch := EpochAt(self.Position, now) + 1
	for dateOf(self.Position, epoch) <= used {
		epoch++
	}
	if a.members.premature(dateOf(self.Position, epoch)) {
		return wire.Announcement{}, false
	}
	a.chain = NewChain(a.env.Network, a.env.Keys, self, a.addrs, epoch)
	return a.chain.signed, true
}

// schedule has the peer announce again when the given epoch begins.
func (a *Announcer) schedule(epoch uint32) {
	a.env.Reset(&a.timer, dateOf(a.env.Self.Position, epoch).time().Sub(a.env.Now()))
}
