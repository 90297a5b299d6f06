package pool

import (
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternway/lanternway/internal/dht/membership"
)

type leaf = membership.Leaf

// versions is how many a catalog has room for, for each leaf of the list.
const versions = 256

// A row has two bytes for each leaf, which are its number in a catalog. The peers of a zone pass through much the
// same leaves as news spreads. When a catalog is full they move to the next, and leave the outdated leaves behind.
// If that one fills before all have moved, they agree too little, and the rest go back to plain rows.
type row struct {
	numbers []uint16
	catalog *catalog
}

// A catalog numbers leaves. It is only ever added to, and is read without a lock.
type catalog struct {
	leaves []leaf
	// index is a hash table with open addressing, of numbers plus one.
	index []atomic.Uint32

	*shelf
	// serial counts the catalogs of one list, and used the leaves in this one.
	serial, used int
}

// A shelf has the latest catalog of one list. Its lock is held to add to any of them.
type shelf struct {
	sync.Mutex
	latest *catalog
}

var seed = maphash.MakeSeed()

// Row implements membership.Pool.
func (*Pool) Row(leaves []leaf) membership.Row {
	// The first has no spare room, since the row that all are cloned from keeps it alive.
	return newCatalog(new(shelf), 0, len(leaves)).rowOf(leaves)
}

func newCatalog(s *shelf, serial, size int) *catalog {
	size = min(size, math.MaxUint16)
	s.latest = &catalog{leaves: make([]leaf, size), index: make([]atomic.Uint32, 2*size), shelf: s, serial: serial}
	return s.latest
}

// rowOf returns a plain row if the leaves do not fit.
func (c *catalog) rowOf(leaves []leaf) membership.Row {
	numbers, fit := c.number(make([]uint16, 0, len(leaves)), leaves...)
	if !fit {
		return membership.NewRow(leaves)
	}
	return &row{numbers, c}
}

// number appends the numbers of some leaves, and reports whether there was room for those that are new.
func (c *catalog) number(numbers []uint16, leaves ...leaf) (_ []uint16, fit bool) {
	for _, l := range leaves {
		_, n := c.find(l)
		if n == 0 {
			n = c.add(l)
		}
		if n == 0 {
			return nil, false
		}
		numbers = append(numbers, uint16(n-1))
	}
	return numbers, true
}

// find returns the place in the index that is for l, and what is there.
func (c *catalog) find(l leaf) (place *atomic.Uint32, n uint32) {
	for i := maphash.Comparable(seed, l); ; i++ {
		place = &c.index[i%uint64(len(c.index))]
		n = place.Load()
		if n == 0 || c.leaves[n-1] == l {
			return place, n
		}
	}
}

// add returns l's number plus one, or 0 if there is no room.
func (c *catalog) add(l leaf) uint32 {
	c.Lock()
	defer c.Unlock()
	place, n := c.find(l)
	if n == 0 && c.used < len(c.leaves) {
		c.leaves[c.used] = l
		c.used++
		place.Store(uint32(c.used))
	}
	return place.Load()
}

// next returns the catalog after c, for a list of so many leaves, or nil if that has been filled too.
func (c *catalog) next(leaves int) *catalog {
	c.Lock()
	defer c.Unlock()
	switch c.latest.serial {
	case c.serial:
		return newCatalog(c.shelf, c.serial+1, leaves*versions)
	case c.serial + 1:
		return c.latest
	}
	return nil
}

func (r *row) At(i int) leaf { return r.catalog.leaves[r.numbers[i]] }

func (r *row) Clone() membership.Row { return &row{slices.Clone(r.numbers), r.catalog} }

func (r *row) Set(i int, l leaf) membership.Row {
	numbers, fit := r.catalog.number(make([]uint16, 0, 1), l)
	if !fit {
		return r.move(i, l)
	}
	r.numbers[i] = numbers[0]
	return r
}

func (r *row) Split(i int, parts []leaf) membership.Row {
	numbers, fit := r.catalog.number(nil, parts...)
	if !fit {
		return r.move(i, parts...)
	}
	r.numbers = slices.Concat(r.numbers[:i], numbers, r.numbers[i+1:])
	return r
}

// move returns r in the next catalog, with other leaves in the place of its ith.
func (r *row) move(i int, others ...leaf) membership.Row {
	leaves := make([]leaf, len(r.numbers), len(r.numbers)+len(others)-1)
	for j := range leaves {
		leaves[j] = r.At(j)
	}
	leaves = slices.Replace(leaves, i, i+1, others...)
	if next := r.catalog.next(len(leaves)); next != nil {
		return next.rowOf(leaves)
	}
	return membership.NewRow(leaves)
}
