package peer

import (
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/link"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/reach"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// probes is how many peers are asked at once to have a stranger ping us.
const probes = 6

// door returns what a NAT may let in once we have sent to addr. Some let in every
// port of that host, but in a private network peers often share one.
func (p *Peer) door(addr netip.AddrPort) netip.AddrPort {
	if p.rules.Private {
		return addr
	}
	return netip.AddrPortFrom(addr.Addr(), 0)
}

// visitedFrom takes an authentic request. Nobody can fake getting through.
func (p *Peer) visitedFrom(addr netip.AddrPort, request wire.Body) {
	f := p.standing.face(addr)
	if _, knock := request.(*wire.Knock); knock {
		f.evidence.Knock(p.now)
	}
	if !p.standing.acquaintances.Has(p.door(addr)) && p.rules.Allows(addr) && !p.mayHaveForgotten(f) {
		f.evidence.Visit(p.now)
		p.setOpen(f, true)
	}
}

// mayHaveForgotten reports whether a visitor may be an acquaintance from before a
// restart. That is no matter if the port has been forwarded since.
func (p *Peer) mayHaveForgotten(f *face) bool {
	b := p.standing.barriers[f.ip]
	switch {
	case !p.now.Before(p.standing.porous) || b == reach.None || p.standing.inherited[f.ip] == reach.None:
		return false
	case b == reach.Unknown:
		// A founder has nobody to knock for it, and nobody whom it can have sent to.
		known := slices.Concat(p.joining.bootstrap, p.joining.remembered, p.joining.nearby)
		return !f.evidence.Knocked() && slices.ContainsFunc(known, func(c wire.Contact) bool { return c.Key != p.self.Key })
	}
	return b == reach.Firewall || !p.standing.direct(f)
}

func (s *standing) direct(f *face) bool { return s.local.Direct(f.ip, f.public) }

func (p *Peer) noteBarrier(f *face, open bool) {
	b, kind := &p.standing.barriers[f.ip], reach.BarrierOf(open, p.standing.direct(f))
	if kind != *b && p.disk.failure == nil {
		*b = kind
		p.write(Entry{ShelfPeers, barrierKeys[f.ip], string(kind)})
	}
}

var barrierKeys = [...]string{wire.IPv4: "barrier4", wire.IPv6: "barrier6"}

func (p *Peer) setOpen(f *face, open bool) {
	p.noteBarrier(f, open)
	if f.open == open {
		return
	}
	s, was := &p.standing, p.standing.reachable
	f.open, s.reachable = open, open || s.faces[f.ip.Other()].open
	switch {
	case was && !s.reachable:
		p.warn("strangers can no longer reach this node, so it goes on as a client")
		p.fallBehind()
	case !was:
		p.inform("strangers can reach this node, so it serves")
	}
	if open && p.joining.joined {
		p.announce(f.ip)
		p.catchUp()
	}
}

func (p *Peer) probeAfresh(f *face, moved bool) {
	f.evidence.Restart(p.now, moved)
	p.checkFace(f)
}

// probe asks a few peers to have others ping us. Any that arrives from a stranger
// settles the matter in visitedFrom; this judges what it means if none does.
func (p *Peer) probe(f *face) {
	if _, ok := p.anyone(f.ip); !ok {
		return
	}
	round := f.evidence.Begin(p.now)
	var introduced []netip.AddrPort
	strangers := func() int {
		return len(slices.DeleteFunc(slices.Clone(introduced), func(a netip.AddrPort) bool { return p.standing.acquaintances.Has(p.door(a)) }))
	}
	judgement := &timer.Timer{Fire: func() {
		round.Strangers = strangers()
		round.Veteran = (f.open || p.standing.inherited[f.ip] == reach.None) && p.table.Neighbourhood() == 0
		if open, tells := f.evidence.Judge(p.now, round, f.open, p.standing.direct(f)); tells {
			p.setOpen(f, open)
		}
	}}
	p.timers.Set(judgement, p.now.Add(2*lookup.LongWait(link.Patience)))
	for range probes {
		c, _ := p.anyone(f.ip)
		p.upkeep(c, &wire.Probe{}, func(reply *wire.Packet) {
			found, ok := bodyOf[*wire.Found](reply)
			if !ok || p.liars.knows(c.Key) {
				return
			}
			round.Answered++
			if len(found.Leads) > 0 {
				introduced = append(introduced, found.Leads[0].Addr)
			}
			if judgement.Running() && 2*(round.Answered-strangers()) >= probes {
				p.timers.Set(judgement, p.now) // The rest cannot change it.
			}
		})
	}
}
