// Package meter measures what a peer's traffic asks of a home router: how many
// addresses are new to it, and how many packets come in its busiest moments.
package meter

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"
	"time"
)

const (
	// Memory is how long a router remembers an address after its last packet.
	Memory = 2 * time.Minute
	// spanSeconds is the time over which packets are counted.
	spanSeconds = 10
)

// A Meter watches the packets that one peer sends and receives. The zero Meter
// is ready for use. Times may be negative, but must not go backwards.
type Meter struct {
	// seen is a hash table with open addressing. A simulation has millions of
	// these and touches two for every packet, which a map makes too dear.
	seen []entry
	used int32

	second  int32
	inSpan  int32
	seconds [spanSeconds]int32
}

type entry struct {
	addr uint32
	ms   int32
}

// Note counts a packet to or from addr. It reports whether the address is new,
// and how many packets there have been in the last ten seconds.
func (m *Meter) Note(addr netip.AddrPort, now time.Duration) (isNew bool, packets int) {
	ms := int32(now.Milliseconds())
	if int(m.used) >= len(m.seen)*7/8 {
		m.rebuild(ms)
	}
	hash := hashOf(addr)
	e := m.find(hash)
	isNew = !e.fresh(ms)
	if e.addr == 0 {
		m.used++
	}
	*e = entry{hash, ms}
	return isNew, m.count(now)
}

// Knows reports whether a packet went to or from addr within Memory. A NAT
// admits no others.
func (m *Meter) Knows(addr netip.AddrPort, now time.Duration) bool {
	return len(m.seen) > 0 && m.find(hashOf(addr)).fresh(int32(now.Milliseconds()))
}

func (e *entry) fresh(ms int32) bool { return e.addr != 0 && ms-e.ms < int32(Memory.Milliseconds()) }

func (m *Meter) find(hash uint32) *entry {
	i, _ := bits.Mul32(hash, uint32(len(m.seen)))
	for m.seen[i].addr != hash && m.seen[i].addr != 0 {
		if i++; int(i) == len(m.seen) {
			i = 0
		}
	}
	return &m.seen[i]
}

// rebuild drops the forgotten addresses and leaves the table two thirds full.
func (m *Meter) rebuild(ms int32) {
	old := m.seen
	m.used = 0
	for i := range old {
		if old[i].fresh(ms) {
			m.used++
		}
	}
	m.seen = slices.Grow([]entry(nil), int(16+m.used*3/2))
	m.seen = m.seen[:cap(m.seen)]
	for _, e := range old {
		if e.fresh(ms) {
			*m.find(e.addr) = e
		}
	}
}

func (m *Meter) count(now time.Duration) int {
	// The offset keeps the seconds of a run's setup positive.
	second := int32((now + 1000*time.Hour) / time.Second)
	for s := max(m.second, second-spanSeconds) + 1; s <= second; s++ {
		m.inSpan -= m.seconds[s%spanSeconds]
		m.seconds[s%spanSeconds] = 0
	}
	m.second = second
	m.seconds[second%spanSeconds]++
	m.inSpan++
	return int(m.inSpan)
}

// hashOf is never 0. Among the few thousand addresses that a peer remembers,
// 31 bits confuse about one in a million.
func hashOf(addr netip.AddrPort) uint32 {
	const odd = 0x9e3779b97f4a7c15
	ip := addr.Addr().As16()
	x := (binary.BigEndian.Uint64(ip[:])*odd + binary.BigEndian.Uint64(ip[8:])) * odd
	return uint32((x^x>>32+uint64(addr.Port()))*odd>>32) | 1
}
