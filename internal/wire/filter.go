package wire

import "github.com/lanternway/lanternway/internal/keyspace"

// FilterSize is the bytes that a Filter takes.
const FilterSize = 64

// A Filter is a Bloom filter of points. One with 30 points passes 1% of all others, and one with a thousand nearly all.
// Its bits are inverted, so the zero Filter passes every point.
type Filter [FilterSize]byte

// EmptyFilter returns a Filter that passes no point.
func EmptyFilter() (f Filter) {
	for i := range f {
		f[i] = 0xff
	}
	return f
}

// Add makes f pass a point.
func (f *Filter) Add(point keyspace.Point) {
	for _, bit := range filterBits(point) {
		f[bit/8] &^= 1 << (bit % 8)
	}
}

// Passes reports whether a point may have been added to f.
func (f *Filter) Passes(point keyspace.Point) bool {
	for _, bit := range filterBits(point) {
		if f[bit/8]>>(bit%8)&1 == 1 {
			return false
		}
	}
	return true
}

// filterBits needs no hash, since a point is one. The points of one member share only their highest bits.
func filterBits(point keyspace.Point) [2]keyspace.Point {
	const bits = 8 * FilterSize
	return [2]keyspace.Point{point % bits, point / bits % bits}
}
