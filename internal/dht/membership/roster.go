package membership

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sort"
	"unique"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Roster is a set of members in order of position. The zero value is empty.
//
// It is a binary trie, of which only the leaves are kept. The peers of a simulation share leaves and their blocks
// through a Pool, and their bounds by interning.
type Roster struct {
	// firsts has the point at which each leaf's subtree begins. It ends where the next begins.
	firsts unique.Handle[points]
	leaves Row
	// counts has how many members each leaf has, so that counting need not visit them.
	counts []uint8
	len    int
	// root is nil unless the blocks are in a Pool.
	root Slot
}

// NewRoster returns a Roster of announcements that are in order of position.
func NewRoster(announcements []wire.Announcement) Roster {
	return NewPooledRoster(nil, announcements, 0)
}

func rosterOf(root Slot, entries []Entry) Roster { return rosterIn(root, entries, NewRow) }

func rosterIn(root Slot, entries []Entry, rowOf func([]Leaf) Row) Roster {
	firsts, leaves := split(nil, nil, root, keyspace.All, entries)
	return Roster{unique.Make(points(firsts)), rowOf(leaves), countsOf(leaves), len(entries), root}
}

func countsOf(leaves []Leaf) []uint8 {
	counts := make([]uint8, len(leaves))
	for i, l := range leaves {
		counts[i] = uint8(l.len())
	}
	return counts
}

// Clone returns a copy of r, which shares its blocks.
func (r *Roster) Clone() Roster {
	if r.leaves == nil {
		return *r
	}
	return Roster{r.firsts, r.leaves.Clone(), slices.Clone(r.counts), r.len, r.root}
}

// Len returns how many members r has.
func (r *Roster) Len() int { return r.len }

// Get returns the member at position.
func (r *Roster) Get(position keyspace.Point) (Entry, bool) {
	if r.len == 0 {
		return Entry{}, false
	}
	return r.leaves.At(r.leafAt(position)).get(position)
}

// In yields the members in a range, in order of position. r must not change meanwhile.
func (r *Roster) In(within keyspace.Range) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for i, end := r.over(within); i < end; i++ {
			for e := range r.leaves.At(i).All {
				if within.Has(e.Position) && !yield(e) {
					return
				}
			}
		}
	}
}

// heads fills the spare room of a slice with the first members in a range that are dated oldest or later.
// Gossip goes through thousands for each request, and mostly waits for memory. So leaves are taken
// in batches, by loops that do not branch on what they read, and their cache misses overlap.
func (r *Roster) heads(heads []head, within keyspace.Range, oldest unix) []head {
	var blocks [16]string
	var wanted [len(blocks)]uint64
	var leaves [len(blocks)]Leaf
	for first, end := r.over(within); first < end; first += len(leaves) {
		batch := leaves[:min(len(leaves), end-first)]
		for i := range batch {
			batch[i] = r.leaves.At(first + i)
		}
		for i, l := range batch {
			blocks[i] = l.heads
		}
		for i := range batch {
			wanted[i] = uint64(prefetch(blocks[i])) // Only the reading matters.
		}
		for i, l := range batch {
			wanted[i] = since(blocks[i], oldest) & l.Set
		}
		for i := range batch {
			for set := wanted[i]; set != 0; set &= set - 1 {
				if len(heads) == cap(heads) {
					return heads
				}
				if h := batch[i].head(bits.TrailingZeros64(set)); within.Has(h.Position) {
					heads = append(heads, h)
				}
			}
		}
	}
	return heads
}

// Count returns how many members are in a range.
func (r *Roster) Count(within keyspace.Range) (n int) {
	if r.len == 0 || within.First > within.Last {
		return 0
	}
	i, j := r.leafAt(within.First), r.leafAt(within.Last)
	for _, count := range r.counts[i:j] {
		n += int(count)
	}
	first, last := r.leaves.At(i), r.leaves.At(j)
	_, begin := first.at(within.First)
	atEnd, end := last.at(within.Last)
	return n - bits.OnesCount64(first.Set&below(begin)) + bits.OnesCount64(last.Set&(below(end)|atEnd))
}

// Nth returns the nth member in order of position, counted from 0.
func (r *Roster) Nth(n int) Entry {
	i := 0
	for ; n >= int(r.counts[i]); i++ {
		n -= int(r.counts[i])
	}
	l := r.leaves.At(i)
	for range n {
		l.Set &= l.Set - 1
	}
	return l.entry(bits.TrailingZeros64(l.Set))
}

// Outward yields the members in order of distance from point. r must not change meanwhile.
func (r *Roster) Outward(point keyspace.Point) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		if r.len > 0 {
			r.walk(0, len(r.counts), 0, point, yield)
		}
	}
}

// walk visits the leaves from first up to end, which are one subtree with its root at the given depth.
func (r *Roster) walk(first, end, depth int, point keyspace.Point, yield func(Entry) bool) bool {
	if end-first == 1 {
		return r.leaves.At(first).walk(point, yield)
	}
	firsts, bit := r.firsts.Value(), keyspace.Point(1)<<(63-depth)
	middle := first + sort.Search(end-first, func(i int) bool { return firsts.at(first+i)&bit != 0 })
	if point&bit == 0 {
		return r.walk(first, middle, depth+1, point, yield) && r.walk(middle, end, depth+1, point, yield)
	}
	return r.walk(middle, end, depth+1, point, yield) && r.walk(first, middle, depth+1, point, yield)
}

// put adds e, in place of any member at its position.
func (r *Roster) put(e Entry) {
	if len(r.counts) == 0 {
		*r = rosterOf(r.root, nil)
	}
	i := r.leafAt(e.Position)
	l := r.leaves.At(i)
	versions, place := l.at(e.Position)
	l.Set &^= versions
	for ; versions != 0; versions &= versions - 1 {
		if j := bits.TrailingZeros64(versions); l.entry(j) == e {
			r.setLeaf(i, Leaf{l.Block, l.Set | 1<<j})
			return
		}
	}
	r.rebuild(i, l, bits.OnesCount64(l.Set&below(place)), e)
}

func (r *Roster) setLeaf(i int, l Leaf) {
	r.len += l.len() - int(r.counts[i])
	r.leaves, r.counts[i] = r.leaves.Set(i, l), uint8(l.len())
}

// rebuild makes the ith leaf of l's members, and of e as the nth, or splits it if there is no room.
func (r *Roster) rebuild(i int, l Leaf, n int, e Entry) {
	var room [BlockSize + 1]Entry
	entries := room[:0]
	for member := range l.All {
		entries = append(entries, member)
	}
	entries = slices.Insert(entries, n, e)
	if grown, fits := leafOf(l.slot, entries); fits {
		r.setLeaf(i, grown)
		return
	}
	old := r.firsts.Value()
	firsts, leaves := split([]byte(old[:i*pointSize]), nil, l.slot, r.rangeOf(i), entries)
	r.firsts = unique.Make(points(append(firsts, old[(i+1)*pointSize:]...)))
	r.leaves = r.leaves.Split(i, leaves)
	r.len += len(entries) - int(r.counts[i])
	r.counts = slices.Concat(r.counts[:i], countsOf(leaves), r.counts[i+1:])
}

// deleteFunc removes the members for which unwanted is true.
func (r *Roster) deleteFunc(unwanted func(Entry) bool) {
	for i := range r.counts {
		l := r.leaves.At(i)
		rest := l
		for set := l.Set; set != 0; set &= set - 1 {
			if j := bits.TrailingZeros64(set); unwanted(l.entry(j)) {
				rest.Set &^= 1 << j
			}
		}
		if rest.Set != l.Set {
			r.setLeaf(i, rest)
		}
	}
	// Leaves are never merged, so after a large loss the trie is built again.
	if len(r.counts) > LeafSize+r.len/8 {
		*r = rosterOf(r.root, slices.Collect(r.In(keyspace.All)))
	}
}

// over returns the leaves whose subtrees overlap a range, from first up to end.
func (r *Roster) over(within keyspace.Range) (first, end int) {
	if r.len == 0 || within.First > within.Last {
		return 0, 0
	}
	return r.leafAt(within.First), r.leafAt(within.Last) + 1
}

func (r *Roster) leafAt(position keyspace.Point) int {
	firsts := r.firsts.Value()
	return sort.Search(len(r.counts), func(i int) bool { return firsts.at(i) > position }) - 1
}

func (r *Roster) rangeOf(i int) keyspace.Range {
	firsts := r.firsts.Value()
	if i+1 == len(r.counts) {
		return keyspace.Range{First: firsts.at(i), Last: keyspace.All.Last}
	}
	return keyspace.Range{First: firsts.at(i), Last: firsts.at(i+1) - 1}
}

// split appends the first points and the leaves of a subtree that has the given entries.
func split(firsts []byte, leaves []Leaf, s Slot, subtree keyspace.Range, entries []Entry) ([]byte, []Leaf) {
	if l, fits := leafOf(s, entries); fits {
		return binary.NativeEndian.AppendUint64(firsts, uint64(subtree.First)), append(leaves, l)
	}
	middle, halves := subtree.First+(subtree.Last-subtree.First)/2, halvesOf(s)
	i := sort.Search(len(entries), func(i int) bool { return entries[i].Position > middle })
	firsts, leaves = split(firsts, leaves, halves[0], keyspace.Range{First: subtree.First, Last: middle}, entries[:i])
	return split(firsts, leaves, halves[1], keyspace.Range{First: middle + 1, Last: subtree.Last}, entries[i:])
}

// points are a string of them.
type points string

const pointSize = 8

func (p points) at(i int) keyspace.Point {
	return keyspace.Point(binary.NativeEndian.Uint64([]byte(p[i*pointSize:][:pointSize])))
}
