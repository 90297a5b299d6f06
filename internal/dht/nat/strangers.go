package nat

import (
	"encoding/binary"
	"net/netip"
	"time"
)

// Memory is the least time for which an address that we sent to is no stranger.
// It outlasts a NAT's mapping.
const Memory = 5 * time.Minute

// Acquaintances are the addresses that a peer has lately sent to. A NAT lets
// those through, so only a request from anyone else shows that the peer is open.
//
// It is a Bloom filter in two generations. Its errors only make strangers look
// familiar, which delays a proof and never fakes one.
type Acquaintances struct {
	turned time.Time
	old    *filter // nil until there is one
	young  filter
}

type filter [128]uint64

// Add notes that a datagram went to addr.
func (a *Acquaintances) Add(now time.Time, addr netip.AddrPort) {
	if a.turned.IsZero() {
		a.turned = now
	} else if now.Sub(a.turned) > Memory {
		a.young, a.old, a.turned = filter{}, new(a.young), now
	}
	word, mask := locate(addr)
	a.young[word] |= mask
}

// Has reports whether a datagram may lately have gone to addr.
func (a *Acquaintances) Has(addr netip.AddrPort) bool {
	word, mask := locate(addr)
	return a.young[word]&mask == mask || a.old != nil && a.old[word]&mask == mask
}

func locate(addr netip.AddrPort) (word int, mask uint64) {
	const odd = 0x9e3779b97f4a7c15
	ip := addr.Addr().As16()
	h := (binary.BigEndian.Uint64(ip[:])*odd ^ binary.BigEndian.Uint64(ip[8:])) * odd
	h = (h ^ h>>32 ^ uint64(addr.Port())) * odd
	return int(h >> 57), 1<<(h>>51&63) | 1<<(h>>45&63)
}
