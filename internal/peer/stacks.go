package peer

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// IPv4 and IPv6 peers make one network. To a peer with one version, those with
// only the other are like peers that it is blocked from, and it is not told of
// them. Peers with both are in every home, and repair carries records across.

func (p *Peer) setLocal(local []netip.AddrPort) {
	s := &p.standing
	s.local = local
	for v := range s.faces {
		f := &s.faces[v]
		f.ip, f.routed, f.guess = wire.IP(v), false, netip.AddrPort{}
	}
	for _, a := range local {
		switch f := s.face(a); {
		case !a.Addr().IsGlobalUnicast():
		case p.rules.Allows(a):
			f.routed, f.guess = true, cmp.Or(f.guess, a)
		case f.ip == wire.IPv4:
			f.routed = true // by a NAT
		}
	}
}

// canSend is false only if the machine plainly has just the other IP version.
func (p *Peer) canSend(to netip.AddrPort) bool {
	f := p.standing.face(to)
	return f.routed || !p.standing.faces[f.ip.Other()].routed || !p.rules.Allows(to) || to.Addr().IsLoopback()
}

// address returns where the peer may be found in f's version, if anywhere.
func (f *face) address() netip.AddrPort { return cmp.Or(f.public, f.guess) }

// isForeign reports whether the peer knows its address, and addr is another.
func (p *Peer) isForeign(addr netip.AddrPort) bool {
	public := p.standing.face(addr).public
	ours := func(a netip.AddrPort) bool { return p.door(a) == p.door(addr) }
	return public.IsValid() && public.Port() != 0 && !ours(public) && !slices.ContainsFunc(p.standing.local, ours)
}

// leadsFor returns up to want leads in an IP version that the asker has.
func (p *Peer) leadsFor(q inquiry, point keyspace.Point, radius keyspace.Distance, want int) []wire.Lead {
	leads, v := p.table.Leads(point, radius, min(want, keyspace.K)), wire.IPOf(q.from)
	if !q.BothIPs && slices.ContainsFunc(leads, func(l wire.Lead) bool { return wire.IPOf(l.Addr) != v }) {
		return p.table.LeadsIn(v, point, radius, len(leads))
	}
	return leads
}
