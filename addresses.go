package lanternway

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht"
)

// A PublicAddress is an IP at which other peers see a node. It is Confirmed
// if they have shown it since the last call of [Node.RecheckAddresses].
type PublicAddress = dht.PublicAddress

// PublicAddresses returns at most one for each IP version, IPv4 first.
func (n *Node) PublicAddresses() (public []PublicAddress) {
	n.driver.Inspect(func(p *dht.Peer, _ time.Time) { public = p.PublicAddresses() })
	return public
}

// RecheckAddresses has n ask its peers at once where they see it, as is worth doing when a VPN has come or gone.
// It does not wait for their answers.
func (n *Node) RecheckAddresses() { n.driver.RecheckAddresses() }

// Interface returns that of n's [Config].
func (n *Node) Interface() string { return n.device }
