package routing

import (
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file has what the owner of a library, its delegates and its holders need of their lists.

// fullBlock is the most members that a block of a district lists. It has six or fewer on average.
const fullBlock = 2 * membership.HomeSize

// ServeLocate answers a Locate.
func (t *Table) ServeLocate(q *rpc.Inquiry, m *wire.Locate) {
	located, known := t.Locate(m)
	if !known || wire.EmptyLocatedSize+len(located.Members)*wire.PrefixSize > q.Room {
		q.Refuse(wire.TooFar)
		return
	}
	q.Reply(located)
}

// Locate returns where the members of a district stand, if all of it is in our zone.
func (t *Table) Locate(m *wire.Locate) (_ *wire.Located, known bool) {
	district, located := m.District(), new(wire.Located)
	if !t.members.Knows(district.First) || !t.members.Knows(district.Last) {
		return nil, false
	}
	first := district.First
	for range 1 << wire.DistrictBlockBits {
		block := first.Subtree(m.Depth + wire.DistrictBlockBits)
		if t.members.Zone.Count(block) > fullBlock || t.Crowded(first) {
			located.Crowded |= m.Block(first)
		} else {
			located.Members = t.appendPrefixes(located.Members, block)
		}
		first = block.Last + 1
	}
	t.spendOnWalk(len(located.Members))
	return located, true
}

func (t *Table) appendPrefixes(prefixes []wire.Prefix, block keyspace.Range) []wire.Prefix {
	for e := range t.members.Zone.In(block) {
		prefix := wire.PrefixOf(e.Position)
		repeated := len(prefixes) > 0 && prefixes[len(prefixes)-1] == prefix
		if e.Live(t.env.Now()) && !repeated {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

// At returns how to reach the member of our zone whose position begins with a prefix.
func (t *Table) At(prefix wire.Prefix) (wire.Contact, bool) {
	for e := range t.members.Zone.In(prefix.Range()) {
		if e.Live(t.env.Now()) {
			return t.members.Contact(e)
		}
	}
	return wire.Contact{}, false
}

// Reach returns the greatest distance from a point within which we list no more than keyspace.K members. It is 0 for a
// point beyond our zone.
func (t *Table) Reach(point keyspace.Point) keyspace.Distance {
	if !t.members.Knows(point) {
		return 0
	}
	t.spendOnWalk(keyspace.K)
	closer := 0
	for e := range t.members.Live(&t.members.Zone.Roster, point) {
		if closer == keyspace.K {
			return point.To(e.Position) - 1
		}
		closer++
	}
	return keyspace.Everywhere
}
