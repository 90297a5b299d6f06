package routing

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Across is for a point around which enough members to save a record have only the IP version that we lack, and no bridge, a member with both,
// stands near enough to hold it. It returns the closest n of those members, and up to as many bridges that can ask them for us. Otherwise it returns nothing.
func (t *Table) Across(point keyspace.Point, n int) (beyond []keyspace.Point, bridges []wire.Contact) {
	m := t.members
	if !m.Knows(point) {
		return nil, nil
	}
	// This is a little less than the farthest that a bridge holds records, since its estimate of the network's size may differ.
	near, walked := keyspace.Ball{Centre: point, Radius: m.Radius(Rings * membership.HomeSize)}, 0
	// It holds so far only for members of our version. Without any, it holds no more than other members do.
	home, divided, nearBridge := keyspace.Ball{Centre: point, Radius: m.Radius(membership.HomeSize)}, false, false
	for e := range m.Live(&m.Zone.Roster, point) {
		walked++
		if !near.Has(e.Position) && len(beyond) < record.Quorum {
			return nil, nil
		}
		switch c, usable := m.Contact(e); {
		case !usable:
			beyond = append(beyond, e.Position)
		case !e.IsBridge():
			divided = divided || near.Has(e.Position)
		case t.Silent(e.Position) || t.Liar(e.Position):
		case home.Has(e.Position):
			return nil, nil
		default:
			bridges, nearBridge = append(bridges, c), nearBridge || near.Has(e.Position)
		}
		if divided && nearBridge {
			return nil, nil
		}
		if len(bridges) == n {
			break
		}
	}
	if len(beyond) < record.Quorum {
		return nil, nil
	}
	t.env.Spend(time.Duration(walked) * walkTime)
	return beyond[:min(len(beyond), n)], bridges
}
