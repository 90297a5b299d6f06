// Package network holds the rules that the members of one community share.
package network

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
)

// Skew is how far apart two clocks may be for their peers to work together.
const Skew = 10 * time.Minute

// An ID names a network. Every packet and signature is bound to it.
type ID [32]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Rules are what a network file says, less the bootstrap peers.
type Rules struct {
	// Name is for people.
	Name string
	// Puzzle prices identities. Its salt makes the network unique.
	Puzzle identity.Puzzle
	// Raises have made the puzzle harder for members since the network was founded.
	Raises []Raise
	// MaxLifetime is the longest that a record may live. It bounds how long a
	// version must be remembered in order to refuse older ones.
	MaxLifetime time.Duration
	// SubnetLimit is how many peers of one subnet may count among those asked about a key.
	// Zero means any number, for networks whose peers share machines.
	SubnetLimit int
	// Private allows peers at private and loopback addresses.
	Private bool
}

// ID hashes the rules that peers must agree on. The others can be changed
// without founding a new network.
func (r Rules) ID() ID {
	b := append([]byte("lanternway 1 network"), r.Puzzle.Salt[:]...)
	b = binary.BigEndian.AppendUint32(b, r.Puzzle.MemoryKiB)
	b = append(b, r.Puzzle.Difficulty)
	b = binary.BigEndian.AppendUint64(b, uint64(r.MaxLifetime.Milliseconds()))
	return sha256.Sum256(append(b, r.Name...))
}

// shared is the block for carriers' NATs, which some VPNs use too.
var shared = netip.MustParsePrefix("100.64.0.0/10")

// inward are the blocks that are private in all but name, or that lead through a
// translator to whatever IPv4 address is written into them.
var inward = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	shared,
	netip.MustParsePrefix("192.0.0.0/24"), // the home's own end of DS-Lite and 464XLAT
	netip.MustParsePrefix("240.0.0.0/4"),  // reserved, and used inside some clouds
	netip.MustParsePrefix("2001::/32"),    // Teredo
	netip.MustParsePrefix("::/8"),         // NAT64, among others
	netip.MustParsePrefix("2002::/16"),    // 6to4
	netip.MustParsePrefix("fec0::/10"),    // site-local
}

// Allows reports whether a peer may be sought at addr on a stranger's word.
// Otherwise a liar could aim our packets at our own home network.
func (r Rules) Allows(addr netip.AddrPort) bool {
	ip := addr.Addr()
	if addr.Port() == 0 {
		return false
	}
	if r.Private {
		return ip.IsGlobalUnicast() || ip.IsLoopback()
	}
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !slices.ContainsFunc(inward, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// A Subnet is a block of addresses that one party is likely to own whole: a
// /24 of IPv4 or a /48 of IPv6.
type Subnet uint64

// SubnetOf returns the subnet that ip belongs to.
func SubnetOf(ip netip.Addr) Subnet {
	b := ip.As16()
	if ip.Is4() {
		return Subnet(binary.BigEndian.Uint32(b[12:]) >> 8)
	}
	return Subnet(binary.BigEndian.Uint64(b[:])>>16 | 1<<48)
}

// A SubnetCount applies Rules.SubnetLimit to a group of peers. The zero value is empty.
type SubnetCount struct {
	// The first n are in few, which is enough for most groups and needs no allocation. The rest are in more.
	few  [32]Subnet
	n    int
	more []Subnet
	// hashes has a bit for the hash of each. Most subnets come once, and need no search.
	hashes [8]uint64
}

// Admit reports whether a peer at addr is within limit, and if so counts it. The limit makes an attacker pay for
// public addresses. It does not hold on a LAN or VPN, whose members share a subnet through no choice of theirs.
func (c *SubnetCount) Admit(addr netip.AddrPort, limit int) bool {
	if limit == 0 || addr.Addr().IsPrivate() || shared.Contains(addr.Addr()) {
		return true
	}
	subnet, n := SubnetOf(addr.Addr()), 0
	hash := uint64(subnet) * 0x9e3779b97f4a7c15 >> 55
	word, bit := &c.hashes[hash/64], uint64(1)<<(hash%64)
	if *word&bit != 0 {
		n = c.count(subnet)
	}
	*word |= bit
	switch {
	case n >= limit:
		return false
	case c.n < len(c.few):
		c.few[c.n], c.n = subnet, c.n+1
	default:
		c.more = append(c.more, subnet)
	}
	return true
}

func (c *SubnetCount) count(subnet Subnet) (n int) {
	for _, subnets := range [...][]Subnet{c.few[:c.n], c.more} {
		for _, s := range subnets {
			if s == subnet {
				n++
			}
		}
	}
	return n
}
