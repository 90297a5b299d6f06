package membership

import "github.com/lanternway/lanternway/internal/keyspace"

const (
	// A filter has bitsEach bits for an entry and sets probes of them, so that 1 entry in 18
	// is wrongly taken to be known. The next filter has another salt, and other errors.
	bitsEach, probes = 6, 4
	// minFilter bytes cost nothing, since a Sync is padded to that length anyway.
	minFilter = 280
	// sliceSize is the most entries that one filter covers.
	sliceSize = 500
)

// A filter is a Bloom filter of members at their latest dates.
type filter struct {
	bits []byte
	salt uint32
}

func newFilter(entries int, salt uint32) filter {
	return filter{make([]byte, max((entries*bitsEach+7)/8, minFilter)), salt}
}

func (f filter) add(e head) {
	h := f.hash(e)
	for i := range probes {
		bit := f.bit(h, i)
		f.bits[bit/8] |= 1 << (bit % 8)
	}
}

func (f filter) has(e head) bool {
	if len(f.bits) == 0 {
		return false
	}
	h := f.hash(e)
	for i := range probes {
		if bit := f.bit(h, i); f.bits[bit/8]>>(bit%8)&1 == 0 {
			return false
		}
	}
	return true
}

func (f filter) hash(e head) uint64 {
	return keyspace.Mix(uint64(e.Position) ^ keyspace.Mix(uint64(e.date)<<32|uint64(f.salt)))
}

// bit scales the ith 16 bits of a hash to the filter's length.
func (f filter) bit(hash uint64, i int) uint64 {
	return hash >> (16 * i) & 0xffff * uint64(8*len(f.bits)) >> 16
}
