package recent

import (
	"hash/maphash"
	"math/bits"
)

// Tags is like a Map of numbers without values, in under a third of the memory. It is for sets of tens of thousands.
type Tags struct {
	n          int
	young, old tagTable
}

// NewTags returns an empty set that remembers the last n tags that were put, and never more than 2n. It takes memory
// only as it fills, and makes no garbage once it is full.
func NewTags(n int) Tags { return Tags{n: n} }

// Has reports whether tag is still remembered.
func (s *Tags) Has(tag uint64) bool { return s.young.has(tag) || s.old.has(tag) }

// Put remembers tag.
func (s *Tags) Put(tag uint64) {
	if s.young.has(tag) {
		return
	}
	if s.young.count >= s.n {
		clear(s.old.slots)
		s.young, s.old = tagTable{slots: s.old.slots}, s.young
	}
	if len(s.young.slots) < slotsFor(s.young.count+1) {
		s.young.resize(slotsFor(min(2*s.young.count+1, s.n)))
	}
	s.young.add(tag)
}

// slotsFor returns the size of a table in which so many tags leave a quarter free.
func slotsFor(tags int) int { return tags + tags/3 + 1 }

// A tagTable is a hash table with linear probing. A free slot has 0, so that tag is kept apart.
type tagTable struct {
	slots   []uint64
	hasZero bool
	count   int
}

// tagSeed keeps strangers from choosing tags that crowd into the same slots. No result depends on it.
var tagSeed = maphash.MakeSeed()

// slotOf returns the slot that has tag, or else the free one in which it belongs.
func (t *tagTable) slotOf(tag uint64) *uint64 {
	size := uint64(len(t.slots))
	i, _ := bits.Mul64(maphash.Comparable(tagSeed, tag), size)
	for t.slots[i] != tag && t.slots[i] != 0 {
		i++
		if i == size {
			i = 0
		}
	}
	return &t.slots[i]
}

func (t *tagTable) has(tag uint64) bool {
	if tag == 0 {
		return t.hasZero
	}
	return t.count > 0 && *t.slotOf(tag) == tag
}

// add takes a tag that t lacks and has room for.
func (t *tagTable) add(tag uint64) {
	t.count++
	if tag == 0 {
		t.hasZero = true
	} else {
		*t.slotOf(tag) = tag
	}
}

func (t *tagTable) resize(size int) {
	old := t.slots
	t.slots = make([]uint64, size)
	for _, tag := range old {
		if tag != 0 {
			*t.slotOf(tag) = tag
		}
	}
}
