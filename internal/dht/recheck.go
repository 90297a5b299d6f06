package dht

import (
	"net/netip"
	"time"
)

// A PublicAddress is an IP address at which other peers see this one.
type PublicAddress struct {
	IP netip.Addr
	// Confirmed says that peers have shown it since the last call of RecheckAddresses.
	Confirmed bool
}

// PublicAddresses returns at most one for each IP version, IPv4 first.
func (p *Peer) PublicAddresses() (public []PublicAddress) {
	for _, seen := range p.seenAt {
		if ip := seen.Leading(); ip.IsValid() {
			public = append(public, PublicAddress{ip, false})
		}
	}
	for _, at := range p.nat.Addresses() {
		public = append(public, PublicAddress{at.Addr(), p.nat.Confirmed(at)})
	}
	return public
}

// RecheckAddresses asks peers at once whether they still see this one at its public addresses.
func (p *Peer) RecheckAddresses(now time.Time) {
	p.Wake(now)
	p.nat.Recheck()
}
