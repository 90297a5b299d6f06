package peer

import (
	"iter"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keeper"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/marks"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/reach"
	"github.com/lanternway/lanternway/internal/recent"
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
	p.settleTable(s)
	f := p.standing.face(s.Address)
	f.votes.Assume(s.Address)
	f.public, f.works = s.Address, true
	if s.Reachable {
		f.evidence.Visit(now)
		f.open, p.standing.reachable, p.repairing.caughtUp = true, true, true
		p.standing.barriers[f.ip], p.repairing.veteran = reach.None, true
		p.settleKeeper(s)
	} else {
		f.evidence = reach.Shut(now.Add(p.jitter(reach.MaxProbe / 2)))
		p.standing.barriers[f.ip] = reach.NAT
	}
	for _, owned := range s.Owned {
		p.adopt(owned)
		p.marks.Restore(marks.Of(owned.Record))
	}
	p.joining.joined, p.joining.saved = true, p.table.Len()
	return p
}

// Estrange makes every peer a stranger again, so that a small network costs what
// a large one does. It forgets the puzzle's verdicts, and takes a new keyring for
// the same secret.
func (p *Peer) Estrange(keys identity.Keyring) {
	p.keys, p.codec = keys, wire.NewCodec(p.network, keys)
	p.worked = recent.New[identity.Key, work](checkedWork)
}

func (p *Peer) settleTable(s Surroundings) {
	for range 256 {
		point := keyspace.Point(p.rand.Uint64())
		for _, nearest := range s.Closest(point, 1) {
			p.surveyed(keyspace.Draw{Point: point}, nearest)
		}
	}
	p.resize()
	p.table.Settle(s.Closest)
	p.resize()
}

func (p *Peer) settleKeeper(s Surroundings) {
	records, n := s.Records(p.self.Position.Subtree(keyspace.Point(0).Depth(keyspace.Point(p.ball().Radius)))), 0
	for point := range records {
		if p.ball().Has(point) {
			n++
		}
	}
	copies := slices.Grow([]keeper.Copy(nil), n)
	for point, r := range records {
		if p.ball().Has(point) {
			copies = append(copies, keeper.Copy{
				Record: r, Point: point, Since: r.Issued().UnixMilli(), Until: r.Keep().Add(network.Skew).UnixMilli(),
			})
		}
	}
	p.keeper.Restore(copies)
}
