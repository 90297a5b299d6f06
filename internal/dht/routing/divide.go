package routing

import (
	"slices"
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
		switch {
		case !m.Usable(e):
			beyond = append(beyond, e.Position)
		case !e.IsBridge():
			divided = divided || near.Has(e.Position)
		case t.Silent(e.Position) || t.Liar(e.Position):
		case home.Has(e.Position):
			return nil, nil
		default:
			c, _ := m.Contact(e)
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

// Majority is for a peer whose IP version under two fifths of the members have alone, while most have only the other.
// It returns the n of those who are closest to a point, and adds to bridges until that has n. For any other peer it
// returns no member.
func (t *Table) Majority(point keyspace.Point, n int, bridges []wire.Contact) ([]keyspace.Point, []wire.Contact) {
	m := t.members
	if !m.Knows(point) {
		return nil, bridges
	}
	var beyond []keyspace.Point
	walked, ours, theirs := 0, 0, 0
	for e := range m.Live(&m.Zone.Roster, point) {
		walked++
		switch {
		case !m.HasContact(e):
			if len(beyond) < n {
				beyond = append(beyond, e.Position)
			}
			theirs++
		case !e.IsBridge():
			ours++
		case len(bridges) < n && !t.Liar(e.Position):
			if c, _ := m.Contact(e); !slices.Contains(bridges, c) {
				bridges = append(bridges, c)
			}
		}
		// Nearly every peer is on the larger side, and two homes are enough to see that.
		if walked >= 2*membership.HomeSize && 4*theirs < walked {
			break
		}
	}
	t.env.Spend(time.Duration(walked) * walkTime)
	if 2*theirs <= walked || 5*ours >= 2*walked {
		return nil, bridges
	}
	return beyond, bridges
}
