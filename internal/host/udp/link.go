package udp

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
)

// Anywhere returns an address on the internet in an IP version, for looking up routes. Nothing is ever sent there.
// That in IPv4 is an ordinary one, since a VPN may leave out the reserved ranges.
func Anywhere(like netip.Addr) netip.Addr {
	if like.Is6() {
		return netip.MustParseAddr("2001:db8::1")
	}
	return netip.MustParseAddr("192.0.43.1")
}

// SharesLink reports whether an address of this machine is on the interface that has a public one, or else on that by
// which the machine goes out in the public one's IP version. It reports false if the system does not say.
func SharesLink(own, public netip.Addr) bool {
	neighbours := addressesBeside(own)
	return slices.Contains(neighbours, public) || slices.Contains(neighbours, sourceFor(public))
}

// IsBypassed reports whether the machine goes out by another interface than the one that has own, as it does in a VPN.
// That goes by IPv4 if there is a route in it, since many VPNs carry nothing else.
func IsBypassed(own netip.Addr) bool {
	source, neighbours := cmp.Or(sourceFor(netip.IPv4Unspecified()), sourceFor(own)), addressesBeside(own)
	return source.IsValid() && len(neighbours) > 0 && !slices.Contains(neighbours, source)
}

// addressesBeside returns all of the interface that has own. A VPN by IPsec has no interface, and adds a private
// address in no subnet beside the link's own in IPv4. That counts as being on an interface by itself.
func addressesBeside(own netip.Addr) []netip.Addr {
	interfaces, _ := net.Interfaces()
	for _, in := range interfaces {
		var ips, virtual []netip.Addr
		addrs, _ := in.Addrs()
		for _, a := range addrs {
			prefix, err := netip.ParsePrefix(a.String())
			switch ip := prefix.Addr(); {
			case err != nil:
			case ip.Is4() && ip.IsPrivate() && prefix.IsSingleIP():
				virtual = append(virtual, ip)
			default:
				ips = append(ips, ip)
			}
		}
		if len(virtual) == 1 && !slices.ContainsFunc(ips, netip.Addr.Is4) {
			ips = append(ips, virtual...)
		} else if slices.Contains(virtual, own) {
			return []netip.Addr{own}
		}
		if slices.Contains(ips, own) {
			return ips
		}
	}
	return nil
}

// sourceFor returns the address from which the system would send to the internet in an IP version, or zero.
// Nothing is sent.
func sourceFor(like netip.Addr) netip.Addr {
	anywhere := netip.AddrPortFrom(Anywhere(like), 9)
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(anywhere))
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return unmap(conn.LocalAddr().(*net.UDPAddr).AddrPort()).Addr()
}
