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

// Subtree returns the first and last points that share depth bits with p.
func (p Point) Subtree(depth int) (first, last Point) {
	rest := Point(Everywhere >> depth)
	return p &^ rest, p | rest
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

// A Draw is a secret lottery among the peers around a point.
//
// Whoever is simply nearest can be robbed: an ID right beside a peer takes half of
// the points that it was nearest to, and each further ID half of the rest. In a
// draw every ID within reach has one ticket, wherever it stands.
type Draw struct {
	Point Point
	// Reach is one less than a power of two, or 0 for no lottery.
	Reach Distance
	Salt  uint64
}

// To returns the distance to q, were those within reach placed anew at random.
// The least wins, and is as short as the nearest of so many would be.
func (d Draw) To(q Point) Distance {
	if d.Point.To(q) > d.Reach {
		return d.Point.To(q)
	}
	high, low := bits.Mul64(uint64(q)^d.Salt, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low^uint64(d.Point), 0xd6e8feb86659fd93)
	return Distance(high^low) & d.Reach
}

// Compare orders a and b by To, the winner first.
func (d Draw) Compare(a, b Point) int { return cmp.Compare(d.To(a), d.To(b)) }
