package table

import (
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A span is how far from a cell's point it takes to have wire.Packed peers, or 0 if
// that is not known. Extra IDs shorten it by as much wherever they stand, so they
// cannot hide in the gaps. It is in sixteenths of what a peer's share was at the
// time, so that it still holds when the whole network has grown or shrunk.
type span uint8

const (
	// usualSpan is the mean in shares, with those over longestSpan cut off. A search
	// that is led astray finds a long one.
	usualSpan, longestSpan = 7.8, 12
	// A region is judged by so many cells, and its middle by a few of them. Those
	// few count for less, since they often look dense by chance.
	regionCells, middleCells, middleWeight = 1 << narrowest, 4, 0.8
	// The sparsest eighth of the key space is luck times sparser than the rest by
	// chance. Past mostSwollen times, it is more likely that its peers have died.
	luck, mostSwollen = 1.06, 1.35
	// A young table judges a region by at least so many cells, however far they are.
	fewestCells = 6
)

func (t *Table) spanOf(d keyspace.Distance) span {
	if d == 0 {
		return 0
	}
	return span(max(16*min(float64(d)/float64(t.spacing), longestSpan), 1))
}

// spanAmong returns the span at point, where sorted are all the peers around it.
func (t *Table) spanAmong(sorted []slot, point keyspace.Point) (found span) {
	n := 0
	visitSorted(sorted, point, func(s *slot) bool {
		// The first is the one at point.
		if n++; n > wire.Packed {
			found = t.spanOf(point.To(s.position()))
		}
		return found == 0
	})
	return found
}

// toward returns what s becomes when a search finds another. It lengthens slowly,
// since a search that liars have captured misses the honest peers.
func (s span) toward(found span) span {
	if s == 0 || found < s {
		return found
	}
	return s + (found-s+3)/4
}

func (s span) shares() float64 { return float64(s) / 16 }

// A mean is of the spans that are known.
type mean struct{ sum, n float64 }

func (m *mean) add(s span) {
	if s != 0 {
		m.sum, m.n = m.sum+s.shares(), m.n+1
	}
}

// with returns the mean as if it had n more spans, all of the given length, so that a few prove little.
func (m mean) with(n, shares float64) float64 { return (m.sum + n*shares) / (m.n + n) }

// gauge measures what a span is where nobody attacks. Most tables find them short,
// since they lengthen slowly. And extra IDs that are spread over a large part of the key
// space swell the estimate of the network's size, and would hide behind that.
func (t *Table) gauge() {
	var all mean
	eighths := make([]mean, 0, 7)
	for depth, bucket := range t.buckets[:min(len(t.buckets), 3)] {
		for eighth := range slices.Chunk(bucket, len(bucket)>>(2-depth)) {
			var m mean
			for i := range eighth {
				m.add(eighth[i].span)
			}
			eighths, all = append(eighths, m), mean{all.sum + m.sum, all.n + m.n}
		}
	}
	typical := all.with(fewestCells, usualSpan)
	t.usual = min(typical, usualSpan)
	t.unattacked = t.usual
	for _, m := range eighths {
		t.unattacked = max(t.unattacked, min(m.with(max(regionCells-m.n, 0), typical)/luck, mostSwollen*t.usual))
	}
}

// Excess returns how many times its share of peers the region around point has,
// and at least 1. The surplus are Sybils.
func (t *Table) Excess(point keyspace.Point) float64 {
	if len(t.buckets) == 0 {
		return 1
	}
	// Cells of under eight shares have the same peers in their spans.
	overlap := max(t.cellDepth(min(t.self.Depth(point), len(t.buckets)-1))-(t.scale-3), 0)
	return max(t.BroadExcess(point), middleWeight*t.excessOf(middleCells<<overlap, point))
}

// BroadExcess is Excess without regard to the region's middle, so chance has little part in it.
func (t *Table) BroadExcess(point keyspace.Point) float64 {
	return max(t.excessOf(regionCells, point), 1)
}

// excessOf goes by so many cells of one bucket, the closest to point.
func (t *Table) excessOf(cells int, point keyspace.Point) float64 {
	if len(t.buckets) == 0 {
		return 1
	}
	depth := min(t.self.Depth(point), len(t.buckets)-1)
	bucket, closest := t.buckets[depth], t.index(depth, point)
	var m mean
	for i := 0; i < cells || i < len(bucket) && m.n < min(fewestCells, float64(cells)); i++ {
		m.add(bucket[closest^i].span)
	}
	return t.unattacked / m.with(min(max(float64(cells)-m.n, 0), 2), t.unattacked)
}

// crowdAround returns the crowd that the whole region around point amounts to, short of packed.
func (t *Table) crowdAround(point keyspace.Point) uint8 {
	return uint8(min(wire.Usual*t.Excess(point), wire.Packed-1))
}

func (t *Table) crowdOf(s *slot) uint8 {
	if t.cell(s.position()) != nil {
		if s.span == 0 {
			return 1
		}
		return uint8(min(wire.Usual*(wire.Packed-1)/s.span.shares()*t.usual/usualSpan, wire.Packed))
	}
	first, last := s.position().Subtree(keyspace.Point(0).Depth(keyspace.Point(t.spacing)))
	crowd := uint8(0)
	for i, _ := t.neighbourAt(first); i < len(t.neighbours) && t.neighbours[i].position() <= last && crowd < wire.Packed; i++ {
		if s.position().To(t.neighbours[i].position()) < t.spacing {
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
