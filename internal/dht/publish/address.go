package publish

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Multiaddr protocol codes, as varints.
var (
	codeIP4 = []byte{0x04}
	codeIP6 = []byte{0x29}
	codeUDP = []byte{0x91, 0x02}

	anyIP = [][]byte{multiaddrOf(netip.IPv4Unspecified()), multiaddrOf(netip.IPv6Unspecified())}
)

// fill puts the public addresses into multiaddrs as Intent.Addresses describes.
// One that needs an address which the peer lacks is left out.
func fill(multiaddrs [][]byte, public []netip.AddrPort) (filled [][]byte) {
	if len(multiaddrs) == 0 {
		for _, a := range public {
			filled = append(filled, binary.BigEndian.AppendUint16(append(multiaddrOf(a.Addr()), codeUDP...), a.Port()))
		}
	}
	for _, m := range multiaddrs {
		v := blankIn(m)
		if v < 0 {
			filled = append(filled, m)
			continue
		}
		for _, a := range public {
			if wire.IPOf(a) == wire.IP(v) {
				filled = append(filled, append(multiaddrOf(a.Addr()), m[len(anyIP[v]):]...))
			}
		}
	}
	return filled
}

// unfill leaves the peer's own IP addresses blank again, so that an offer that is known only from a record follows a move.
func unfill(filled [][]byte, public []netip.AddrPort) (multiaddrs [][]byte) {
	for _, m := range filled {
		for _, a := range public {
			if rest, own := bytes.CutPrefix(m, multiaddrOf(a.Addr())); own {
				m = slices.Concat(anyIP[wire.IPOf(a)], rest)
			}
		}
		multiaddrs = append(multiaddrs, m)
	}
	return multiaddrs
}

// maxStays is how many of the places that it was at before a start a peer remembers.
const maxStays = 4

// A stay is where a disk said that the peer was, and when the peer started on that disk, in Unix milliseconds.
// If the disk was a backup, the peer may have signed anything there until then.
type stay struct {
	Addresses [][]byte `json:"addresses"`
	Until     int64    `json:"until"`
}

// withStay returns stays with s as the latest.
func withStay(stays []stay, s stay) []stay {
	stays = slices.DeleteFunc(stays, func(other stay) bool { return slices.EqualFunc(other.Addresses, s.Addresses, bytes.Equal) })
	return append(stays[max(len(stays)-maxStays+1, 0):], s)
}

// mayHaveFilledIn returns the addresses that the peer may have had when it signed r, a version that it has forgotten.
func (p *Publisher) mayHaveFilledIn(r record.Record) []netip.AddrPort {
	self := p.self()
	public := slices.Concat(p.Addresses(), filledIn(self.Former, nil))
	for _, s := range self.stays {
		if r.Issued().Before(time.UnixMilli(s.Until).Add(network.Skew)) {
			public = append(public, filledIn(s.Addresses, nil)...)
		}
	}
	return public
}

// filledIn returns the IP addresses that fill put into filled, which it made of multiaddrs. They are where the peer was at the time.
func filledIn(filled, multiaddrs [][]byte) (public []netip.AddrPort) {
	for _, f := range filled {
		given := slices.ContainsFunc(multiaddrs, func(m []byte) bool { return bytes.Equal(m, f) })
		for _, blank := range anyIP {
			if !given && len(f) >= len(blank) && f[0] == blank[0] {
				ip, _ := netip.AddrFromSlice(f[1:len(blank)])
				public = append(public, netip.AddrPortFrom(ip, 0))
			}
		}
	}
	return public
}

// mayComeOf reports whether fill could make filled of multiaddrs, wherever the peer was.
func mayComeOf(filled, multiaddrs [][]byte) bool {
	rest := multiaddrs
	// had says in which IP versions the peer had an address to fill in. No blank of those would have been left out.
	var had [2]bool
	for _, f := range filled {
		blanked, afterIP := f, []byte(nil)
		if v := slices.IndexFunc(anyIP, func(ip []byte) bool { return len(f) >= len(ip) && f[0] == ip[0] }); v >= 0 {
			afterIP = f[len(anyIP[v]):]
			blanked = slices.Concat(anyIP[v], afterIP)
		}
		i := slices.IndexFunc(rest, func(m []byte) bool { return bytes.Equal(m, f) || bytes.Equal(m, blanked) })
		onlyUDP := len(afterIP) == len(codeUDP)+2 && bytes.HasPrefix(afterIP, codeUDP)
		switch {
		case i >= 0:
			if v := blankIn(rest[i]); v >= 0 {
				had[v] = true
			}
			rest = slices.Concat(rest[:i], rest[i+1:])
		case len(multiaddrs) > 0 || !onlyUDP:
			return false
		}
	}
	return !slices.ContainsFunc(rest, func(m []byte) bool { return blankIn(m) < 0 || had[blankIn(m)] })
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
