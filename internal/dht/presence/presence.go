// Package presence tells whether the owners of records are online.
//
// Most owners are behind NATs, where a reader cannot ask them. So each peer has witnesses: the
// members around its own position. It sends them a heartbeat, which is its signature of the time and its IPs.
// Members do so too, since within the time that a reader waits, a slow one cannot be told from one that has stopped.
//
// A witness can withhold a heartbeat and cannot forge one. So one honest witness shows that a
// peer is online, and no number of liars can show that for long after it has gone.
// Readers fill the IPs into all of the peer's records, so one heartbeat tells them of a move.
package presence

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Period is the time between two heartbeats, and Lifetime how long one counts. So one may be lost.
	Period, Lifetime = 25 * time.Second, 55 * time.Second
	// Witnesses is how many a peer has at least, and how many are expected within the radius that makes a member one.
	Witnesses = wire.MaxWitnesses / 2
	// farthest is how many members are expected within the distance beyond which none is taken for a witness.
	farthest = 4 * Witnesses
	// A peer may lack the IP version of all those around it. So bridges of its witnesses have both
	// versions, if there are so many among the bridgeReach closest members.
	bridges, bridgeReach = 4, 256
)

// A State is what is known of a peer. The states are in the order in which records are shown.
type State int8

// The states.
const (
	Online State = iota - 1
	Unknown
	Gone
)

// States are those of some owners. One that is left out is Unknown.
type States map[identity.Key]State

// Sort puts the records of those who are online first and of those who are gone last, and otherwise keeps their order.
func (s States) Sort(records []record.Record) {
	slices.SortStableFunc(records, func(a, b record.Record) int { return cmp.Compare(s[a.Owner()], s[b.Owner()]) })
}

// witnessesOf returns the witnesses of the peer at position, for someone with the given IP versions. They are all members within
// a radius, and at least the closest few, so an attacker who adds IDs there takes no honest member's place. If there are
// more than wire.MaxWitnesses, Count says so.
func witnessesOf(m *membership.Members, position keyspace.Point, families rpc.Families) *wire.Found {
	found, radius := &wire.Found{Whole: m.Knows(position)}, m.Radius(Witnesses)
	for e := range m.Live(&m.Zone.Roster, position) {
		if found.Count >= Witnesses && position.To(e.Position) > radius {
			break
		}
		if found.Count++; found.Count > wire.MaxWitnesses {
			break
		}
		if addr := families.Pick(m.Addrs(e)); addr.IsValid() {
			found.Contacts = append(found.Contacts, wire.Contact{ID: e.ID(), Addr: addr})
		}
	}
	return found
}

// addBridges adds to found, which has the witnesses around position, those beyond them that have both IP versions.
func addBridges(found *wire.Found, m *membership.Members, position keyspace.Point, families rpc.Families) {
	for closer, e := range bridgesOf(m, position) {
		if closer >= int(found.Count) && len(found.Contacts) < wire.MaxWitnesses {
			found.Contacts = append(found.Contacts, wire.Contact{ID: e.ID(), Addr: families.Pick(m.Addrs(e))})
		}
	}
}

// bridgesOf yields the members closest to position that have both IP versions, each with how many members are closer.
func bridgesOf(m *membership.Members, position keyspace.Point) iter.Seq2[int, membership.Entry] {
	return func(yield func(int, membership.Entry) bool) {
		closer, both := 0, 0
		for e := range m.Live(&m.Zone.Roster, position) {
			if hasBoth(e.Addrs()) {
				if both++; !yield(closer, e) || both == bridges {
					return
				}
			}
			if closer++; closer == bridgeReach {
				return
			}
		}
	}
}

func hasBoth(addrs [2]netip.AddrPort) bool {
	return addrs[wire.IPv4].IsValid() && addrs[wire.IPv6].IsValid()
}
