package sim

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/plan"
)

// lists are the zones and columns that the peers of a settled start begin with. They have
// the first serving peers, and as many who have left and are still listed as the churn explains.
type lists struct {
	size           float64
	shape          membership.Shape
	zones, columns []membership.Roster
}

func (l *lists) zoneOf(position keyspace.Point) membership.Roster {
	return l.zones[position>>(64-l.shape.ZoneBits)].Clone()
}

func (l *lists) columnOf(position keyspace.Point) membership.Roster {
	if l.shape.ZoneBits == 0 {
		return membership.Roster{}
	}
	return l.columns[position&(1<<l.shape.ColumnBits-1)].Clone()
}

func (w *world) listMembers() {
	l, members := &w.settled.lists, w.firstMembers()
	l.size = float64(len(members))
	for _, id := range w.settled.ids {
		if w.eclipses(id) {
			l.size-- // Peers do not count IDs that stand together.
		}
	}
	l.shape = membership.ShapeFor(l.size)
	zones, columns := make([][]wire.Announcement, 1<<l.shape.ZoneBits), make([][]wire.Announcement, 1<<l.shape.ColumnBits)
	for _, a := range members {
		zone, column := a.Position>>(64-l.shape.ZoneBits), a.Position&(1<<l.shape.ColumnBits-1)
		zones[zone], columns[column] = append(zones[zone], a), append(columns[column], a)
	}
	for _, zone := range zones {
		l.zones = append(l.zones, membership.NewPooledRoster(&w.pool, zone, 0))
	}
	for _, column := range columns {
		l.columns = append(l.columns, membership.NewPooledRoster(&w.pool, column, l.shape.ColumnBits))
	}
}

// firstMembers returns the announcements that are live at the beginning, in order of position.
func (w *world) firstMembers() []wire.Announcement {
	ids, begin, honest := w.settled.ids, epoch.Add(w.begin), 0
	members := make([]wire.Announcement, len(ids))
	w.crew.runOnAll(maxShards, func(part int) {
		for i := part * len(ids) / maxShards; i < (part+1)*len(ids)/maxShards; i++ {
			members[i], _ = w.firstChain(w.firstContact(ids[i])).At(begin)
		}
	})
	for _, id := range ids {
		if w.Peers[id].Honest() {
			honest++
		}
	}
	dice := rand.New(rand.NewPCG(w.Scenario.Seed, 1))
	for i := range plan.PeerID(float64(honest) * w.Scenario.Churn.PerHour * membership.Lifetime.Hours()) {
		left := begin.Add(-time.Duration(dice.Int64N(int64(membership.Lifetime))))
		if a, _ := w.firstChain(w.departed(firstDeparted + i)).At(left); membership.Live(a, begin) {
			members = append(members, a)
		}
	}
	slices.SortFunc(members, func(a, b wire.Announcement) int { return cmp.Compare(a.Position, b.Position) })
	return slices.CompactFunc(members, func(a, b wire.Announcement) bool { return a.Position == b.Position })
}

// firstChain returns the announcement that a member signed some hours before the beginning.
func (w *world) firstChain(c wire.Contact) membership.Chain {
	age := 5 + uint32(keyspace.Mix(c.Key.Prefix())%(2*membership.ChainLength-5))
	return membership.NewChain(w.rules.ID(), &standIn{c.Key}, c.ID, [2]netip.AddrPort{c.Addr}, membership.EpochAt(c.Position, epoch.Add(w.begin))-age)
}

// firstDeparted is the number of the first peer that left before the run. No plan has as many peers.
const firstDeparted plan.PeerID = 12_000_000

// departed returns who such a peer was.
func (w *world) departed(id plan.PeerID) wire.Contact {
	secret := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(id)), w.Scenario.Seed))
	self := identity.ID{Key: standInKey(secret, id), Position: keyspace.Point(binary.BigEndian.Uint64(secret[8:]))}
	return wire.Contact{ID: self, Addr: addressOf(id, int32(id))}
}
