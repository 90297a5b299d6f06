package membership

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"unique"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Roster is a set of members in order of position. The zero value is empty.
//
// It is a binary trie, of which only the leaves are kept. A leaf is an immutable string
// without pointers, so it costs the garbage collector nothing. Leaves are interned, so that the
// peers of a simulation share those on which they happen to agree, and learn nothing by it.
type Roster struct {
	leaves []leaf
	len    int
}

// A leaf has the members of one subtree, which begins at first and ends where the next begins.
type leaf struct {
	first keyspace.Point
	block unique.Handle[string]
}

// leafSize is the most members that a leaf has. Every change copies one leaf.
const leafSize = 32

// NewRoster returns a Roster of announcements that are in order of position.
func NewRoster(announcements []wire.Announcement) Roster {
	entries := make([]Entry, len(announcements))
	for i, a := range announcements {
		entries[i] = entryOf(a)
	}
	return Roster{leavesOf(nil, keyspace.All, entries), len(entries)}
}

// Clone returns a copy of r, which shares its leaves.
func (r *Roster) Clone() Roster { return Roster{slices.Clone(r.leaves), r.len} }

// Len returns how many members r has.
func (r *Roster) Len() int { return r.len }

// Get returns the member at position.
func (r *Roster) Get(position keyspace.Point) (Entry, bool) {
	if r.len > 0 {
		b := r.block(r.leafAt(position))
		if i, found := b.search(position); found {
			return b.entry(i), true
		}
	}
	return Entry{}, false
}

// In yields the members in a range, in order of position. r must not change meanwhile.
func (r *Roster) In(within keyspace.Range) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for i := max(r.leafAt(within.First), 0); i < len(r.leaves) && r.leaves[i].first <= within.Last; i++ {
			b := r.block(i)
			for j := range b.len() {
				if e := b.entry(j); within.Has(e.Position) && !yield(e) {
					return
				}
			}
		}
	}
}

// Count returns how many members are in a range.
func (r *Roster) Count(within keyspace.Range) (n int) {
	for i := max(r.leafAt(within.First), 0); i < len(r.leaves) && r.leaves[i].first <= within.Last; i++ {
		b := r.block(i)
		if within.Covers(r.rangeOf(i)) {
			n += b.len()
			continue
		}
		for j := range b.len() {
			if within.Has(b.position(j)) {
				n++
			}
		}
	}
	return n
}

// Nth returns the nth member in order of position, counted from 0.
func (r *Roster) Nth(n int) Entry {
	for i := 0; ; i++ {
		b := r.block(i)
		if n < b.len() {
			return b.entry(n)
		}
		n -= b.len()
	}
}

// Outward yields the members in order of distance from point. r must not change meanwhile.
func (r *Roster) Outward(point keyspace.Point) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		if r.len > 0 {
			walk(r.leaves, 0, point, yield)
		}
	}
}

// walk visits the leaves of one subtree, whose root is at the given depth.
func walk(leaves []leaf, depth int, point keyspace.Point, yield func(Entry) bool) bool {
	if len(leaves) == 1 {
		b := block(leaves[0].block.Value())
		return b.walk(0, b.len(), point, yield)
	}
	bit := keyspace.Point(1) << (63 - depth)
	middle := sort.Search(len(leaves), func(i int) bool { return leaves[i].first&bit != 0 })
	near, far := leaves[:middle], leaves[middle:]
	if point&bit != 0 {
		near, far = far, near
	}
	return walk(near, depth+1, point, yield) && walk(far, depth+1, point, yield)
}

// put adds e, in place of any member at its position.
func (r *Roster) put(e Entry) {
	if len(r.leaves) == 0 {
		r.leaves = leavesOf(nil, keyspace.All, nil)
	}
	i := r.leafAt(e.Position)
	b := r.block(i)
	j, found := b.search(e.Position)
	if found {
		r.leaves[i].block = b.with(j, e)
		return
	}
	var room [leafSize + 1]Entry
	entries := slices.Insert(b.appendTo(room[:0]), j, e)
	r.leaves = slices.Replace(r.leaves, i, i+1, leavesOf(make([]leaf, 0, 2), r.rangeOf(i), entries)...)
	r.len++
}

// deleteFunc removes the members for which unwanted is true.
func (r *Roster) deleteFunc(unwanted func(Entry) bool) {
	var room [leafSize]Entry
	for i := range r.leaves {
		b := r.block(i)
		if kept := slices.DeleteFunc(b.appendTo(room[:0]), unwanted); len(kept) < b.len() {
			r.leaves[i].block, r.len = blockOf(kept), r.len-b.len()+len(kept)
		}
	}
	// Leaves are never merged, so after a large loss the trie is built again.
	if len(r.leaves) > leafSize+r.len/4 {
		r.leaves = leavesOf(nil, keyspace.All, slices.Collect(r.In(keyspace.All)))
	}
}

func (r *Roster) leafAt(position keyspace.Point) int {
	return sort.Search(len(r.leaves), func(i int) bool { return r.leaves[i].first > position }) - 1
}

func (r *Roster) block(i int) block { return block(r.leaves[i].block.Value()) }

func (r *Roster) rangeOf(i int) keyspace.Range {
	if i+1 == len(r.leaves) {
		return keyspace.Range{First: r.leaves[i].first, Last: keyspace.All.Last}
	}
	return keyspace.Range{First: r.leaves[i].first, Last: r.leaves[i+1].first - 1}
}

// leavesOf appends the leaves of a subtree that has the given entries.
func leavesOf(leaves []leaf, subtree keyspace.Range, entries []Entry) []leaf {
	if len(entries) <= leafSize {
		return append(leaves, leaf{subtree.First, blockOf(entries)})
	}
	middle := subtree.First + (subtree.Last-subtree.First)/2
	i := sort.Search(len(entries), func(i int) bool { return entries[i].Position > middle })
	leaves = leavesOf(leaves, keyspace.Range{First: subtree.First, Last: middle}, entries[:i])
	return leavesOf(leaves, keyspace.Range{First: middle + 1, Last: subtree.Last}, entries[i:])
}

// A block is the heads of a leaf's entries and then their bodies, so that a scan touches little memory.
type block string

const (
	entrySize = headSize + bodySize
	maxBlock  = leafSize * entrySize
)

func blockOf(entries []Entry) unique.Handle[string] {
	var room [maxBlock]byte
	b := room[:len(entries)*entrySize]
	for i, e := range entries {
		putEntry(b, i, e)
	}
	return unique.Make(string(b))
}

// with returns b with e in place of its ith entry.
func (b block) with(i int, e Entry) unique.Handle[string] {
	var room [maxBlock]byte
	changed := room[:copy(room[:], b)]
	putEntry(changed, i, e)
	return unique.Make(string(changed))
}

func putEntry(b []byte, i int, e Entry) {
	binary.BigEndian.PutUint64(b[i*headSize:], uint64(e.Position))
	binary.BigEndian.PutUint32(b[i*headSize+8:], uint32(e.date))
	copy(b[len(b)/entrySize*headSize+i*bodySize:], e.body)
}

func (b block) len() int { return len(b) / entrySize }

func (b block) position(i int) keyspace.Point {
	return keyspace.Point(binary.BigEndian.Uint64([]byte(b[i*headSize:][:8])))
}

func (b block) entry(i int) Entry {
	date := binary.BigEndian.Uint32([]byte(b[i*headSize+8:][:4]))
	return Entry{b.position(i), unix(date), string(b[b.len()*headSize+i*bodySize:][:bodySize])}
}

func (b block) appendTo(entries []Entry) []Entry {
	for i := range b.len() {
		entries = append(entries, b.entry(i))
	}
	return entries
}

func (b block) search(position keyspace.Point) (int, bool) {
	i := sort.Search(b.len(), func(i int) bool { return b.position(i) >= position })
	return i, i < b.len() && b.position(i) == position
}

// walk visits the entries from first up to end, the closest to point first.
func (b block) walk(first, end int, point keyspace.Point, yield func(Entry) bool) bool {
	if end-first <= 1 {
		return first == end || yield(b.entry(first))
	}
	bit := keyspace.Point(1) << (63 - b.position(first).Depth(b.position(end-1)))
	middle := first + 1
	for b.position(middle)&bit == 0 {
		middle++
	}
	if point&bit == 0 {
		return b.walk(first, middle, point, yield) && b.walk(middle, end, point, yield)
	}
	return b.walk(middle, end, point, yield) && b.walk(first, middle, point, yield)
}
