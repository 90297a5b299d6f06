// Package layout gives each peer of a plan a machine and its addresses. Every machine derives the same layout.
package layout

import (
	"fmt"
	"net/netip"

	"github.com/lanternway/lanternway/lab/plan"
)

// Peers use the UDP ports from FirstPort up to EndPort, below those that the system hands out by itself. A port's
// remainder by [plan.Classes] is its peer's class, so a firewall can tell a blocked pair from the ports alone.
const (
	FirstPort = 4 * plan.Classes
	EndPort   = 16 * plan.Classes
)

// A Layout says where peers are.
type Layout struct {
	hosts     []netip.Addr
	addresses [][]netip.AddrPort
	peers     map[netip.AddrPort]plan.PeerID
}

// New spreads the peers over the hosts, whose addresses they share. With no hosts there is one machine, on which each
// of the plan's subnets is a /24 of the loopback range.
func New(p *plan.Plan, hosts []netip.Addr) (*Layout, error) {
	l := &Layout{hosts: hosts, addresses: make([][]netip.AddrPort, len(p.Peers)), peers: map[netip.AddrPort]plan.PeerID{}}
	for id, peer := range p.Peers {
		if err := l.place(plan.PeerID(id), int(peer.Subnet)); err != nil {
			return nil, err
		}
	}
	subnet := len(p.Peers)
	for _, step := range p.Script {
		if step.Do == plan.Rebind {
			if err := l.place(step.Peer, subnet); err != nil {
				return nil, err
			}
			subnet++
		}
	}
	return l, nil
}

// Machine returns the index of the host that runs a peer. Peers are dealt out in turn, and one host is skipped
// whenever the deal would otherwise begin to repeat, so that no host gets more than its share of any class.
func (l *Layout) Machine(peer plan.PeerID) int {
	hosts := max(len(l.hosts), 1)
	// Classes is a power of two, so this is the least common multiple.
	period := hosts * plan.Classes / min(hosts&-hosts, plan.Classes)
	return (int(peer) + int(peer)/period) % hosts
}

// Addresses returns where a peer listens, which is how others see it at first, and then how they see it after each of
// its rebinds. No address is used twice.
func (l *Layout) Addresses(peer plan.PeerID) []netip.AddrPort { return l.addresses[peer] }

// PeerAt returns the peer that has, had or will have an address.
func (l *Layout) PeerAt(addr netip.AddrPort) (plan.PeerID, bool) {
	peer, ok := l.peers[addr]
	return peer, ok
}

// API returns where a peer's node serves HTTP, on its own machine.
func API(peer plan.PeerID) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1 + byte(peer>>16), byte(peer >> 8), byte(peer)}), 7401)
}

// Gateway returns where a peer's node serves HTTP to every machine, if it is a public gateway.
func (l *Layout) Gateway(peer plan.PeerID) netip.AddrPort {
	first := l.addresses[peer][0]
	// The node has its own port in TCP too, for its tracker.
	return netip.AddrPortFrom(first.Addr(), uint16(FirstPort-plan.Classes+plan.Class(peer)))
}

// place gives a peer the first free address that shows its class.
func (l *Layout) place(peer plan.PeerID, subnet int) error {
	for _, ip := range l.ipsFor(peer, subnet) {
		for port := FirstPort + plan.Class(peer); port < EndPort; port += plan.Classes {
			addr := netip.AddrPortFrom(ip, uint16(port))
			if _, taken := l.peers[addr]; !taken {
				l.peers[addr], l.addresses[peer] = peer, append(l.addresses[peer], addr)
				return nil
			}
		}
	}
	return fmt.Errorf("there is no address left for peer %d; spread the run over more machines, or simulate it", peer)
}

func (l *Layout) ipsFor(peer plan.PeerID, subnet int) (ips []netip.Addr) {
	if len(l.hosts) > 0 {
		return l.hosts[l.Machine(peer):][:1]
	}
	// The subnets begin after 127.0.0.0/24, which everything else uses.
	const subnets, hostsEach = 1 << 16, 8
	for host := byte(1); host <= hostsEach && subnet+1 < subnets; host++ {
		ips = append(ips, netip.AddrFrom4([4]byte{127, byte((subnet + 1) >> 8), byte(subnet + 1), host}))
	}
	return ips
}
