package meter

import (
	"net/netip"
	"time"
)

// A Peak finds the most addresses that a router has had to remember at once for one peer.
// It is exact, and so too dear to have for every peer. The zero Peak is ready for use.
type Peak struct {
	Most int
	// recent are the packets within Memory, the oldest first, and counts says how many of them each address has.
	recent []exchange
	counts map[netip.AddrPort]int
}

type exchange struct {
	with netip.AddrPort
	at   time.Duration
}

// Note takes a packet to or from addr. Times must not go backwards.
func (p *Peak) Note(addr netip.AddrPort, now time.Duration) {
	if p.counts == nil {
		p.counts = map[netip.AddrPort]int{}
	}
	for ; len(p.recent) > 0 && now-p.recent[0].at >= Memory; p.recent = p.recent[1:] {
		old := p.recent[0].with
		p.counts[old]--
		if p.counts[old] == 0 {
			delete(p.counts, old)
		}
	}
	p.recent = append(p.recent, exchange{addr, now})
	p.counts[addr]++
	p.Most = max(p.Most, len(p.counts))
}
