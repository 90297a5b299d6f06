package record

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"
)

// maxAddress is the length of the longest multiaddr in a record.
const maxAddress = 255

// IPs are how others see a node: in IPv4, and in IPv6. Either may be zero.
//
// A record has them apart from its addresses, so a reader that has newer ones from the owner can use those instead.
type IPs [2]netip.AddrPort

// IPsOf sorts addresses, of which there is at most one in each IP version.
func IPsOf(public []netip.AddrPort) (ips IPs) {
	for _, a := range public {
		if a.Addr().Is4() {
			ips[0] = a
		} else {
			ips[1] = a
		}
	}
	return ips
}

// These go by IP version, as IPs does.
var (
	ipFlags = [2]byte{hasIPv4, hasIPv6}
	ipSizes = [2]int{4, 16}
	blanks  = [2][]byte{multiaddrOf(netip.IPv4Unspecified()), multiaddrOf(netip.IPv6Unspecified())}
)

// udp is what comes before a UDP port in a multiaddr.
var udp = []byte{0x91, 0x02}

const portSize = 2

// Fill turns templates into binary multiaddrs. An unspecified IP address at the start of one stands for the node's
// own, and no templates at all stand for the node's own UDP addresses. One that needs a missing IP is left out.
func (ips IPs) Fill(templates [][]byte) (filled [][]byte) {
	for _, a := range ips {
		if len(templates) == 0 && a.IsValid() {
			filled = append(filled, binary.BigEndian.AppendUint16(append(multiaddrOf(a.Addr()), udp...), a.Port()))
		}
	}
	for _, t := range templates {
		switch v := blankIn(t); {
		case v < 0:
			filled = append(filled, t)
		case ips[v].IsValid():
			filled = append(filled, append(multiaddrOf(ips[v].Addr()), t[len(blanks[v]):]...))
		}
	}
	return filled
}

// Shown returns an address as readers get it. A node behind a router that changes ports has the UDP port 0, which
// nobody can dial, so that leaves only its IP address.
func Shown(address []byte) []byte {
	if v, rest := afterIP(address); v >= 0 && bytes.Equal(rest, udpPortZero) {
		return address[:len(address)-len(rest)]
	}
	return address
}

var udpPortZero = slices.Concat(udp, make([]byte, portSize))

// Unfill returns the templates that some addresses were most likely filled in from, at IPs that are not known. Those
// are the earlier templates, as far as the addresses bear them out, if they account for all of the addresses.
func Unfill(addresses, earlier [][]byte) (templates [][]byte) {
	isOwn := func(a []byte) bool {
		v, rest := afterIP(a)
		return v >= 0 && len(rest) == len(udp)+portSize && bytes.HasPrefix(rest, udp)
	}
	others := slices.Clone(addresses)
	if len(earlier) == 0 && len(slices.DeleteFunc(slices.Clone(addresses), isOwn)) == 0 {
		return nil
	}
	for _, t := range earlier {
		v := blankIn(t)
		fills := func(a []byte) bool {
			version, rest := afterIP(a)
			return bytes.Equal(a, t) || (v >= 0 && version == v && bytes.Equal(rest, t[len(blanks[v]):]))
		}
		inVersion := func(a []byte) bool { return a[0] == t[0] }
		leftOut := v >= 0 && !slices.ContainsFunc(addresses, inVersion) // Its owner had no such IP.
		if slices.ContainsFunc(addresses, fills) || leftOut {
			templates, others = append(templates, t), slices.DeleteFunc(others, fills)
		}
	}
	if len(others) > 0 {
		// The offer has been changed, and may have been so as not to name its owner's IP any more.
		return addresses
	}
	return templates
}

// afterIP returns the IP version that a multiaddr begins with and what follows the IP, or -1.
func afterIP(address []byte) (version int, rest []byte) {
	for v, blank := range blanks {
		if len(address) >= len(blank) && address[0] == blank[0] {
			return v, address[len(blank):]
		}
	}
	return -1, nil
}

// FillAll returns the addresses of all claims, each once.
func (ips IPs) FillAll(claims []Claim) (filled [][]byte) {
	for _, c := range claims {
		if c.Ended() {
			continue
		}
		for _, a := range ips.Fill(c.Addresses) {
			if !slices.ContainsFunc(filled, func(other []byte) bool { return bytes.Equal(a, other) }) {
				filled = append(filled, a)
			}
		}
	}
	return filled
}

// Among reports whether each of ips that is not zero is one of allowed.
func (ips IPs) Among(allowed []netip.Addr) bool {
	return !slices.ContainsFunc(ips[:], func(a netip.AddrPort) bool {
		return a.IsValid() && !slices.Contains(allowed, a.Addr())
	})
}

// NeedIPs reports whether claims leave anything for Fill to put in.
func NeedIPs(claims []Claim) bool {
	return slices.ContainsFunc(claims, func(c Claim) bool {
		return !c.Ended() && (needsIP(c.Addresses, 0) || needsIP(c.Addresses, 1))
	})
}

func needsIP(templates [][]byte, version int) bool {
	return len(templates) == 0 || slices.ContainsFunc(templates, func(t []byte) bool { return blankIn(t) == version })
}

// usedBy leaves out the IPs that no claim needs, since a record must not give away more than it was asked to.
func (ips IPs) usedBy(claims []Claim) (used IPs) {
	for v := range ips {
		if slices.ContainsFunc(claims, func(c Claim) bool { return !c.Ended() && needsIP(c.Addresses, v) }) {
			used[v] = ips[v]
		}
	}
	return used
}

// IPs returns where r's owner was when it signed r, as far as r's addresses need that.
func (r Record) IPs() (ips IPs) {
	at := ipsAt
	for v, size := range ipSizes {
		if r.has(ipFlags[v]) {
			ip, _ := netip.AddrFromSlice([]byte(r.signed[at:][:size]))
			ips[v] = netip.AddrPortFrom(ip, uint16(number(r.signed[at+size:][:portSize])))
			at += size + portSize
		}
	}
	return ips
}

// Addresses returns r's multiaddrs in binary form. They are the owner's word and need not be well formed.
func (r Record) Addresses() [][]byte { return r.AddressesAt(r.IPs()) }

// AddressesAt returns what r's multiaddrs are now that its owner is at ips.
func (r Record) AddressesAt(ips IPs) [][]byte {
	if r.IsPlain() {
		return r.plainClaim().Addresses
	}
	return ips.FillAll(r.Claims())
}

// AddressesLeft is AddressesAt without the claims that have run out. A record lasts as long as the last of its claims,
// and its owner may not be there to take the others out.
func (r Record) AddressesLeft(ips IPs, now time.Time) [][]byte {
	if r.IsPlain() || !r.Live(now) {
		return r.AddressesAt(ips)
	}
	over := func(c Claim) bool { return !c.Until.IsZero() && !now.Before(c.Until) }
	return ips.FillAll(slices.DeleteFunc(r.Claims(), over))
}

// VisitorsLeft returns those of r's addresses that are of a public tracker's visitors, unless they have run out.
func (r Record) VisitorsLeft(now time.Time) [][]byte {
	for _, c := range r.Claims() {
		if c.Writer == Visitors && now.Before(c.Until) {
			return c.Addresses
		}
	}
	return nil
}

// IsAt reports whether r's addresses are what they would be for an owner at ips.
func (r Record) IsAt(ips IPs) bool {
	return slices.EqualFunc(r.Addresses(), r.AddressesAt(ips), bytes.Equal)
}

func (r Record) claimsAt() int {
	at := ipsAt
	for v, size := range ipSizes {
		if r.has(ipFlags[v]) {
			at += size + portSize
		}
	}
	return at
}

// blankIn returns the IP version that a template leaves to be filled in, or -1.
func blankIn(template []byte) int {
	return slices.IndexFunc(blanks[:], func(blank []byte) bool { return bytes.HasPrefix(template, blank) })
}

func multiaddrOf(ip netip.Addr) []byte {
	const codeIP4, codeIP6 = 0x04, 0x29
	if ip.Is4() {
		return append([]byte{codeIP4}, ip.AsSlice()...)
	}
	return append([]byte{codeIP6}, ip.AsSlice()...)
}
