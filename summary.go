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
	Overload  Overload
	Uptime    time.Duration

	Published, Unsaved, Queued int
	UploadCap                  int
}

// Summary is cheap enough to call for every request. Status counts all that the node
// lists and holds, which in a large network holds it up for milliseconds.
func (n *Node) Summary() Summary {
	var s dht.Summary
	n.driver.Inspect(func(p *dht.Peer, _ time.Time) { s = p.Summary() })
	return Summary{
		Role: Role(s.Role.String()), Addresses: s.Addresses, Overload: Overload(s.Overload.String()),
		Uptime: time.Since(n.started), Published: s.Owned, Unsaved: s.Unsaved, Queued: s.Queued,
		UploadCap: n.uploadCap.get(),
	}
}
