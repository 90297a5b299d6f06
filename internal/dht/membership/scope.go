package membership

import (
	"math"
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
)

const (
	// A zone is halved once it has more than maxZone members, and doubled once it has fewer
	// than minZone. The gap keeps a peer from changing its mind over and over.
	maxZone, minZone = 10_000, 4_000
	// minContacts is the fewest members that a column is meant to have in each zone. A lookup
	// asks 20, and the rest are for when those are gone or outnumbered.
	minContacts = 28
)

// A Shape says how a peer divides the network. Each peer chooses its own, from its estimate of
// the network's size. Zones and columns nest, so peers that choose differently still overlap.
type Shape struct {
	// ZoneBits is how many leading bits of their positions the members of a zone share, and
	// ColumnBits how many trailing bits those of a column do.
	ZoneBits, ColumnBits int
}

// ShapeFor returns the shape of a peer that finds a network of the given size.
func ShapeFor(size float64) Shape { return Shape{}.resized(size) }

func (s Shape) resized(size float64) Shape {
	zone := func() float64 { return math.Ldexp(size, -s.ZoneBits) }
	for zone() > maxZone {
		s.ZoneBits++
	}
	for zone() < minZone && s.ZoneBits > 0 {
		s.ZoneBits--
	}
	for s.Contacts(size) > 2.25*minContacts {
		s.ColumnBits++
	}
	for s.Contacts(size) < minContacts && s.ColumnBits > 0 {
		s.ColumnBits--
	}
	return s
}

// NarrowestZone returns the most ZoneBits that a peer may have in a network of the given size.
func NarrowestZone(size float64) int { return max(math.Ilogb(size/minZone), 0) }

// Contacts returns how many members a column should have in each zone.
func (s Shape) Contacts(size float64) float64 { return math.Ldexp(size, -s.ZoneBits-s.ColumnBits) }

// SameColumn reports whether two positions end in the same so many bits.
func SameColumn(a, b keyspace.Point, bits int) bool { return (a^b)&(1<<bits-1) == 0 }

// estimateParts is how many parts a list is cut into for counting.
const estimateParts = 16

// evenCount counts the members in a subtree, but no part of it for much more than the
// median part. So IDs count only if they are spread out, and a crowd around one key adds nothing.
func evenCount(r *Roster, subtree keyspace.Range) int { return evenly(subtree, r.Count) }

// evenly is evenCount for any way to count the members in a part.
func evenly(subtree keyspace.Range, countIn func(keyspace.Range) int) (n int) {
	var counts [estimateParts]int
	width := (subtree.Last-subtree.First)/estimateParts + 1
	for i := range counts {
		first := subtree.First + keyspace.Point(i)*width
		counts[i] = countIn(keyspace.Range{First: first, Last: first + width - 1})
	}
	slices.Sort(counts[:])
	// Chance alone hardly ever takes a part four standard deviations above the median.
	median := counts[estimateParts/2]
	most := median + int(4*math.Sqrt(float64(median+2)))
	for _, count := range counts {
		n += min(count, most)
	}
	return n
}

// OutOfReach returns the share of the zone's members who have only an IP version that the peer lacks.
func (m *Members) OutOfReach() float64 {
	unusable := evenly(m.Zone.within, func(part keyspace.Range) (n int) {
		for e := range m.Zone.In(part) {
			if _, usable := m.Contact(e); !usable {
				n++
			}
		}
		return n
	})
	return float64(unusable) / float64(max(evenCount(&m.Zone.Roster, m.Zone.within), 1))
}
