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
	base int32 // in milliseconds

	second  int32
	inSpan  int32
	seconds [spanSeconds]int32
}

// An entry is the hash of an address, and in its last timeBits the milliseconds from
// Meter.base to the address's last packet. The zero entry is a free place.
type entry [3]uint16

const (
	timeBits = 17
	memoryMS = int32(Memory / time.Millisecond)
)

func entryOf(hash uint32, ms int32) entry {
	return entry{uint16(hash >> 15), uint16(hash<<1) | uint16(ms>>16), uint16(ms)}
}

func (e entry) hash() uint32 { return uint32(e[0])<<15 | uint32(e[1]>>1) }

func (e entry) ms() int32 { return int32(e[1]&1)<<16 | int32(e[2]) }

func (e entry) free() bool { return e[0]|e[1]|e[2] == 0 }

func (e entry) fresh(ms int32) bool { return ms-e.ms() < memoryMS }

// Note remembers a packet to or from addr, and reports whether the address is new.
func (m *Meter) Note(addr netip.AddrPort, now time.Duration) (isNew bool) {
	if len(m.seen) == 0 || m.ms(now) >= 1<<timeBits {
		m.rebase(now)
	}
	ms, hash := m.ms(now), hashOf(addr)
	if int(m.used) >= len(m.seen)*7/8 {
		m.rebuild(ms)
	}
	e := m.find(hash)
	isNew = !e.fresh(ms)
	if e.free() {
		m.used++
	}
	*e = entryOf(hash, ms)
	return isNew
}

// Knows reports whether a packet went to or from addr within Memory. A NAT
// admits no others.
func (m *Meter) Knows(addr netip.AddrPort, now time.Duration) bool {
	return len(m.seen) > 0 && m.find(hashOf(addr)).fresh(m.ms(now))
}

// Count adds a packet, and returns how many there have been in the last ten seconds.
func (m *Meter) Count(now time.Duration) int {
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

func (m *Meter) ms(now time.Duration) int32 { return int32(now.Milliseconds()) - m.base }

// rebase moves base up to just over Memory ago. Entries from before then stay forgotten.
func (m *Meter) rebase(now time.Duration) {
	by := m.ms(now) - memoryMS - 1
	m.base += by
	for i, e := range m.seen {
		if !e.free() {
			m.seen[i] = entryOf(e.hash(), max(e.ms()-by, 1))
		}
	}
}

func (m *Meter) find(hash uint32) *entry {
	i, _ := bits.Mul32(hash<<1, uint32(len(m.seen)))
	for m.seen[i].hash() != hash && !m.seen[i].free() {
		if i++; int(i) == len(m.seen) {
			i = 0
		}
	}
	return &m.seen[i]
}

// rebuild drops the forgotten addresses and leaves the table three quarters full.
func (m *Meter) rebuild(ms int32) {
	kept := slices.DeleteFunc(m.seen, func(e entry) bool { return !e.fresh(ms) })
	m.used, m.seen = int32(len(kept)), slices.Grow([]entry(nil), 16+len(kept)*4/3)
	m.seen = m.seen[:cap(m.seen)]
	for _, e := range kept {
		*m.find(e.hash()) = e
	}
}

// hashOf has 31 bits. Among the few thousand addresses that a peer remembers,
// they confuse about one in a million.
func hashOf(addr netip.AddrPort) uint32 {
	const odd = 0x9e3779b97f4a7c15
	ip := addr.Addr().As16()
	x := (binary.BigEndian.Uint64(ip[:])*odd + binary.BigEndian.Uint64(ip[8:])) * odd
	return uint32((x ^ x>>32 + uint64(addr.Port())) * odd >> 33)
}
