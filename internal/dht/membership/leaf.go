package membership

import (
	"encoding/binary"
	"sort"
	"unique"

	"github.com/lanternway/lanternway/internal/keyspace"
)

// leafSize is the most members that a leaf has. Every change copies one leaf.
const leafSize = 32

// A leaf has the members of one subtree of a Roster.
type leaf struct {
	// heads has the heads of its entries, which are all that a scan reads, and then their renewals.
	heads  string
	bodies string
}

// A shared is a leaf as a Roster keeps it. Most changes are renewals, which leave the
// bodies alone. Those are four fifths of the bytes, so they are interned by themselves.
type shared unique.Handle[parts]

type parts struct {
	heads  string
	bodies unique.Handle[string]
}

func (s shared) parts() parts { return unique.Handle[parts](s).Value() }

func (s shared) leaf() leaf { return leaf{s.parts().heads, s.parts().bodies.Value()} }

func (s shared) len() int { return len(s.parts().heads) / headsEach }

// One entry takes headsEach bytes of leaf.heads.
const (
	headSize  = 8 + 4
	headsEach = headSize + renewalSize
)

func leafOf(entries []Entry) shared {
	var heads [leafSize * headsEach]byte
	var bodies [leafSize * bodySize]byte
	n := len(entries)
	for i, e := range entries {
		putHead(heads[:n*headsEach], i, e)
		copy(bodies[i*bodySize:], e.body)
	}
	return share(heads[:n*headsEach], unique.Make(string(bodies[:n*bodySize])))
}

func share(heads []byte, bodies unique.Handle[string]) shared {
	return shared(unique.Make(parts{string(heads), bodies}))
}

// with returns s with e in place of its ith entry.
func (s shared) with(i int, e Entry) shared {
	l := s.leaf()
	if l.entry(i).body != e.body {
		var room [leafSize]Entry
		entries := l.appendTo(room[:0])
		entries[i] = e
		return leafOf(entries)
	}
	var room [leafSize * headsEach]byte
	heads := room[:copy(room[:], l.heads)]
	putHead(heads, i, e)
	return share(heads, s.parts().bodies)
}

func putHead(heads []byte, i int, e Entry) {
	binary.NativeEndian.PutUint64(heads[i*headSize:], uint64(e.Position))
	binary.NativeEndian.PutUint32(heads[i*headSize+8:], uint32(e.date))
	copy(heads[len(heads)/headsEach*headSize+i*renewalSize:], e.renewal)
}

func (l leaf) len() int { return len(l.heads) / headsEach }

func (l leaf) position(i int) keyspace.Point { return l.head(i).Position }

func (l leaf) head(i int) head {
	b := []byte(l.heads[i*headSize : (i+1)*headSize])
	return head{keyspace.Point(binary.NativeEndian.Uint64(b)), unix(binary.NativeEndian.Uint32(b[8:]))}
}

func (l leaf) entry(i int) Entry {
	return Entry{l.head(i), l.heads[l.len()*headSize+i*renewalSize:][:renewalSize], l.bodies[i*bodySize:][:bodySize]}
}

// prefetch reads a byte from each cache line of the heads. Go has no other way to ask for
// them early. If it were inlined, the compiler would see that nobody needs the result.
//
//go:noinline
func (l leaf) prefetch() (sum byte) {
	for i := 0; i < l.len()*headSize; i += 64 {
		sum += l.heads[i]
	}
	return sum
}

// since returns a bit for each entry that is dated oldest or later.
func (l leaf) since(oldest unix) (set uint32) {
	for b := []byte(l.heads[:l.len()*headSize]); len(b) >= headSize; b = b[:len(b)-headSize] {
		date := binary.NativeEndian.Uint32(b[len(b)-4:])
		set = set<<1 | uint32((uint64(oldest)-uint64(date)-1)>>63) // That wraps round unless oldest is the later.
	}
	return set
}

func (l leaf) appendTo(entries []Entry) []Entry {
	for i := range l.len() {
		entries = append(entries, l.entry(i))
	}
	return entries
}

func (l leaf) search(position keyspace.Point) (int, bool) {
	i := sort.Search(l.len(), func(i int) bool { return l.position(i) >= position })
	return i, i < l.len() && l.position(i) == position
}

// walk visits the entries from first up to end, the closest to point first.
func (l leaf) walk(first, end int, point keyspace.Point, yield func(Entry) bool) bool {
	if end-first <= 1 {
		return first == end || yield(l.entry(first))
	}
	bit := keyspace.Point(1) << (63 - l.position(first).Depth(l.position(end-1)))
	middle := first + 1
	for l.position(middle)&bit == 0 {
		middle++
	}
	if point&bit == 0 {
		return l.walk(first, middle, point, yield) && l.walk(middle, end, point, yield)
	}
	return l.walk(middle, end, point, yield) && l.walk(first, middle, point, yield)
}
