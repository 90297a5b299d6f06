package peer

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
)

// Multiaddr protocol codes, as varints.
var (
	codeIP4 = []byte{0x04}
	codeIP6 = []byte{0x29}
	codeUDP = []byte{0x91, 0x02}

	anyIP = [][]byte{multiaddrOf(netip.IPv4Unspecified()), multiaddrOf(netip.IPv6Unspecified())}
)

// fill puts the public address into multiaddrs as Intent.Addresses describes.
// One that needs an address which the peer lacks is left out.
func (p *Peer) fill(multiaddrs [][]byte) (filled [][]byte) {
	if len(multiaddrs) == 0 {
		for _, a := range p.standing.addresses() {
			filled = append(filled, binary.BigEndian.AppendUint16(append(multiaddrOf(a.Addr()), codeUDP...), a.Port()))
		}
	}
	for _, m := range multiaddrs {
		if family := blankIn(m); family < 0 {
			filled = append(filled, m)
		} else if a := p.standing.faces[family].public; a.IsValid() {
			filled = append(filled, append(multiaddrOf(a.Addr()), m[len(anyIP[family]):]...))
		}
	}
	return filled
}

// mayComeOf reports whether fill could make filled of multiaddrs, wherever the peer was.
func mayComeOf(filled, multiaddrs [][]byte) bool {
	rest := multiaddrs
	for _, f := range filled {
		v := slices.IndexFunc(anyIP, func(ip []byte) bool { return len(f) >= len(ip) && f[0] == ip[0] })
		blanked := f
		if v >= 0 {
			blanked = slices.Concat(anyIP[v], f[len(anyIP[v]):])
		}
		switch i := slices.IndexFunc(rest, func(m []byte) bool { return bytes.Equal(m, f) || bytes.Equal(m, blanked) }); {
		case i >= 0:
			rest = slices.Concat(rest[:i], rest[i+1:])
		case len(multiaddrs) > 0 || v < 0 || len(f) != len(anyIP[v])+len(codeUDP)+2 || !bytes.HasPrefix(f[len(anyIP[v]):], codeUDP):
			return false
		}
	}
	return !slices.ContainsFunc(rest, func(m []byte) bool { return blankIn(m) < 0 })
}

func needsAddress(multiaddrs [][]byte) bool {
	return len(multiaddrs) == 0 || slices.ContainsFunc(multiaddrs, func(m []byte) bool { return blankIn(m) >= 0 })
}

// blankIn returns the IP version that multiaddr leaves for the peer to fill in, or -1.
func blankIn(multiaddr []byte) int {
	return slices.IndexFunc(anyIP, func(ip []byte) bool { return bytes.HasPrefix(multiaddr, ip) })
}

func multiaddrOf(ip netip.Addr) []byte {
	if ip.Is4() {
		return slices.Concat(codeIP4, ip.AsSlice())
	}
	return slices.Concat(codeIP6, ip.AsSlice())
}
