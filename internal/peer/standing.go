package peer

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/reach"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// probes is how many peers are asked at once to have a stranger ping us.
	probes = 6
	// Probing is repeated at intervals that double between these.
	minProbe, maxProbe = 4 * time.Second, 10 * time.Minute
	// maxPolls is how many peers are asked at once for our address. Past a burst
	// of pollBurst, they are asked pollGap apart.
	maxPolls, pollBurst, pollGap = 16, 256, 4 * time.Second
	// farOff is the error in our clock that is worth a warning.
	farOff = 2 * time.Minute
)

// standing is how the peer looks from outside.
type standing struct {
	local []netip.AddrPort
	// votes and public are by IP version. public outlasts a vote in turmoil.
	votes  [2]reach.Address
	public [2]netip.AddrPort
	// disputed says that a reply since the last tick showed another address.
	disputed bool
	polls    int
	polled   limit.Debt
	// ahead is how our clock compared with those of the last peers polled.
	ahead  []time.Duration
	warned time.Time

	// reachable says that strangers can get through, so the peer serves.
	reachable     bool
	acquaintances reach.Acquaintances
	// visited is when a stranger last did.
	visited time.Time
	// shut counts the rounds of probes in a row that failed to.
	shut      int
	nextProbe time.Time
	backoff   time.Duration
}

// SetLocal replaces Config.Local, for when the machine has moved or a router
// has been talked into forwarding a port. That address then counts as local.
func (p *Peer) SetLocal(now time.Time, local []netip.AddrPort) {
	p.Wake(now)
	p.standing.local, p.standing.disputed = local, true
	p.probeAfresh()
}

func (p *Peer) checkStanding() {
	s := &p.standing
	if s.disputed || p.now.Sub(p.link.heard) > offlineAfter/4 {
		s.disputed = false
		p.poll()
	}
	if p.now.Sub(s.visited) > reach.Memory && !p.now.Before(s.nextProbe) {
		p.probe()
	}
}

// poll asks a peer of our choosing how it sees us, and more while that is in
// doubt. Other replies say so too, but liars can arrange to send most of those.
func (p *Peer) poll() {
	s := &p.standing
	voter, ok := p.anyone()
	if !ok || s.polls == maxPolls || s.polled.Owed(p.now) > pollBurst*pollGap {
		return
	}
	s.polls++
	s.polled.Spend(p.now, pollGap)
	p.ping(voter, func(reply *wire.Packet) {
		s.polls--
		if _, ok := bodyOf[*wire.Found](reply); !ok {
			return
		}
		p.compareClocks(reply)
		votes := s.address(reply.To)
		if votes.Vote(reply.To); votes.Unsure() {
			p.poll()
			p.poll()
		}
		if seen, public := votes.Get(), &s.public[family(reply.To)]; seen.Addr().IsValid() && seen != *public && !votes.Unsure() {
			p.moved(public, seen)
		}
	})
}

func (p *Peer) moved(public *netip.AddrPort, to netip.AddrPort) {
	first := !public.IsValid()
	*public = to
	p.inform("this node's public address is known", "address", to)
	p.renewAddresses()
	if !first {
		p.standing.visited = time.Time{}
		p.announce()
	}
	p.probeAfresh()
}

func (s *standing) address(of netip.AddrPort) *reach.Address { return &s.votes[family(of)] }

func family(addr netip.AddrPort) int {
	if addr.Addr().Is4() {
		return 0
	}
	return 1
}

func (s *standing) addresses() []netip.AddrPort {
	return slices.DeleteFunc(slices.Clone(s.public[:]), func(a netip.AddrPort) bool { return !a.IsValid() })
}

func (p *Peer) compareClocks(reply *wire.Packet) {
	s := &p.standing
	s.ahead = append(s.ahead[max(len(s.ahead)-14, 0):], p.now.Sub(reply.Clock))
	if ahead := s.clockAhead(); ahead.Abs() > farOff && p.now.Sub(s.warned) > time.Hour && (len(s.ahead) > 8 || !p.joining.joined) {
		s.warned = p.now
		p.warn("this machine's clock is off; set it, or start the node with --clock-offset", "offset", -ahead.Round(time.Second))
	}
}

func (s *standing) clockAhead() time.Duration {
	if len(s.ahead) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(s.ahead))[len(s.ahead)/2]
}

// door returns what a NAT may let in once we have sent to addr. Some let in every
// port of that host, but in a private network peers often share one.
func (p *Peer) door(addr netip.AddrPort) netip.AddrPort {
	if p.rules.Private {
		return addr
	}
	return netip.AddrPortFrom(addr.Addr(), 0)
}

// visitedFrom takes an authentic request. Nobody can fake getting through.
func (p *Peer) visitedFrom(addr netip.AddrPort) {
	if s := &p.standing; !s.acquaintances.Has(p.door(addr)) && p.rules.Allows(addr) {
		s.visited, s.shut, s.backoff = p.now, 0, 0
		p.setReachable(true)
	}
}

func (p *Peer) setReachable(reachable bool) {
	if p.standing.reachable == reachable {
		return
	}
	if p.standing.reachable = reachable; !reachable {
		p.warn("strangers can no longer reach this node, so it goes on as a client")
		p.fallBehind()
		return
	}
	p.inform("strangers can reach this node, so it serves")
	if p.joining.joined {
		p.announce()
		p.catchUp()
	}
}

func (p *Peer) probeAfresh() {
	p.standing.shut, p.standing.backoff, p.standing.nextProbe = 0, 0, p.now
	p.checkStanding()
}

// probe asks a few peers to have others ping us. Any that arrives from a stranger
// settles the matter in visitedFrom; this judges what it means if none does.
func (p *Peer) probe() {
	s := &p.standing
	if _, ok := p.anyone(); !ok {
		return
	}
	s.backoff = min(max(2*s.backoff, minProbe), maxProbe)
	s.nextProbe = p.now.Add(s.backoff)

	var introduced []netip.AddrPort
	strangers := func() int {
		return len(slices.DeleteFunc(slices.Clone(introduced), func(a netip.AddrPort) bool { return s.acquaintances.Has(p.door(a)) }))
	}
	answered, judgement := 0, new(timer)
	judgement.fire = func() { p.judgeProbes(answered, strangers()) }
	p.timers.set(judgement, p.now.Add(2*lookup.LongWait(p.link.patience())))
	for range probes {
		c, _ := p.anyone()
		p.upkeep(c, &wire.Probe{}, func(reply *wire.Packet) {
			found, ok := bodyOf[*wire.Found](reply)
			if !ok {
				return
			}
			if answered++; len(found.Leads) > 0 {
				introduced = append(introduced, found.Leads[0].Addr)
			}
			if judgement.running() && 2*(answered-strangers()) >= probes {
				p.timers.set(judgement, p.now) // The rest cannot change it.
			}
		})
	}
}

func (p *Peer) judgeProbes(answered, strangers int) {
	switch s := &p.standing; {
	case p.now.Sub(s.visited) < reach.Memory || answered == 0:
	case 2*strangers > answered:
		if s.shut++; s.shut > 1 {
			p.setReachable(false)
		}
	case s.shut == 0 && slices.ContainsFunc(s.addresses(), func(a netip.AddrPort) bool { return slices.Contains(s.local, a) }):
		// The network is too small to have a stranger in it, and no NAT is in sight.
		p.setReachable(true)
	}
}

func (p *Peer) serveProbe(q inquiry) {
	found, third := new(wire.Found), p.table.Random()
	if third != nil && third.Key != q.Sender && q.room >= wire.EmptyFoundSize+wire.LeadSize(wire.Lead{Contact: *third})+wire.PingSize {
		found.Leads = []wire.Lead{{Contact: *third}}
		p.upkeep(*third, &wire.Introduce{Contact: q.asker()}, ignore)
	}
	q.Serving = false // The allowance for a ping is spent.
	q.reply(found)
}

func (p *Peer) serveIntroduce(q inquiry, m *wire.Introduce) {
	if p.rules.Allows(m.Contact.Addr) && q.room >= wire.PingSize {
		// Its reply is of no use to us, and would cost a puzzle check.
		p.send(&wire.Packet{Header: wire.Header{ID: p.rand.Uint64()}, Purpose: wire.ForTable, To: m.Contact.Addr, Body: &wire.Find{}}, m.Contact.Key)
	}
	q.Serving = false
	q.reply(&wire.Found{})
}
