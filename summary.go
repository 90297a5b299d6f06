package lanternway

import (
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
)

// A Summary has a few fields of a [Status].
type Summary struct {
	Role      Role
	Addresses []netip.AddrPort
	Published int
	Overload  Overload
}

// Summary is cheap enough to call for every request. Status counts all that the node
// lists and holds, which in a large network holds it up for a millisecond or more.
func (n *Node) Summary() Summary {
	var s dht.Summary
	n.driver.Inspect(func(p *dht.Peer, _ time.Time) { s = p.Summary() })
	return Summary{
		Role: Role(s.Role.String()), Addresses: s.Addresses, Published: s.Owned, Overload: Overload(s.Overload.String()),
	}
}
