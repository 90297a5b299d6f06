package storage

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
)

// A copy's source stands for its owner's subnet, which may win only part of a page. A delegate says where the owner is,
// and may lie. So such a copy has the owner's subnet in the lower half of its source and the delegate's in the upper,
// and counts against both. An attacker is then held to its subnet whether its delegates are honest or its own.

// SourceOf returns the source of a record that its owner has sent from an address.
func SourceOf(rules network.Rules, from netip.AddrPort) uint32 {
	source := uint32(keyspace.Mix(uint64(network.SubnetOf(from.Addr()))))
	if rules.SubnetLimit == 0 {
		source += uint32(from.Port())
	}
	return source
}

func byWayOf(delegate uint32, owner uint16) uint32 { return delegate<<16 | uint32(owner) }

// sameSubnet reports whether two sources have a half in common.
func sameSubnet(a, b uint32) bool {
	upperIsIn := func(of, other uint32) bool {
		upper := uint16(of >> 16)
		shared := upper == uint16(other) || upper == uint16(other>>16)
		return upper != 0 && shared
	}
	return uint16(a) == uint16(b) || upperIsIn(a, b) || upperIsIn(b, a)
}
