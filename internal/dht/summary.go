package dht

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// A Summary has a few fields of a Status.
type Summary struct {
	Role      Role
	Addresses []netip.AddrPort
	Owned     int
	Overload  rpc.Overload
}

// Summary returns those fields. Unlike Status it is cheap.
func (p *Peer) Summary() Summary {
	return Summary{p.Role(), p.nat.Addresses(), p.publisher.Totals().Standing, p.ep.Overload()}
}
