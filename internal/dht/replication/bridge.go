package replication

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// Members who have only IPv4 and those who have only IPv6 cannot compare, and an owner or a reader with one version reaches
// only one kind. A home of both kinds is held together by its bridges, the members with both versions. If it has too few, the closest ones outside it stand in.

const (
	// bridges is how many of them hold each key. Any one may be a liar.
	bridges = 3
	// One who stands in shares a small part of its keys with each neighbour, so it has bridgeSessions more in each tick.
	bridgeSessions = 2 * farthest
	// Each member of such a home goes to one of them in one tick of bridgeTicks. The rest of its kind copy from it.
	bridgeTicks = 3
)

// divided reports whether some members in a range have only one IP version, and some only the other.
func (r *Repairer) divided(within keyspace.Range) bool {
	var only [2]bool
	for e := range r.members.Zone.In(within) {
		for v, addr := range e.Addrs() {
			only[v] = only[v] || addr.IsValid() && !e.IsBridge() && e.Live(r.env.Now())
		}
	}
	return only == [2]bool{true, true}
}

// span returns how far from the peer it holds records as a bridge, or 0.
func (r *Repairer) span() keyspace.Distance {
	if self, listed := r.members.Get(r.env.Self.Position); !listed || !self.IsBridge() || !r.divided(r.around().Hull()) {
		return 0
	}
	return r.reach(bridges, membership.Entry.IsBridge)
}

// across returns whom to compare with in this tick beside the usual, for the sake of homes that are divided.
func (r *Repairer) across(present []wire.Contact) (contacts []wire.Contact) {
	usual := r.members.Radius(heldSize)
	if r.span() > usual {
		return env.Draw(r.env.Rand, slices.Clone(present), bridgeSessions)
	}
	if self, _ := r.members.Get(r.env.Self.Position); self.IsBridge() || !r.divided(r.Ball().Hull()) || r.env.Rand.IntN(bridgeTicks) > 0 {
		return nil
	}
	around, far := r.around(), false
	for e := range r.members.Live(&r.members.Zone.Roster, around.Centre) {
		if len(contacts) == bridges || !around.Has(e.Position) {
			break
		}
		if c, ok := r.members.Contact(e); ok && e.IsBridge() && !r.table.Silent(e.Position) {
			contacts, far = append(contacts, c), around.Centre.To(e.Position) > usual
		}
	}
	if !far && len(contacts) == bridges {
		return nil
	}
	return env.Draw(r.env.Rand, contacts, 1)
}
