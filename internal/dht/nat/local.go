package nat

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/wire"
)

// Local is what the machine's own addresses say about the IP versions that it has.
type Local struct {
	routed [2]bool // by IP version
}

// NewLocal sorts addresses by which of them are public.
func NewLocal(addresses []netip.AddrPort, public func(netip.AddrPort) bool) Local {
	var l Local
	for _, a := range addresses {
		switch v := wire.IPOf(a); {
		case !a.Addr().IsGlobalUnicast():
		case public(a):
			l.routed[v] = true
		case v == wire.IPv4:
			l.routed[v] = true // by a NAT
		}
	}
	return l
}

// Routed reports whether the machine has an address of version v to reach others from.
func (l *Local) Routed(v wire.IP) bool { return l.routed[v] }
