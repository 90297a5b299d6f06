// Package census estimates how many peers a network has.
//
// Each sample is the distance from a secret random point to the nearest peer
// that answered. An attacker cannot crowd points that it does not know, and
// must stand nearly everywhere to shorten many samples. It can lengthen one by
// leading a search astray, so long samples count only as "long".
package census

import (
	"math"
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
)

const (
	// samples gives an error of about 7%.
	samples = 256
	// changed is more than twenty samples are likely to be off by.
	changed = 1.5
)

// A Census holds the latest samples. The zero value is empty.
type Census struct {
	gaps []float32 // shares of the key space, the oldest first
	size float64
}

// Add takes the distance from a random point to the nearest other peer.
func (c *Census) Add(gap keyspace.Distance) {
	if len(c.gaps) == samples {
		c.gaps = slices.Delete(c.gaps, 0, 1)
	}
	c.gaps, c.size = append(c.gaps, float32(max(gap, 1).Share())), 0
}

// Recount forgets all but the latest n samples if those show that the network
// has changed. Otherwise the many old ones are the better measure.
func (c *Census) Recount(n int) {
	latest := Census{gaps: c.gaps[max(len(c.gaps)-n, 0):]}
	if ratio := latest.Size() / c.Size(); ratio > changed || 1/ratio > changed {
		*c = latest
	}
}

// Size returns the estimate, which counts the peer itself, or 0 without samples.
func (c *Census) Size() float64 {
	if c.size != 0 || len(c.gaps) == 0 {
		return c.size
	}
	// Gaps are exponential. Their median gives the scale, which says where to
	// cut them off, and then this is the most likely rate.
	limit := 1.5 * float64(median(c.gaps)) / math.Ln2
	var met, searched float64
	for _, gap := range c.gaps {
		if searched += min(float64(gap), limit); float64(gap) < limit {
			met++
		}
	}
	c.size = 1 + met/searched
	return c.size
}

// median returns what sorting gaps would put in the middle. Positive floats are
// in the order of their bits, so it finds the answer a byte at a time.
func median(gaps []float32) float32 {
	found, rank := uint32(0), len(gaps)/2
	for shift := 24; shift >= 0; shift -= 8 {
		var counts [256]int
		for _, gap := range gaps {
			if b := (math.Float32bits(gap) ^ found) >> shift; b < 256 {
				counts[b]++
			}
		}
		b := uint32(0)
		for ; rank >= counts[b]; b++ {
			rank -= counts[b]
		}
		found |= b << shift
	}
	return math.Float32frombits(found)
}
