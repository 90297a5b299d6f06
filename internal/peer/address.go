package peer

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
)

// An address is believed once the replies that show it outnumber all others by
// firstLead, or by fullLead if it is to replace another. A change republishes
// every record, so a short run of liars must not be able to cause one.
const firstLead, fullLead = 3, 12

// address is how this peer looks from outside.
type address struct {
	public    netip.AddrPort
	candidate netip.AddrPort
	lead      int
}

// seen takes one peer's word, and reports whether the address changed.
func (a *address) seen(at netip.AddrPort) bool {
	if at != a.candidate && a.lead > 0 {
		a.lead--
		return false
	}
	a.candidate, a.lead = at, min(a.lead+1, fullLead)
	if at == a.public || a.lead < firstLead || a.lead < fullLead && a.public.IsValid() {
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
