package files

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/lanternway/lanternway/internal/snug"
)

// A lineIndex says where in a file the lines about a key may be, in 8 bytes for each line. The zero value is empty.
type lineIndex struct {
	// Each item has a hash of the key in its upper bits, and the offset in the lower. They are in order.
	pages snug.Pages[uint64]
}

const offsetBits = 36

var lineSeed = maphash.MakeSeed()

func lineItem(key string, offset int64) uint64 {
	return maphash.String(lineSeed, key)<<offsetBits | uint64(offset)
}

// seek returns where an item belongs.
func (x *lineIndex) seek(item uint64) (page, i int) {
	page, i, _ = x.pages.Search(func(other *uint64) int { return cmp.Compare(*other, item) })
	return page, i
}

func (x *lineIndex) add(key string, offset int64) {
	item := lineItem(key, offset)
	page, i := x.seek(item)
	x.pages.Insert(page, i, item)
}

// fill gives an empty index its first lines. Sorting them once is much quicker than adding each.
func (x *lineIndex) fill(lines map[string]keptName) {
	items := make([]uint64, 0, len(lines))
	for key, line := range lines {
		items = append(items, lineItem(key, line.offset))
	}
	slices.Sort(items)
	x.pages.Replace(0, items)
}

// find returns the offsets of the lines about key in order, and now and then one of another key.
func (x *lineIndex) find(key string) (offsets []int64) {
	first := lineItem(key, 0)
	for page, i := x.seek(first); page < len(x.pages.All); page, i = page+1, 0 {
		for _, item := range x.pages.All[page][i:] {
			if item>>offsetBits != first>>offsetBits {
				return offsets
			}
			offsets = append(offsets, int64(item-first))
		}
	}
	return offsets
}
