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

// canSend is false only if the machine plainly has just the other IP version.
func (p *Peer) canSend(to netip.AddrPort) bool {
	local, v := &p.standing.local, wire.IPOf(to)
	onlyOther := local.Routed(v.Other()) && !local.Routed(v)
	return !onlyOther || !p.rules.Allows(to) || to.Addr().IsLoopback()
}

// address returns where the peer may be found in version v, if anywhere.
func (s *standing) address(v wire.IP) netip.AddrPort {
	return cmp.Or(s.faces[v].public, s.local.Guess(v))
}

// isForeign reports whether the peer knows its address, and addr is another. It does
// not know while the vote is split, nor where Sybils may be enough to have won it.
func (p *Peer) isForeign(addr netip.AddrPort) bool {
	f := p.standing.face(addr)
	if !f.votes.Get().Addr().IsValid() || p.company.bereft(p.now) || p.decimated() {
		return false
	}
	ours := func(a netip.AddrPort) bool { return p.door(a) == p.door(addr) }
	return f.public.IsValid() && f.public.Port() != 0 && !ours(f.public) && !ours(f.former) && !slices.ContainsFunc(p.standing.local.Addresses, ours)
}

// leadsFor returns up to want leads in an IP version that the asker has.
func (p *Peer) leadsFor(q inquiry, point keyspace.Point, radius keyspace.Distance, want int) []wire.Lead {
	leads, v := p.table.Leads(point, radius, min(want, keyspace.K)), wire.IPOf(q.from)
	if !q.BothIPs && slices.ContainsFunc(leads, func(l wire.Lead) bool { return wire.IPOf(l.Addr) != v }) {
		return p.table.LeadsIn(v, point, radius, len(leads))
	}
	return leads
}
