package nat

import (
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// maxCounted bounds the work of AtHome, which is done for each packet from the home.
const maxCounted = 10 * membership.HomeSize

// In IPv6 a link has a /64. A home is usually given a /56, all of which is inside its router's firewall.
const linkBits, siteBits = 64, 56

// AtHome reports whether addr is behind the peer's own line: its public IPv4 address, or in one of its /64s.
// A community that mostly lives there needs no line, nor do enough members to save a record, so for those nothing is.
func (m *Monitor) AtHome(addr netip.AddrPort) bool { return m.isInside(addr, linkBits) }

// skipsFirewall reports whether what comes from addr may arrive although the members outside are shut out.
func (m *Monitor) skipsFirewall(addr netip.AddrPort) bool {
	return !m.env.Rules.Private && m.isInside(addr, siteBits)
}

func (m *Monitor) isInside(addr netip.AddrPort, bits int) bool {
	shares := func(addr netip.AddrPort) bool { return m.sharesLine(addr, bits) }
	if !shares(addr) {
		return false
	}
	here, elsewhere := 0, 0
	for _, roster := range []*membership.Roster{&m.members.Zone.Roster, &m.members.Lapsed} {
		for e := range roster.In(keyspace.All) {
			if addrs := e.Addrs(); slices.ContainsFunc(addrs[:], shares) {
				here++
			} else if elsewhere++; elsewhere > maxCounted {
				return here < record.Quorum
			}
		}
	}
	return here < record.Quorum && elsewhere >= here && elsewhere > 0
}

func (m *Monitor) sharesLine(addr netip.AddrPort, bits int) bool {
	if m.ep.Detoured(addr) {
		return true
	}
	line, err := addr.Addr().Prefix(min(addr.Addr().BitLen(), bits))
	ours := func(own netip.AddrPort) bool { return line.Contains(own.Addr()) }
	return err == nil && (ours(m.families[wire.IPOf(addr)].public) || slices.ContainsFunc(m.local.all, ours))
}

// restsOnHousemates reports whether the peer is open only because housemates get in, in an IP version that no member
// outside has. That was enough while the community lived at home, and no probe can now overturn it.
func (m *Monitor) restsOnHousemates(f *family) bool {
	if !f.open || f.proven || m.families[f.ip.Other()].open {
		return false
	}
	housemates, outsiders := false, false
	for e := range m.members.Zone.In(keyspace.All) {
		switch addr := e.Addrs()[f.ip]; {
		case e.Position == m.env.Self.Position:
		case !addr.IsValid():
			outsiders = true
		case !m.skipsFirewall(addr):
			return false
		default:
			housemates = true
		}
	}
	return housemates && outsiders
}
