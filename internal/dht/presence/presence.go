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
	// Witnesses is how many a peer has. With half of the members lying, half as many leave one peer in 150 without
	// an honest one whom a reader can hear.
	Witnesses = wire.MaxWitnesses
	// So many members are expected within the distance at which every member should be a witness, and within that
	// beyond which none is taken for one.
	nearest, farthest = Witnesses / 2, 5 * Witnesses / 2
	// A peer may lack the IP version of all those around it. So bridges of its witnesses have both
	// versions, if there are so many among the bridgeReach closest members.
	bridges, bridgeReach = wire.MaxBridges, 256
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

// WitnessesOf returns the witnesses of the peer at position, for someone with the given IP versions. They are the
// closest members. If an attacker's IDs have pushed out one who is near, Count says that there are too many.
func WitnessesOf(m *membership.Members, position keyspace.Point, families rpc.Families) *wire.Found {
	// This is inlined, so that they can stay on the caller's stack.
	return new(witnessesIn(make([]wire.Contact, 0, Witnesses), m, position, families))
}

func witnessesIn(
	room []wire.Contact, m *membership.Members, position keyspace.Point, families rpc.Families,
) wire.Found {
	found, radius := wire.Found{Whole: m.Knows(position), Contacts: room}, m.Radius(nearest)
	for e := range m.Live(&m.Zone.Roster, position) {
		if found.Count == Witnesses {
			if position.To(e.Position) <= radius {
				found.Count++
			}
			break
		}
		found.Count++
		if addr := families.Pick(m.Addrs(e)); addr.IsValid() {
			found.Contacts = append(found.Contacts, wire.Contact{ID: e.ID(), Addr: addr})
		}
	}
	return found
}

// listOf returns the witnesses around position, and then those beyond them that have both IP versions.
func listOf(m *membership.Members, position keyspace.Point, families rpc.Families) *wire.Found {
	found := WitnessesOf(m, position, families)
	for closer, e := range bridgesOf(m, position) {
		if closer >= Witnesses {
			found.Contacts = append(found.Contacts, wire.Contact{ID: e.ID(), Addr: families.Pick(m.Addrs(e))})
		}
	}
	return found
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
