package sim

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/lab/plan"
)

// A census lists the first serving peers in order of position.
type census struct {
	positions []keyspace.Point
	ids       []plan.PeerID
	// starts says where each of the 2^depth subtrees begins. With about one
	// peer in each, a search costs a cache miss or two, not twenty.
	depth  int
	starts []int32
}

func (w *world) takeCensus() (c census) {
	for id, p := range w.Peers {
		if p.First && !p.NAT {
			c.ids = append(c.ids, plan.PeerID(id))
		}
	}
	slices.SortFunc(c.ids, func(a, b plan.PeerID) int {
		return cmp.Or(cmp.Compare(w.Peers[a].Position, w.Peers[b].Position), cmp.Compare(a, b))
	})
	c.depth = bits.Len(uint(len(c.ids)))
	c.starts = make([]int32, 1<<c.depth+1)
	for i, id := range c.ids {
		c.positions = append(c.positions, w.Peers[id].Position)
		c.starts[c.positions[i]>>(64-c.depth)+1]++
	}
	for i := 1; i < len(c.starts); i++ {
		c.starts[i] += c.starts[i-1]
	}
	return c
}

// walk visits the indexes of the peers, the closest to point first, for as
// long as visit returns true.
func (c *census) walk(point keyspace.Point, visit func(int) bool) {
	home := int(point >> (64 - c.depth))
	for distance := range 1 << c.depth {
		subtree := home ^ distance
		if !c.descend(point, int(c.starts[subtree]), int(c.starts[subtree+1]), visit) {
			return
		}
	}
}

// descend walks the peers from first up to end, which share a prefix.
func (c *census) descend(point keyspace.Point, first, end int, visit func(int) bool) bool {
	if first == end {
		return true
	}
	low, high := c.positions[first], c.positions[end-1]
	if low == high {
		return visit(first) && c.descend(point, first+1, end, visit)
	}
	bit := keyspace.Point(1) << (63 - low.Depth(high))
	middle, _ := slices.BinarySearch(c.positions[first:end], high&^(bit-1))
	if middle += first; point&bit == 0 {
		return c.descend(point, first, middle, visit) && c.descend(point, middle, end, visit)
	}
	return c.descend(point, middle, end, visit) && c.descend(point, first, middle, visit)
}

// closestTo returns the n first serving peers closest to point that asker can reach.
func (w *world) closestTo(point keyspace.Point, n int, asker plan.PeerID) []plan.PeerID {
	peers := make([]plan.PeerID, 0, n)
	w.settled.walk(point, func(i int) bool {
		if other := w.settled.ids[i]; other == asker || w.connected(asker, other) {
			peers = append(peers, other)
		}
		return len(peers) < n
	})
	return peers
}

// connected reports whether a request and its reply could pass between two peers.
func (w *world) connected(a, b plan.PeerID) bool {
	return !w.Links.Blocked(a, b) && !w.Links.Blocked(b, a)
}
