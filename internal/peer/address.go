package peer

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
)

// agreement is how many replies in a row must show the same address.
const agreement = 3

// address is how this peer looks from outside.
type address struct {
	public    netip.AddrPort
	candidate netip.AddrPort
	votes     int
}

// seen takes one peer's word, and reports whether the address changed.
func (a *address) seen(at netip.AddrPort) bool {
	if at != a.candidate {
		a.candidate, a.votes = at, 0
	}
	if a.votes++; at == a.public || a.votes < agreement {
		return false
	}
	a.public = at
	return true
}

// Multiaddr protocol codes, as varints.
var (
	codeIP4 = []byte{0x04}
	codeIP6 = []byte{0x29}
	codeUDP = []byte{0x91, 0x02}
)

// fill puts the public address into multiaddrs as Intent.Addresses describes.
// One that needs an address which the peer lacks is left out.
func (a *address) fill(multiaddrs [][]byte) (filled [][]byte) {
	ip := a.public.Addr()
	if len(multiaddrs) == 0 && ip.IsValid() {
		return [][]byte{binary.BigEndian.AppendUint16(append(multiaddrOf(ip), codeUDP...), a.public.Port())}
	}
	for _, m := range multiaddrs {
		rest, v4 := bytes.CutPrefix(m, multiaddrOf(netip.IPv4Unspecified()))
		rest, v6 := bytes.CutPrefix(rest, multiaddrOf(netip.IPv6Unspecified()))
		switch {
		case !v4 && !v6:
			filled = append(filled, m)
		case v4 && ip.Is4() || v6 && ip.Is6():
			filled = append(filled, append(multiaddrOf(ip), rest...))
		}
	}
	return filled
}

func multiaddrOf(ip netip.Addr) []byte {
	if ip.Is4() {
		return slices.Concat(codeIP4, ip.AsSlice())
	}
	return slices.Concat(codeIP6, ip.AsSlice())
}
