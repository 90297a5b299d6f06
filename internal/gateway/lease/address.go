package lease

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strconv"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway/internal/dht/ledger"
)

// Downloading marks the record of a member that does not have the whole content yet.
var Downloading = multiaddr.Cast(ledger.Downloading)

// SplitIP returns the IP address that a starts with, which is not valid if
// there is none, and the rest of a.
func SplitIP(a multiaddr.Multiaddr) (ip netip.Addr, rest multiaddr.Multiaddr) {
	if len(a) == 0 || a[0].Code() != multiaddr.P_IP4 && a[0].Code() != multiaddr.P_IP6 {
		return ip, a
	}
	ip, _ = netip.AddrFromSlice(a[0].RawValue())
	return ip.Unmap(), a[1:]
}

// Endpoint returns where a plain TCP address leads, and zero for any other kind.
func Endpoint(a multiaddr.Multiaddr) netip.AddrPort {
	ip, rest := SplitIP(a)
	if len(rest) != 1 || rest[0].Code() != multiaddr.P_TCP {
		return netip.AddrPort{}
	}
	port, _ := strconv.ParseUint(rest[0].Value(), 10, 16)
	return netip.AddrPortFrom(ip, uint16(port))
}

// AtPort returns the addresses of a TCP port at the node's public address, in both IP versions.
func AtPort(port uint16) []multiaddr.Multiaddr {
	tcp := fmt.Sprint("/tcp/", port)
	return []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/0.0.0.0" + tcp), multiaddr.StringCast("/ip6/::" + tcp)}
}

// maxAddresses is how many a lease keeps, which is more than fit in a record.
const maxAddresses = 64

// ByUse returns addresses with those first that reach farthest, and among those the shortest, since the long ones are
// for browsers and relays. A record gives up the last if it has no room, and readers take only the first few.
func ByUse(addresses []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	sorted := slices.SortedStableFunc(slices.Values(addresses), func(a, b multiaddr.Multiaddr) int {
		return cmp.Or(cmp.Compare(nearness(a), nearness(b)), cmp.Compare(len(a.Bytes()), len(b.Bytes())))
	})
	return sorted[:min(len(sorted), maxAddresses)]
}

func nearness(a multiaddr.Multiaddr) int {
	switch ip, _ := SplitIP(a); {
	case ip.IsLoopback():
		return 2
	case ip.IsPrivate():
		return 1
	}
	return 0
}

// clientAt returns the name that a door gives the program at an address, as far as the address shows that.
func clientAt(d Door, a multiaddr.Multiaddr) string {
	switch {
	case d == Tracker && Endpoint(a).IsValid():
		return strconv.Itoa(int(Endpoint(a).Port()))
	case d == Router && len(a) > 0 && a[len(a)-1].Code() == multiaddr.P_P2P:
		return a[len(a)-1].Value()
	}
	return ""
}

func binaryOf(addresses []multiaddr.Multiaddr) (binary [][]byte) {
	for _, a := range addresses {
		binary = append(binary, a.Bytes())
	}
	return binary
}

func multiaddrsOf(binary [][]byte) (addresses []multiaddr.Multiaddr) {
	for _, b := range binary {
		if a, err := multiaddr.NewMultiaddrBytes(b); err == nil {
			addresses = append(addresses, a)
		}
	}
	return addresses
}

func sameAddresses(a, b []multiaddr.Multiaddr) bool {
	return slices.EqualFunc(a, b, multiaddr.Multiaddr.Equal)
}
