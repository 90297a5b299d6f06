package peer

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/reach"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// maxPolls is how many peers are asked at once for our address. Past a burst
	// of pollBurst, they are asked pollGap apart.
	maxPolls, pollBurst, pollGap = 16, 256, 4 * time.Second
	// farOff is the error in our clock that is worth a warning.
	farOff = 2 * time.Minute
)

// standing is how the peer looks from outside.
type standing struct {
	local reach.Local
	faces [2]face // by IP version
	// unannounced says that a record may have been signed with an old address.
	unannounced bool

	polls  int
	polled limit.Debt
	// ahead is how our clock compared with those of the last peers polled.
	ahead  []time.Duration
	warned time.Time

	// reachable says that a face is open, so the peer serves.
	reachable     bool
	acquaintances reach.Acquaintances
	// barriers are by IP version, and inherited are those that the last life ended with.
	barriers, inherited [2]reach.Barrier
	// porous is until when a barrier may still let in those whom an earlier life sent to.
	porous time.Time
}

// A face is how the peer looks in one IP version. A home often lets strangers
// through in one and not in the other.
type face struct {
	ip wire.IP
	// works says that a peer has answered in this version, and disputed that a reply
	// since the last tick showed another address.
	works, disputed bool
	// open says that strangers can get through.
	open     bool
	evidence reach.Evidence

	votes reach.Address
	// public outlasts a vote in turmoil. former is what it was before, and may still be
	// the truth if an outage has left the vote to Sybils.
	public, former netip.AddrPort
}

// SetLocal replaces Config.Local, for when the machine has moved or a router
// has been talked into forwarding a port. That address then counts as local.
func (p *Peer) SetLocal(now time.Time, local []netip.AddrPort) {
	p.Wake(now)
	p.standing.local = reach.NewLocal(local, p.rules.Allows)
	for f := range p.standing.inUse {
		if f.public.IsValid() && !p.canSend(f.public) {
			p.setOpen(f, false)
			f.evidence.Clear()
			*f = face{ip: f.ip, evidence: f.evidence}
			p.renewAddresses()
		} else {
			f.disputed = true
			p.probeAfresh(f, true)
		}
	}
	if !p.joining.joined {
		p.joining.interval = 0
		p.join()
	}
}

func (p *Peer) checkStanding() {
	s := &p.standing
	if s.unannounced {
		s.unannounced = false
		p.renewAddresses()
	}
	for f := range s.inUse {
		p.checkFace(f)
	}
}

func (p *Peer) checkFace(f *face) {
	// Only a poll shows a new address in a version that the table has no other use for.
	if f.disputed || p.now.Sub(p.heard) > offlineAfter/4 || p.standing.faces[f.ip.Other()].works {
		f.disputed = false
		p.poll(f)
	}
	// It may be the last honest peer to have served, and then no stranger will be sent its way.
	if s := &p.standing; !f.open && s.inherited[f.ip] == reach.None && p.now.Before(s.porous) && p.decimated() {
		f.evidence.Visit(p.now)
		p.setOpen(f, true)
	}
	if f.evidence.Due(p.now) {
		p.probe(f)
	}
}

// lookAround finds out whether the peer is still where it was.
func (p *Peer) lookAround() {
	for f := range p.standing.inUse {
		p.poll(f)
	}
}

// poll asks a peer of our choosing how it sees us, and more while that is in
// doubt. Other replies say so too, but liars can arrange to send most of those.
func (p *Peer) poll(f *face) {
	s := &p.standing
	voter, ok := p.anyone(f.ip)
	if !ok || s.polls == maxPolls || s.polled.Owed(p.now) > pollBurst*pollGap {
		return
	}
	s.polls++
	s.polled.Spend(p.now, pollGap)
	p.ping(voter, func(reply *wire.Packet) {
		s.polls--
		if _, ok := bodyOf[*wire.Found](reply); !ok || wire.IPOf(reply.To) != f.ip || p.liars.knows(voter.Key) {
			return
		}
		p.compareClocks(reply)
		f.votes.Vote(reply.To)
		if f.votes.Unsure() {
			p.poll(f)
			p.poll(f)
		}
		if seen := f.votes.Get(); seen.Addr().IsValid() && seen != f.public && !f.votes.Unsure() {
			p.moved(f, seen)
		}
	})
}

func (p *Peer) moved(f *face, to netip.AddrPort) {
	first := !f.public.IsValid()
	f.public, f.former = to, f.public
	p.inform("this node's public address is known", "address", to)
	p.renewAddresses()
	if !first {
		p.announce(f.ip)
	}
	p.probeAfresh(f, !first)
}

func (s *standing) face(of netip.AddrPort) *face { return &s.faces[wire.IPOf(of)] }

// inUse yields the faces that are worth any upkeep.
func (s *standing) inUse(yield func(*face) bool) {
	for i := range s.faces {
		if f := &s.faces[i]; (s.local.Routed(f.ip) || f.works) && !yield(f) {
			return
		}
	}
}

func (s *standing) addresses() (public []netip.AddrPort) {
	for f := range s.inUse {
		if f.public.IsValid() {
			public = append(public, f.public)
		}
	}
	return public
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
