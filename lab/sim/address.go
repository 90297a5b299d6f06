package sim

import (
	"encoding/binary"
	"net/netip"

	"github.com/lanternway/lanternway/lab/plan"
)

// Peers live in the /24s from 11.0.0.0 to 99.255.255.0, all of which are
// public. The last byte of an address and its port spell the peer's number, so
// routing a packet needs no table.
const (
	firstSubnet = 11 << 16
	subnets     = 89 << 16
	// scatter shares no factor with subnets. It keeps peers with neighbouring
	// numbers out of each other's /16.
	scatter   = 1_000_003
	firstPort = 1024
	ports     = 60_000
	// asidePorts come after those, and nobody listens at them.
	asidePorts = 4096
)

func addressOf(peer plan.PeerID, subnet int32) netip.AddrPort {
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], uint32(firstSubnet+int64(subnet)*scatter%subnets)<<8|uint32(1+peer/ports))
	return netip.AddrPortFrom(netip.AddrFrom4(ip), uint16(firstPort+peer%ports))
}

// peerAt returns the only peer that could have an address. It may not exist.
func peerAt(addr netip.AddrPort) plan.PeerID {
	return (plan.PeerID(addr.Addr().As16()[15])-1)*ports + plan.PeerID(addr.Port()) - firstPort
}
