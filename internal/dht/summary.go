package dht

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// A Summary has a few fields of a Status.
type Summary struct {
	Role      Role
	Addresses []netip.AddrPort
	Open      [2]netip.AddrPort
	Overload  rpc.Overload

	Owned, Unsaved, Queued int
}

// Summary returns those fields. Unlike Status it is cheap.
func (p *Peer) Summary() Summary {
	totals := p.publisher.Totals()
	return Summary{
		Role: p.shownRole(), Addresses: p.nat.Addresses(), Open: p.nat.Open(), Overload: p.ep.Overload(),
		Owned: totals.Standing, Unsaved: totals.Unsaved, Queued: totals.Queued,
	}
}
