package nat

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/wire"
)

// Local is what the machine's own addresses say about the IP versions that it has.
type Local struct {
	// Both are by IP version. public is one address that needs no NAT, if there is any.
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

// Has reports whether addr is one of the machine's own.
func (l *Local) Has(addr netip.AddrPort) bool { return slices.Contains(l.all, addr) }
