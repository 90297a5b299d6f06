package identity

import "hash/maphash"

// tags remembers the last openedBoxes numbers that were added, and never more than twice as many. A node that
// has just woken pays for each page of memory that it touches, and Go's map would take several for each datagram.
type tags struct{ young, old tagTable }

// A tagTable is a hash table with linear probing. Its length is a power of two, and 0 marks a free slot.
type tagTable struct {
	slots []uint64
	used  int
}

// tagSeed keeps a sender from choosing tags that crowd together.
var tagSeed = maphash.MakeSeed()

func (t *tags) has(tag uint64) bool { return t.young.has(tag|1) || t.old.has(tag|1) }

// add takes a tag that t does not have.
func (t *tags) add(tag uint64) {
	if t.young.used == openedBoxes {
		t.young, t.old = tagTable{}, t.young
	}
	if 2*t.young.used >= len(t.young.slots) {
		t.young.grow()
	}
	*t.young.slotFor(tag | 1) = tag | 1
	t.young.used++
}

func (t *tagTable) has(tag uint64) bool { return t.used > 0 && *t.slotFor(tag) == tag }

func (t *tagTable) slotFor(tag uint64) *uint64 {
	for i := maphash.Comparable(tagSeed, tag); ; i++ {
		if slot := &t.slots[i&uint64(len(t.slots)-1)]; *slot == tag || *slot == 0 {
			return slot
		}
	}
}

func (t *tagTable) grow() {
	old := t.slots
	t.slots = make([]uint64, max(2*len(old), 64))
	for _, tag := range old {
		if tag != 0 {
			*t.slotFor(tag) = tag
		}
	}
}
