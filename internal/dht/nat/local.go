package nat

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/wire"
)

// Local is what the machine's own addresses say about the IP versions that it has.
type Local struct {
	// Both are by IP version. public is the first address that needs no NAT, which the machine sends from.
	routed [2]bool
	public [2]netip.AddrPort
	all    []netip.AddrPort
}

// NewLocal sorts addresses by which of them are public.
func NewLocal(addresses []netip.AddrPort, public func(netip.AddrPort) bool) Local {
	l := Local{all: slices.Clone(addresses)}
	for _, a := range addresses {
		switch v := wire.IPOf(a); {
		case !a.Addr().IsGlobalUnicast():
		case public(a):
			l.routed[v], l.public[v] = true, cmp.Or(l.public[v], a)
		case v == wire.IPv4:
			l.routed[v] = true // by a NAT
		}
	}
	return l
}

// Routed reports whether the machine has an address of version v to reach others from.
func (l *Local) Routed(v wire.IP) bool { return l.routed[v] }

// Has reports whether ip is one of the machine's own.
func (l *Local) Has(ip netip.Addr) bool {
	return slices.ContainsFunc(l.all, func(own netip.AddrPort) bool { return own.Addr() == ip })
}

// hasLeft reports whether the machine had ip before, and has lost it or no longer sends from it.
func (l *Local) hasLeft(ip netip.Addr, before *Local) bool {
	v := wire.IPOf(netip.AddrPortFrom(ip, 0))
	if before.public[v].Addr() == ip {
		return l.public[v].Addr() != ip
	}
	return before.Has(ip) && !l.Has(ip)
}
