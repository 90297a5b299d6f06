package swarms

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"net/netip"
	"slices"
)

const (
	// maxPorts is how many places one host may have in a list. More would let it fill the answers.
	maxPorts = 16
	// maxListed bounds the time that an insertion takes. Beyond it, a newcomer takes another visitor's place.
	maxListed = 1 << 17

	portSize, roundSize = 2, 2
)

// PeerSizes are those of a peer in the compact form, by IP version.
var PeerSizes = [2]int{4 + portSize, 16 + portSize}

// VersionOf returns 0 for an address of IPv4, and 1 for one of IPv6.
func VersionOf(ip netip.Addr) int {
	if ip.Is4() {
		return 0
	}
	return 1
}

// An order is a secret permutation of hosts. Neighbours in it have nothing to do with each other, so any stretch of a
// list is a fair sample, and yet the ports of one host are together.
type order struct{ mask, factor uint64 }

// rank returns the place of a peer's host, which in IPv6 is a /64.
func (o order) rank(peer []byte) uint64 {
	host := uint64(binary.BigEndian.Uint32(peer))
	if len(peer) == PeerSizes[1] {
		host = binary.BigEndian.Uint64(peer)
	}
	host = (host ^ o.mask) * o.factor
	return (host ^ host>>32) * o.factor
}

// print tells a peer from nearly all others.
func (o order) print(peer []byte) uint16 {
	return uint16(o.rank(peer)>>16) ^ binary.BigEndian.Uint16(peer[len(peer)-portSize:])
}

// A visitor is one peer, as lists have it.
type visitor struct {
	compact [16 + portSize]byte
	version int
	order   order
	round   uint32
	// isTrusted says that it is on the operator's own machine or LAN, where one host may do as much as it likes.
	isTrusted bool
}

func visitorAt(at netip.AddrPort, o order, round uint32) visitor {
	ip := at.Addr()
	v := visitor{order: o, round: round, isTrusted: ip.IsLoopback() || ip.IsPrivate()}
	if ip.Is4() {
		*(*[4]byte)(v.compact[:]) = ip.As4()
	} else {
		*(*[16]byte)(v.compact[:]), v.version = ip.As16(), 1
	}
	binary.BigEndian.PutUint16(v.compact[PeerSizes[v.version]-portSize:], at.Port())
	return v
}

func (v *visitor) bytes() []byte { return v.compact[:PeerSizes[v.version]] }

func addressOf(peer []byte) netip.AddrPort {
	ip, _ := netip.AddrFromSlice(peer[:len(peer)-portSize])
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(peer[len(peer)-portSize:]))
}

// A list has peers of one IP version, in order of rank. Each is followed by the round in which it was last heard.
// It has no pointers, so the collector does not read it.
type list struct {
	entries *[]byte
	size    int
}

func (l list) stride() int { return l.size + roundSize }

func (l list) len() int { return len(*l.entries) / l.stride() }

func (l list) peer(i int) []byte { return (*l.entries)[i*l.stride():][:l.size] }

// age returns for how many rounds a peer has been silent.
func (l list) age(i int, round uint32) uint16 {
	return uint16(round) - binary.NativeEndian.Uint16((*l.entries)[i*l.stride()+l.size:])
}

func (l list) set(i int, v *visitor) {
	copy(l.peer(i), v.bytes())
	binary.NativeEndian.PutUint16((*l.entries)[i*l.stride()+l.size:], uint16(v.round))
}

// search returns where v is, or belongs.
func (l list) search(v *visitor) (at int, found bool) {
	rank := v.order.rank(v.bytes())
	// Ranks are spread evenly, so the first guess is close, and steps that double soon pass the place. Halving the
	// whole list would miss the cache a dozen times.
	end := l.len()
	guess, _ := bits.Mul64(rank, uint64(end))
	for middle, step := int(guess), 4; at < end; step = min(2*step, maxListed) {
		side := cmp.Compare(v.order.rank(l.peer(middle)), rank)
		if side == 0 {
			side = bytes.Compare(l.peer(middle), v.bytes())
		}
		switch {
		case side == 0:
			return middle, true
		case side < 0:
			at = middle + 1
			middle = min(middle+step, (at+end)/2)
		default:
			end = middle
			middle = max(middle-step, (at+end)/2)
		}
	}
	return at, false
}

func (l list) insert(at int, v *visitor) {
	var blank [len(v.compact) + roundSize]byte
	*l.entries = slices.Insert(*l.entries, at*l.stride(), blank[:l.stride()]...)
	l.set(at, v)
}

func (l list) remove(at int) {
	*l.entries = slices.Delete(*l.entries, at*l.stride(), (at+1)*l.stride())
}

// displacedBy returns whose place v must take if it is inserted at the given one, or -1.
func (l list) displacedBy(v *visitor, at int) int {
	isItsHost := func(i int) bool { return v.order.rank(l.peer(i)) == v.order.rank(v.bytes()) }
	first, end := at, at
	for !v.isTrusted && first > 0 && isItsHost(first-1) {
		first--
	}
	for !v.isTrusted && end < l.len() && isItsHost(end) {
		end++
	}
	switch {
	case end-first >= maxPorts:
		oldest := first
		for i := first; i < end; i++ {
			if l.age(i, v.round) > l.age(oldest, v.round) {
				oldest = i
			}
		}
		return oldest
	case l.len() >= maxListed:
		return at % l.len()
	}
	return -1
}

// appendSome appends up to count peers other than self, from the given start on and round the end.
func (l list) appendSome(b []byte, start uint32, count int, self []byte) []byte {
	at := int(start%uint32(max(l.len(), 1))) * l.stride()
	end := len(b) + count*l.size
	b = slices.Grow(b, count*l.size+roundSize)
	for _, part := range [...][]byte{(*l.entries)[at:], (*l.entries)[:at]} {
		if l.size == PeerSizes[0] {
			b = appendIPv4(b, end, part, self)
			continue
		}
		for ; len(part) > 0 && len(b) < end; part = part[l.stride():] {
			if !bytes.Equal(part[:l.size], self) {
				b = append(b, part[:l.size]...)
			}
		}
	}
	return b
}

// appendIPv4 fills b up to end. Such an entry is one word, and is copied whole, so b needs room for its round too.
func appendIPv4(b []byte, end int, entries, self []byte) []byte {
	const size, stride = 4 + portSize, 4 + portSize + roundSize
	skipped := uint64(math.MaxUint64)
	if len(self) == size {
		skipped = uint64(binary.BigEndian.Uint32(self))<<16 | uint64(binary.BigEndian.Uint16(self[4:]))
	}
	n := len(b)
	for b = b[:end+roundSize]; len(entries) >= stride && n < end; entries = entries[stride:] {
		if entry := binary.BigEndian.Uint64(entries); entry>>16 != skipped {
			binary.BigEndian.PutUint64(b[n:], entry)
			n += size
		}
	}
	return b[:n]
}

// expire removes the peers that have been silent for too long, and hands each to gone.
func (l list) expire(round uint32, gone func(peer []byte)) {
	kept, stride := 0, l.stride()
	for i := range l.len() {
		if l.age(i, round) > uint16(lifeRounds) {
			gone(l.peer(i))
			continue
		}
		if kept < i {
			copy((*l.entries)[kept*stride:], (*l.entries)[i*stride:][:stride])
		}
		kept++
	}
	*l.entries = (*l.entries)[:kept*stride]
	if cap(*l.entries) > 2*len(*l.entries) {
		*l.entries = append([]byte(nil), *l.entries...)
	}
}
