package table

import (
	"math"
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A span is how far from a cell's point it takes to have wire.Packed peers, counted
// in eighths of a halving of the key space, or 0 if that is not known. Extra IDs
// shorten it by as much wherever they stand, so they cannot hide in the gaps.
type span uint8

const (
	// usualSpan is the mean in peers' shares, with those over longestSpan cut off.
	// A search that is led astray finds a long one.
	usualSpan, longestSpan = 7.8, 12
	// luck is how much sparser than the rest the sparsest eighth is by chance.
	luck = 1.06
	// A region is judged by so many cells, and its middle by a few of them. Those
	// few count for less, since they often look dense by chance.
	regionCells, middleCells, middleWeight = 1 << narrowest, 4, 0.8
)

func spanOf(d keyspace.Distance) span {
	return span(min(max(math.Round(-8*math.Log2(d.Share())), 1), math.MaxUint8))
}

// lengths holds each span as a part of the key space.
var lengths = func() (lengths [math.MaxUint8 + 1]float64) {
	for s := range lengths {
		lengths[s] = math.Exp2(-float64(s) / 8)
	}
	return lengths
}()

// shares returns the length of s in peers' shares.
func (t *Table) shares(s span) float64 {
	if s == 0 {
		return usualSpan
	}
	return min(lengths[s]/t.share, longestSpan)
}

// gauge measures an honest network's share of the key space for each peer. IDs that
// are spread over a large part of it swell the estimate of its size, and would hide
// behind that, so it goes by the sparsest eighth.
func (t *Table) gauge() {
	t.share = t.spacing.Share()
	sparsest := 0.0
	for depth, bucket := range t.buckets[:min(len(t.buckets), 3)] {
		for eighth := range slices.Chunk(bucket, len(bucket)>>(2-depth)) {
			sum := 0.0
			for i := range eighth {
				sum += t.shares(eighth[i].span)
			}
			sparsest = max(sparsest, sum/float64(len(eighth))/usualSpan)
		}
	}
	t.share *= max(sparsest/luck, 1)
}

// Excess returns how many times its share of peers the region around point has,
// and at least 1. The surplus are Sybils.
func (t *Table) Excess(point keyspace.Point) float64 {
	return max(t.excessOf(regionCells, point), middleWeight*t.excessOf(middleCells, point), 1)
}

// excessOf goes by so many cells of one bucket, the closest to point.
func (t *Table) excessOf(cells int, point keyspace.Point) float64 {
	if len(t.buckets) == 0 {
		return 1
	}
	depth := min(t.self.Depth(point), len(t.buckets)-1)
	closest, sum := t.index(depth, point), 0.0
	for i := range cells {
		sum += t.shares(t.buckets[depth][closest^i].span)
	}
	return usualSpan * float64(cells) / sum
}

// crowdAround returns the crowd that the whole region around point amounts to, short of packed.
func (t *Table) crowdAround(point keyspace.Point) uint8 {
	return uint8(min(wire.Usual*t.Excess(point), wire.Packed-1))
}

func (t *Table) crowdOf(s *slot) uint8 {
	if t.cell(s.point) != nil {
		return uint8(min(wire.Usual*(wire.Packed-1)/t.shares(s.span), wire.Packed))
	}
	first, last := s.point.Subtree(keyspace.Point(0).Depth(keyspace.Point(t.spacing)))
	crowd := uint8(0)
	for i, _ := t.neighbourAt(first); i < len(t.neighbours) && t.neighbours[i].point <= last && crowd < wire.Packed; i++ {
		if s.point.To(t.neighbours[i].point) < t.spacing {
			crowd++
		}
	}
	return max(crowd, 1)
}

// Cramped returns how much of the key space within radius of point belongs to
// contacts whose crowd is at least the given one, in peers' shares.
func (t *Table) Cramped(point keyspace.Point, radius keyspace.Distance, crowd uint8) (shares float64) {
	if crowd < wire.Packed && wire.Usual*t.excessOf(regionCells, point) >= float64(crowd) {
		return float64(radius) / float64(t.spacing)
	}
	for s := range t.outward(point) {
		if point.To(s.contact.Position) >= radius {
			break
		}
		if n := t.crowdOf(s); n >= crowd {
			// A packed stretch may hold twice as many as are counted.
			shares += 1 / float64(n+n/wire.Packed*wire.Packed/2)
		}
	}
	return shares
}
