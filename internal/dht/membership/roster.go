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
// It is a binary trie, of which only the leaves are kept. A leaf is made of immutable strings, which the
// garbage collector need not look into. Leaves and their bounds are interned, so that the
// peers of a simulation share those on which they happen to agree, and learn nothing by it.
type Roster struct {
	// firsts has the point at which each leaf's subtree begins. It ends where the next begins.
	firsts unique.Handle[points]
	leaves []shared
	len    int
}

// NewRoster returns a Roster of announcements that are in order of position.
func NewRoster(announcements []wire.Announcement) Roster {
	entries := make([]Entry, len(announcements))
	for i, a := range announcements {
		entries[i] = entryOf(a)
	}
	return rosterOf(entries)
}

func rosterOf(entries []Entry) Roster {
	firsts, leaves := split(nil, nil, keyspace.All, entries)
	return Roster{unique.Make(points(firsts)), leaves, len(entries)}
}

// Clone returns a copy of r, which shares its leaves.
func (r *Roster) Clone() Roster { return Roster{r.firsts, slices.Clone(r.leaves), r.len} }

// Len returns how many members r has.
func (r *Roster) Len() int { return r.len }

// Get returns the member at position.
func (r *Roster) Get(position keyspace.Point) (Entry, bool) {
	if r.len > 0 {
		l := r.leaves[r.leafAt(position)].leaf()
		if i, found := l.search(position); found {
			return l.entry(i), true
		}
	}
	return Entry{}, false
}

// In yields the members in a range, in order of position. r must not change meanwhile.
func (r *Roster) In(within keyspace.Range) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, s := range r.over(within) {
			l := s.leaf()
			for i := range l.len() {
				if within.Has(l.position(i)) && !yield(l.entry(i)) {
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
	var leaves [16]leaf
	var wanted [len(leaves)]uint32
	for batch := range slices.Chunk(r.over(within), len(leaves)) {
		for i, s := range batch {
			leaves[i].heads = s.parts().heads
		}
		for i := range batch {
			wanted[i] = uint32(leaves[i].prefetch()) // Only the reading matters.
		}
		for i := range batch {
			wanted[i] = leaves[i].since(oldest)
		}
		for i := range batch {
			for set := wanted[i]; set != 0; set &= set - 1 {
				if len(heads) == cap(heads) {
					return heads
				}
				if h := leaves[i].head(bits.TrailingZeros32(set)); within.Has(h.Position) {
					heads = append(heads, h)
				}
			}
		}
	}
	return heads
}

// Count returns how many members are in a range.
func (r *Roster) Count(within keyspace.Range) (n int) {
	leaves := r.over(within)
	if len(leaves) == 0 {
		return 0
	}
	for _, l := range leaves[:len(leaves)-1] {
		n += l.len()
	}
	before, _ := leaves[0].leaf().search(within.First)
	through, found := leaves[len(leaves)-1].leaf().search(within.Last)
	if found {
		through++
	}
	return n - before + through
}

// Nth returns the nth member in order of position, counted from 0.
func (r *Roster) Nth(n int) Entry {
	for i := 0; ; i++ {
		l := r.leaves[i].leaf()
		if n < l.len() {
			return l.entry(n)
		}
		n -= l.len()
	}
}

// Outward yields the members in order of distance from point. r must not change meanwhile.
func (r *Roster) Outward(point keyspace.Point) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		if r.len > 0 {
			r.walk(0, len(r.leaves), 0, point, yield)
		}
	}
}

// walk visits the leaves from first up to end, which are one subtree with its root at the given depth.
func (r *Roster) walk(first, end, depth int, point keyspace.Point, yield func(Entry) bool) bool {
	if end-first == 1 {
		l := r.leaves[first].leaf()
		return l.walk(0, l.len(), point, yield)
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
	if len(r.leaves) == 0 {
		*r = rosterOf(nil)
	}
	i := r.leafAt(e.Position)
	l := r.leaves[i].leaf()
	j, found := l.search(e.Position)
	if found {
		r.leaves[i] = r.leaves[i].with(j, e)
		return
	}
	var room [leafSize + 1]Entry
	entries := slices.Insert(l.appendTo(room[:0]), j, e)
	if r.len++; len(entries) <= leafSize {
		r.leaves[i] = leafOf(entries)
		return
	}
	old := r.firsts.Value()
	firsts, leaves := split([]byte(old[:i*pointSize]), nil, r.rangeOf(i), entries)
	r.firsts = unique.Make(points(append(firsts, old[(i+1)*pointSize:]...)))
	r.leaves = slices.Concat(r.leaves[:i], leaves, r.leaves[i+1:]) // A list's size is steady, so it gets no spare room.
}

// deleteFunc removes the members for which unwanted is true.
func (r *Roster) deleteFunc(unwanted func(Entry) bool) {
	var room [leafSize]Entry
	for i := range r.leaves {
		l := r.leaves[i].leaf()
		if kept := slices.DeleteFunc(l.appendTo(room[:0]), unwanted); len(kept) < l.len() {
			r.leaves[i], r.len = leafOf(kept), r.len-l.len()+len(kept)
		}
	}
	// Leaves are never merged, so after a large loss the trie is built again.
	if len(r.leaves) > leafSize+r.len/4 {
		*r = rosterOf(slices.Collect(r.In(keyspace.All)))
	}
}

// over returns the leaves whose subtrees overlap a range.
func (r *Roster) over(within keyspace.Range) []shared {
	if r.len == 0 || within.First > within.Last {
		return nil
	}
	return r.leaves[r.leafAt(within.First) : r.leafAt(within.Last)+1]
}

func (r *Roster) leafAt(position keyspace.Point) int {
	firsts := r.firsts.Value()
	return sort.Search(len(r.leaves), func(i int) bool { return firsts.at(i) > position }) - 1
}

func (r *Roster) rangeOf(i int) keyspace.Range {
	firsts := r.firsts.Value()
	if i+1 == len(r.leaves) {
		return keyspace.Range{First: firsts.at(i), Last: keyspace.All.Last}
	}
	return keyspace.Range{First: firsts.at(i), Last: firsts.at(i+1) - 1}
}

// split appends the first points and the leaves of a subtree that has the given entries.
func split(firsts []byte, leaves []shared, subtree keyspace.Range, entries []Entry) ([]byte, []shared) {
	if len(entries) <= leafSize {
		return binary.NativeEndian.AppendUint64(firsts, uint64(subtree.First)), append(leaves, leafOf(entries))
	}
	middle := subtree.First + (subtree.Last-subtree.First)/2
	i := sort.Search(len(entries), func(i int) bool { return entries[i].Position > middle })
	firsts, leaves = split(firsts, leaves, keyspace.Range{First: subtree.First, Last: middle}, entries[:i])
	return split(firsts, leaves, keyspace.Range{First: middle + 1, Last: subtree.Last}, entries[i:])
}

// points are a string of them.
type points string

const pointSize = 8

func (p points) at(i int) keyspace.Point {
	return keyspace.Point(binary.NativeEndian.Uint64([]byte(p[i*pointSize:][:pointSize])))
}
