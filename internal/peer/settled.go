package peer

import (
	"iter"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keeper"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Surroundings answer the questions that a joining peer would put to the
// network, so that a simulation need not spend its time on two million joins.
type Surroundings struct {
	// Address is how the peer looks from outside, and Reachable whether
	// strangers can reach it there.
	Address   netip.AddrPort
	Reachable bool
	// RoundTrip is the time to a contact and back.
	RoundTrip func(*wire.Contact) time.Duration
	// Closest returns the n serving peers closest to point that would answer
	// this one, the closest first, without itself. The peer keeps the pointers
	// and not the slice.
	Closest func(point keyspace.Point, n int) []*wire.Contact
	// Records yields the saved records whose keys lie from first to last, with
	// their points. They count as held since they were issued.
	Records func(first, last keyspace.Point) iter.Seq2[keyspace.Point, record.Record]
	// Owned is what the peer has published, its address record included.
	Owned []Owned
}

// NewSettled returns a peer as it would be some time after joining.
func NewSettled(now time.Time, cfg Config, s Surroundings) *Peer {
	p := newPeer(now, cfg)
	p.address.public = s.Address
	if neighbours := s.Closest(p.self.Position, keyspace.K); len(neighbours) > 0 {
		p.settleTable(s, neighbours)
		if s.Reachable {
			p.settleKeeper(s, p.self.Position.Depth(neighbours[len(neighbours)-1].Position))
		}
	}
	for _, owned := range s.Owned {
		p.adopt(owned)
		p.marks.set(markOf(owned.Record), owned.Record.Seq())
	}
	p.joining.joined, p.joining.interval, p.joining.savedLen = true, maxRejoin, p.table.Len()
	p.after(time.Duration(p.rand.Int64N(int64(maxRejoin))), p.join)
	p.startUpkeep()
	return p
}

func (p *Peer) settleTable(s Surroundings, neighbours []*wire.Contact) {
	meet := func(contacts []*wire.Contact) {
		for _, c := range contacts {
			p.table.Answered(p.now.Add(-time.Duration(p.rand.Int64N(int64(maxRejoin)))), c)
		}
	}
	meet(neighbours)
	for depth := range p.depth() {
		for range 2 * keyspace.K {
			meet(s.Closest(p.self.Position^keyspace.Point((p.rand.Uint64()|1<<63)>>depth), 1))
		}
	}
}

// settleKeeper takes the records for which the peer is among the closest K.
func (p *Peer) settleKeeper(s Surroundings, depth int) {
	// All the peers of a bucket are closer to a key than we are, or none: it
	// depends on whether the key differs from our position at that depth.
	var sizes [65]int
	for _, c := range s.Closest(p.self.Position, 8*keyspace.K) {
		sizes[p.self.Position.Depth(c.Position)]++
	}
	var copies []keeper.Copy
	for point, r := range s.Records(p.self.Position.Subtree(max(depth-1, 0))) {
		closer := 0
		for d := max(depth-1, 0); d < 64; d++ {
			closer += sizes[d] * int(point.To(p.self.Position)<<d>>63)
		}
		if closer < keyspace.K {
			copies = append(copies, keeper.Copy{
				Record: r, Point: point, Since: r.Issued().UnixMilli(), Until: r.Keep().Add(network.Skew).UnixMilli(),
			})
		}
	}
	p.keeper.Restore(slices.Clone(copies))
}
