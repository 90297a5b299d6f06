package reach

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/wire"
)

// Local is what the machine's own addresses say about where it stands.
type Local struct {
	// Addresses have the port that the peer listens on. The unspecified address stands for any.
	Addresses []netip.AddrPort

	routed  [2]bool // by IP version
	guesses [2]netip.AddrPort
}

// NewLocal sorts addresses by which of them are public.
func NewLocal(addresses []netip.AddrPort, public func(netip.AddrPort) bool) Local {
	l := Local{Addresses: addresses}
	for _, a := range addresses {
		switch v := wire.IPOf(a); {
		case !a.Addr().IsGlobalUnicast():
		case public(a):
			l.routed[v], l.guesses[v] = true, cmp.Or(l.guesses[v], a)
		case v == wire.IPv4:
			l.routed[v] = true // by a NAT
		}
	}
	return l
}

// Routed reports whether the machine has an address of version v to reach others from.
func (l *Local) Routed(v wire.IP) bool { return l.routed[v] }

// Guess returns an address of version v that others may see, if there is one.
func (l *Local) Guess(v wire.IP) netip.AddrPort { return l.guesses[v] }

// Direct reports whether no NAT is in sight, for a peer that is seen at public in version v.
func (l *Local) Direct(v wire.IP, public netip.AddrPort) bool {
	return slices.ContainsFunc(l.Addresses, func(a netip.AddrPort) bool {
		anywhere := a.Addr().IsUnspecified() && wire.IPOf(a) == v
		return a == public || anywhere && a.Port() == public.Port()
	})
}
