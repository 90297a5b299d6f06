package nat

import (
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// shareHousemates gives an IPv4 address to a peer that nobody can tell one, since all members are behind its own router
// and that has no hairpin. It takes the IP that they have announced, without a port. The first vote ends that.
//
// Anyone can sit on a LAN, so one of them must be a bootstrap peer. A peer in a VPN reaches them from outside, and so
// has votes.
func (m *Monitor) shareHousemates(f *family) {
	if f.ip != wire.IPv4 || f.open || f.votes.Leading().IsValid() {
		return
	}
	var line netip.Addr
	vouched := false
	for e := range m.members.Zone.In(keyspace.All) {
		addr := e.Addrs()[f.ip]
		if !m.ep.Detoured(addr) || (line.IsValid() && line != addr.Addr()) {
			return
		}
		line, vouched = addr.Addr(), vouched || slices.Contains(m.book.Given(), e.Position)
	}
	if vouched && f.public.Addr() != line && m.goesOutByLAN(line) {
		m.adopt(f, netip.AddrPortFrom(line, 0))
	}
}

// goesOutByLAN reports whether the way to a public IP begins at the machine's interface to the LAN.
func (m *Monitor) goesOutByLAN(public netip.Addr) bool {
	return m.SharesLink == nil || slices.ContainsFunc(m.local.all, func(own netip.AddrPort) bool {
		near := func(peer netip.AddrPort) bool {
			lan, _ := own.Addr().Prefix(24)
			return lan.Contains(peer.Addr())
		}
		return slices.ContainsFunc(m.book.NearbyAddrs(), near) && m.SharesLink(own.Addr(), public)
	})
}
