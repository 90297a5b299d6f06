// Package snug keeps a long sorted list in hardly more memory than its items take.
//
// The list is cut into pages of one size, and a full page shares its items with its neighbours. So pages are about 95%
// full, where a B-tree's are 70%, and unlike slices that grow they leave no garbage and no gaps in the heap. It is the
// caller who knows the order.
package snug

import (
	"slices"
	"sort"
	"unsafe"
)

const (
	// pageSize is the bytes of a page, and one of the allocator's sizes.
	pageSize = 8192
	// window is how many pages share their items.
	window = 16
)

// Pages is a list of items, each of which is one or more elements of a page. An item may take a fifth of a page at
// most. No page is empty, and the zero value has none.
type Pages[T any] struct {
	// All has the pages. The caller may change elements in place.
	All [][]T
	// ItemSize returns the length of the item with which rest begins. If it is nil, all have the same length, which
	// is 1 until Recode is called.
	ItemSize func(rest []T) int
	// Moving, if set, is told that the items of the pages from one up to another are about to be dealt out anew. The
	// function that it returns is then told up to which page they have gone.
	Moving func(from, to int) (moved func(to int))

	scratch []T
	// length is that of each item, if Recode has set it.
	length int
}

func (p *Pages[T]) capacity() int { return pageSize / int(unsafe.Sizeof(*new(T))) }

// Search returns the page and offset at which an item belongs, and whether it is there, if each element is an item.
// compare returns a negative number for an element that comes before it, and a positive one for one that comes after.
func (p *Pages[T]) Search(compare func(*T) int) (page, offset int, found bool) {
	if len(p.All) == 0 {
		return 0, 0, false
	}
	page = max(sort.Search(len(p.All), func(i int) bool { return compare(&p.All[i][0]) > 0 })-1, 0)
	items := p.All[page]
	offset = sort.Search(len(items), func(i int) bool { return compare(&items[i]) >= 0 })
	return page, offset, offset < len(items) && compare(&items[offset]) == 0
}

// Insert puts an item at an offset of a page, or of the first if there is none yet. It returns where the item has come
// to be, since items may move to make room.
func (p *Pages[T]) Insert(page, offset int, item ...T) (int, int) {
	page, offset = p.makeRoom(page, offset, len(item))
	p.All[page] = slices.Insert(p.All[page], offset, item...)
	return page, offset
}

func (p *Pages[T]) makeRoom(page, offset, size int) (int, int) {
	if len(p.All) == 0 {
		moved := p.moving(0, 0)
		p.All = [][]T{make([]T, 0, p.capacity())}
		moved(1)
	}
	if len(p.All[page])+size <= p.capacity() {
		return page, offset
	}
	from, to := p.windowAt(page)
	for _, before := range p.All[from:page] {
		offset += len(before)
	}
	p.deal(from, to, size)
	for page = from; offset > len(p.All[page]); page++ {
		offset -= len(p.All[page])
	}
	return page, offset
}

// Replace puts any number of items, but at least one, in place of those of a page, or of the first if there is none
// yet. That is much quicker than inserting them one by one, which would fill the same page again and again.
func (p *Pages[T]) Replace(page int, items []T) {
	p.makeRoom(page, 0, 0)
	if len(items) <= p.capacity() {
		moved := p.moving(page, page+1)
		p.All[page] = append(p.All[page][:0], items...)
		moved(page + 1)
		return
	}
	from, to := p.windowAt(page)
	p.scratch = p.gather(append(p.gather(p.scratch[:0], from, page), items...), page+1, to)
	p.dealScratch(from, to, 0)
}

// Remove takes out the item of a given size at an offset of a page. It reports whether items may have gone to other
// pages.
func (p *Pages[T]) Remove(page, offset, size int) (dealt bool) {
	p.All[page] = slices.Delete(p.All[page], offset, offset+size)
	sparse := len(p.All[page]) < p.capacity()/4 && len(p.All) > 1
	dealt = sparse || len(p.All[page]) == 0
	if dealt {
		from, to := p.windowAt(page)
		p.deal(from, to, 0)
	}
	return dealt
}

// Recode gives another length to items that all have the same. It calls code to fill in each from what it was.
func (p *Pages[T]) Recode(length int, code func(item, was []T)) {
	moved, old, oldLength := p.moving(0, len(p.All)), p.All, max(p.length, 1)
	p.All, p.length = nil, length
	// spare are the old pages that have been read, so that the list is never in memory twice.
	var spare [][]T
	for _, page := range old {
		for was := range slices.Chunk(page, oldLength) {
			if len(p.All) == 0 || len(p.All[len(p.All)-1])+length > p.capacity()-p.capacity()/32 {
				if len(spare) == 0 {
					spare = append(spare, make([]T, 0, p.capacity()))
				}
				p.All, spare = append(p.All, spare[0]), spare[1:]
			}
			last := &p.All[len(p.All)-1]
			*last = (*last)[:len(*last)+length]
			code((*last)[len(*last)-length:], was)
		}
		spare = append(spare, page[:0])
	}
	moved(len(p.All))
}

func (p *Pages[T]) windowAt(page int) (from, to int) {
	from = max(min(page-window/2, len(p.All)-window), 0)
	return from, min(from+window, len(p.All))
}

func (p *Pages[T]) moving(from, to int) (moved func(to int)) {
	if p.Moving == nil {
		return func(int) {}
	}
	return p.Moving(from, to)
}

// deal spreads the items of some pages evenly over as few as leave each a given room, and a little more.
func (p *Pages[T]) deal(from, to, room int) {
	p.scratch = p.gather(p.scratch[:0], from, to)
	p.dealScratch(from, to, room)
}

// gather appends the items of some pages to items.
func (p *Pages[T]) gather(items []T, from, to int) []T {
	for _, page := range p.All[from:to] {
		items = append(items, page...)
	}
	return items
}

// dealScratch is deal for the items in scratch, which take the place of those of the pages.
func (p *Pages[T]) dealScratch(from, to, room int) {
	moved, rest := p.moving(from, to), p.scratch
	most := p.capacity() - room
	usual := most - p.capacity()/64
	next := from
	for left := (len(rest) + usual - 1) / usual; len(rest) > 0; left, next = max(left-1, 1), next+1 {
		if next == to {
			p.All, to = slices.Insert(p.All, to, make([]T, 0, p.capacity())), to+1
		}
		n := p.cut(rest, (len(rest)+left-1)/left, most)
		p.All[next], rest = append(p.All[next][:0], rest[:n]...), rest[n:]
	}
	p.All = slices.Delete(p.All, next, to)
	if cap(p.scratch) > 2*window*p.capacity() {
		p.scratch = nil // Replace was given very many.
	}
	moved(next)
}

// cut returns the length of the first items of rest that make up a wanted length, or as much of it as is within most.
func (p *Pages[T]) cut(rest []T, wanted, most int) (n int) {
	if p.ItemSize == nil {
		length := max(p.length, 1)
		return min(wanted+length-1, most) / length * length
	}
	for n < wanted {
		size := p.ItemSize(rest[n:])
		if n+size > most {
			break
		}
		n += size
	}
	return n
}
