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

	headSize = 8 + 4
	tailSize = renewalSize + bodySize
)

// A Block has entries from one subtree, in order of position. It never changes, and the
// garbage collector need not look into its strings. It may have several versions of one member.
type Block struct {
	// heads are all that a scan reads. tails has the renewal and the body of each entry.
	heads, tails string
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
	var room [BlockSize * headSize]byte
	var tails strings.Builder
	heads := room[:0]
	tails.Grow(len(entries) * tailSize)
	for _, e := range entries {
		heads = binary.NativeEndian.AppendUint64(heads, uint64(e.Position))
		heads = binary.NativeEndian.AppendUint32(heads, uint32(e.date))
		tails.WriteString(e.renewal)
		tails.WriteString(e.body)
	}
	return &Block{string(heads), tails.String(), s}
}

func (b *Block) size() int { return len(b.heads) / headSize }

func (b *Block) position(i int) keyspace.Point { return b.head(i).Position }

func (b *Block) head(i int) head {
	field := []byte(b.heads[i*headSize : (i+1)*headSize])
	return head{keyspace.Point(binary.NativeEndian.Uint64(field)), unix(binary.NativeEndian.Uint32(field[8:]))}
}

func (b *Block) entry(i int) Entry {
	tail := b.tails[i*tailSize:][:tailSize]
	return Entry{b.head(i), tail[:renewalSize], tail[renewalSize:]}
}

// Whole returns the leaf that has all of b's entries.
func (b *Block) Whole() Leaf { return Leaf{b, below(b.size())} }

// below returns the set of the first n entries of a block.
func below(n int) uint64 { return 1<<n - 1 }

// at returns the set of the entries at a position, and the index at which those begin or would.
func (b *Block) at(position keyspace.Point) (set uint64, first int) {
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
