package peer

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/reach"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// probes is how many peers are asked at once to have a stranger ping us.
	probes = 6
	// Probing is repeated at intervals that double between these.
	minProbe, maxProbe = 4 * time.Second, 10 * time.Minute
)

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
		f.knocked = p.now
	}
	if !p.standing.acquaintances.Has(p.door(addr)) && p.rules.Allows(addr) && !p.mayHaveForgotten(f) {
		f.visited, f.shut, f.backoff, f.assumed = p.now, 0, 0, false
		p.setOpen(f, true)
	}
}

// A barrier is what was last found to keep strangers out, or empty if that is not known.
// It is kept on disk.
type barrier string

// The kinds of barrier.
const none, nat, firewall barrier = "none", "nat", "firewall"

// mayHaveForgotten reports whether a visitor may be an acquaintance from before a
// restart. That is no matter if the port has been forwarded since.
func (p *Peer) mayHaveForgotten(f *face) bool {
	b := p.standing.barriers[f.ip]
	switch {
	case !p.now.Before(p.standing.porous) || b == none:
		return false
	case b == "":
		// A founder has nobody to knock for it, and nobody whom it can have sent to.
		known := slices.Concat(p.joining.bootstrap, p.joining.remembered, p.joining.nearby)
		return f.knocked.IsZero() && slices.ContainsFunc(known, func(c wire.Contact) bool { return c.Key != p.self.Key })
	}
	return b == firewall || !p.standing.direct(f)
}

// direct reports whether no NAT is in sight.
func (s *standing) direct(f *face) bool {
	return slices.ContainsFunc(s.local, func(a netip.AddrPort) bool {
		return a == f.public || a.Addr().IsUnspecified() && a.Port() == f.public.Port() && wire.IPOf(a) == f.ip
	})
}

func (p *Peer) noteBarrier(f *face, open bool) {
	b, kind := &p.standing.barriers[f.ip], nat
	if open {
		kind = none
	} else if p.standing.direct(f) {
		kind = firewall
	}
	if kind != *b && p.disk.failure == nil {
		*b = kind
		p.write(Entry{ShelfPeers, barrierKeys[f.ip], string(kind)})
	}
}

var barrierKeys = [...]string{wire.IPv4: "barrier4", wire.IPv6: "barrier6"}

func (p *Peer) setOpen(f *face, open bool) {
	if p.noteBarrier(f, open); f.open == open {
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

func (p *Peer) probeAfresh(f *face) {
	f.shut, f.backoff, f.nextProbe, f.knocked = 0, 0, p.now, time.Time{}
	f.changes++
	p.checkFace(f)
}

// probe asks a few peers to have others ping us. Any that arrives from a stranger
// settles the matter in visitedFrom; this judges what it means if none does.
func (p *Peer) probe(f *face) {
	if _, ok := p.anyone(f.ip); !ok {
		return
	}
	f.backoff = min(max(2*f.backoff, minProbe), maxProbe)
	f.nextProbe = p.now.Add(f.backoff)

	var introduced []netip.AddrPort
	strangers := func() int {
		return len(slices.DeleteFunc(slices.Clone(introduced), func(a netip.AddrPort) bool { return p.standing.acquaintances.Has(p.door(a)) }))
	}
	answered, changes, judgement := 0, f.changes, new(timer.Timer)
	judgement.Fire = func() {
		if f.changes == changes {
			p.judgeProbes(f, answered, strangers())
		}
	}
	p.timers.Set(judgement, p.now.Add(2*lookup.LongWait(p.link.Patience())))
	for range probes {
		c, _ := p.anyone(f.ip)
		p.upkeep(c, &wire.Probe{}, func(reply *wire.Packet) {
			found, ok := bodyOf[*wire.Found](reply)
			if !ok {
				return
			}
			if answered++; len(found.Leads) > 0 {
				introduced = append(introduced, found.Leads[0].Addr)
			}
			if judgement.Running() && 2*(answered-strangers()) >= probes {
				p.timers.Set(judgement, p.now) // The rest cannot change it.
			}
		})
	}
}

func (p *Peer) judgeProbes(f *face, answered, strangers int) {
	switch {
	case p.now.Sub(f.visited) < reach.Memory || answered == 0:
	case 2*strangers > answered:
		if f.shut = min(f.shut+1, 2); f.shut == 2 {
			p.setOpen(f, false)
		}
	case f.shut == 0 && (!f.open || f.assumed):
		// The network is too small to have a stranger in it, so it goes by the knocks. Some
		// NATs let those in from a host that they know, so there must be none in sight.
		f.assumed = p.standing.direct(f) && p.now.Sub(f.knocked) < 3*maxProbe
		p.setOpen(f, f.assumed)
	}
}
