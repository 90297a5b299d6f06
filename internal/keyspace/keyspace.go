// Package keyspace is the geometry that peers and keys share: 64-bit points
// under the XOR metric.
//
// Sixty-four bits are enough because a point only decides who is near whom.
// Peers and records are told apart by their full keys.
package keyspace

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
)

// K is the brief's k: a record belongs on the K peers closest to its key.
const K = 20

// A Point is where a peer stands or a key lives.
type Point uint64

// A Distance is how far apart two points are.
type Distance uint64

// Everywhere is the radius that holds the whole key space.
const Everywhere Distance = math.MaxUint64

// To returns the distance from p to q.
func (p Point) To(q Point) Distance { return Distance(p ^ q) }

// Compare orders a and b by their distance from p, the closer first.
func (p Point) Compare(a, b Point) int { return cmp.Compare(p.To(a), p.To(b)) }

// Depth returns how many leading bits p and q share.
func (p Point) Depth(q Point) int { return bits.LeadingZeros64(uint64(p ^ q)) }

// Subtree returns the points that share their first depth bits with p.
func (p Point) Subtree(depth int) Range {
	rest := Point(Everywhere >> depth)
	return Range{p &^ rest, p | rest}
}

func (p Point) String() string { return fmt.Sprintf("%016x", uint64(p)) }

// Share returns the part of the key space that lies within d of any point.
func (d Distance) Share() float64 { return float64(d) / (1 << 64) }

// Radius returns the distance from a point within which n peers are expected,
// in a network of the given size.
func Radius(n, size float64) Distance {
	if n >= size {
		return Everywhere
	}
	return Distance(n / size * (1 << 64))
}

// Times returns d multiplied by factor, or Everywhere if that is less.
func (d Distance) Times(factor float64) Distance { return Radius(d.Share()*factor, 1) }

// A Ball is the points within a radius of a centre.
type Ball struct {
	Centre Point
	Radius Distance
}

// Has reports whether point is in b.
func (b Ball) Has(point Point) bool { return b.Centre.To(point) <= b.Radius }

// Misses reports whether b has no point of the smallest subtree that holds both first and last.
func (b Ball) Misses(first, last Point) bool {
	return b.Centre.To(first)&^(Everywhere>>first.Depth(last)) > b.Radius
}

// Hull returns the smallest subtree that holds b.
func (b Ball) Hull() Range { return b.Centre.Subtree(bits.LeadingZeros64(uint64(b.Radius))) }

// A Range is the points from First to Last in numerical order, both included.
type Range struct{ First, Last Point }

// All is the whole key space.
var All = Range{Last: math.MaxUint64}

// Has reports whether point is in r.
func (r Range) Has(point Point) bool { return r.First <= point && point <= r.Last }

// Covers reports whether all of other is in r.
func (r Range) Covers(other Range) bool { return r.First <= other.First && other.Last <= r.Last }

// Share returns the part of the key space that r is.
func (r Range) Share() float64 { return (float64(r.Last-r.First) + 1) / (1 << 64) }

// Pick returns a point of r, drawn evenly.
func (r Range) Pick(random *rand.Rand) Point {
	if r == All {
		return Point(random.Uint64())
	}
	return r.First + Point(random.Uint64N(uint64(r.Last-r.First)+1))
}

// Mix scrambles x, so that every bit of the result depends on every bit of x. With a
// salt that others cannot foresee it serves as a cheap keyed hash. It is the last step of SplitMix64.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
