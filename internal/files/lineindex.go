package files

import (
	"cmp"
	"hash/maphash"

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
