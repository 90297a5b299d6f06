package membership

import (
	"encoding/binary"
	"math/bits"
	"sort"
	"strings"

	"github.com/lanternway/lanternway/internal/keyspace"
)

const (
	// BlockSize is the most entries that a block has, which is one for each bit of a leaf's set.
	BlockSize = 64
	// LeafSize is the most members that a leaf is made with. The rest of its block is room for news.
	LeafSize = 52

	// A head has a position, the numbers of its body and its renewal, and a date.
	headSize = 8 + 2 + 4
)

// A Block has entries from one subtree, in order of position. It never changes, and the
// garbage collector need not look into its strings. It may have several versions of one member.
type Block struct {
	// heads are all that a scan reads. The others may also have parts of entries that are not in this block.
	heads, bodies, renewals string
	// slot is the subtree's place in a Pool, or nil if the block is one peer's own.
	slot Slot
}

// A Leaf has the members of one subtree of a Roster. They are those entries of a block whose bits are set.
type Leaf struct {
	*Block
	Set uint64
}

// NewBlock returns a Block of at most BlockSize entries, which are in order of position.
func NewBlock(entries []Entry, s Slot) *Block {
	var series Series
	series.begin(len(entries), len(entries))
	return series.extend(entries, s)
}

// A Series makes the successive blocks of one subtree. They share the bodies and renewals that they have in common,
// which are nine tenths of a block. The zero value is ready.
type Series struct {
	bodies, renewals strings.Builder
	last             Block
}

// Next is NewBlock for the next block of the series.
func (z *Series) Next(entries []Entry, s Slot) *Block {
	bodies, renewals := z.bodies.Len(), z.renewals.Len()
	for _, e := range entries {
		body, renewal := z.last.numbersFor(e)
		if body < 0 {
			bodies += bodySize
		}
		if renewal < 0 {
			renewals += renewalSize
		}
	}
	if bodies > z.bodies.Cap() || renewals > z.renewals.Cap() {
		z.begin(len(entries)*5/4+2, 3*len(entries)+2) // Most news are renewals.
	}
	return z.extend(entries, s)
}

// begin starts afresh, with room for so many bodies and renewals.
func (z *Series) begin(bodies, renewals int) {
	*z = Series{}
	z.bodies.Grow(bodies * bodySize)
	z.renewals.Grow(renewals * renewalSize)
}

func (z *Series) extend(entries []Entry, s Slot) *Block {
	var room [BlockSize * headSize]byte
	heads := room[:0]
	for _, e := range entries {
		body, renewal := z.last.numbersFor(e)
		if body < 0 {
			body = z.bodies.Len() / bodySize
			z.bodies.WriteString(e.body)
		}
		if renewal < 0 {
			renewal = z.renewals.Len() / renewalSize
			z.renewals.WriteString(e.renewal)
		}
		heads = binary.NativeEndian.AppendUint64(heads, uint64(e.Position))
		heads = binary.NativeEndian.AppendUint32(append(heads, byte(body), byte(renewal)), uint32(e.date))
	}
	z.last = Block{string(heads), z.bodies.String(), z.renewals.String(), s}
	return new(z.last)
}

// numbersFor returns those of e's body and renewal in b, with -1 for one that b lacks.
func (b *Block) numbersFor(e Entry) (body, renewal int) {
	body, renewal = -1, -1
	for versions, _ := b.at(e.Position); versions != 0; versions &= versions - 1 {
		i := bits.TrailingZeros64(versions)
		if b.entry(i).body == e.body {
			body, _ = b.numbers(i)
		}
		if b.entry(i).renewal == e.renewal {
			_, renewal = b.numbers(i)
		}
	}
	return body, renewal
}

func (b *Block) numbers(i int) (body, renewal int) {
	return int(b.heads[i*headSize+8]), int(b.heads[i*headSize+9])
}

func (b *Block) size() int { return len(b.heads) / headSize }

func (b *Block) position(i int) keyspace.Point { return b.head(i).Position }

func (b *Block) head(i int) head {
	field := []byte(b.heads[i*headSize : (i+1)*headSize])
	return head{keyspace.Point(binary.NativeEndian.Uint64(field)), unix(binary.NativeEndian.Uint32(field[10:]))}
}

func (b *Block) entry(i int) Entry {
	body, renewal := b.numbers(i)
	return Entry{b.head(i), b.renewals[renewal*renewalSize:][:renewalSize], b.bodies[body*bodySize:][:bodySize]}
}

// Whole returns the leaf that has all of b's entries.
func (b *Block) Whole() Leaf { return Leaf{b, below(b.size())} }

// below returns the set of the first n entries of a block.
func below(n int) uint64 { return 1<<n - 1 }

// at returns the set of the entries at a position, and the index at which those begin or would.
func (b *Block) at(position keyspace.Point) (set uint64, first int) {
	prefetch(b.heads) //nolint:staticcheck // Only the reading matters.
	first = sort.Search(b.size(), func(i int) bool { return b.position(i) >= position })
	for i := first; i < b.size() && b.position(i) == position; i++ {
		set |= 1 << i
	}
	return set, first
}

// SetOf returns where b has some entries, which are in order of position. It leaves out those that it lacks.
func (b *Block) SetOf(entries []Entry) (set uint64) {
	i := 0
	for _, e := range entries {
		for ; i < b.size() && b.position(i) <= e.Position; i++ {
			if b.head(i) == e.head && b.entry(i) == e {
				set |= 1 << i
			}
		}
	}
	return set
}

// prefetch reads a byte from each cache line of the heads. Go has no other way to ask for
// them early. If it were inlined, the compiler would see that nobody needs the result.
//
//go:noinline
func prefetch(heads string) (sum byte) {
	for i := 0; i < len(heads); i += 64 {
		sum += heads[i]
	}
	return sum
}

// since returns the set of those heads that are dated oldest or later.
func since(heads string, oldest unix) (set uint64) {
	for b := []byte(heads); len(b) >= headSize; b = b[:len(b)-headSize] {
		date := binary.NativeEndian.Uint32(b[len(b)-4:])
		set = set<<1 | (uint64(oldest)-uint64(date)-1)>>63 // That wraps round unless oldest is the later.
	}
	return set
}

func (l Leaf) len() int { return bits.OnesCount64(l.Set) }

// All yields the members in order of position.
func (l Leaf) All(yield func(Entry) bool) {
	for set := l.Set; set != 0; set &= set - 1 {
		if !yield(l.entry(bits.TrailingZeros64(set))) {
			return
		}
	}
}

func (l Leaf) get(position keyspace.Point) (Entry, bool) {
	if set, _ := l.at(position); set&l.Set != 0 {
		return l.entry(bits.TrailingZeros64(set & l.Set)), true
	}
	return Entry{}, false
}

// walk visits the members, the closest to point first.
func (l Leaf) walk(point keyspace.Point, yield func(Entry) bool) bool {
	first, last := bits.TrailingZeros64(l.Set), bits.Len64(l.Set)-1
	if first >= last {
		return l.Set == 0 || yield(l.entry(first))
	}
	bit := keyspace.Point(1) << (63 - l.position(first).Depth(l.position(last)))
	middle := first + 1
	for l.position(middle)&bit == 0 {
		middle++
	}
	near, far := Leaf{l.Block, l.Set & below(middle)}, Leaf{l.Block, l.Set &^ below(middle)}
	if point&bit != 0 {
		near, far = far, near
	}
	return near.walk(point, yield) && far.walk(point, yield)
}
