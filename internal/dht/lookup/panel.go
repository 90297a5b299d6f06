package lookup

import (
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rollcall"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// Among over fewToCall members, a panel costs a light client more than the lookup itself. A first page with records
// then comes without one, and has a cursor.
const fewToCall = 128

// A Panel calls the roll for a light client, which has no list.
type Panel interface {
	// CallRoll is as rollcall.Roll.Call.
	CallRoll(call rollcall.Call, from Listing, done func(passed bool)) (stop func())
	// Linked returns the count in the client's link, which stands in for a roll.
	Linked() float64
}

// A Listing is what a lookup has learned of the network.
type Listing struct {
	// Listers have said that they know the zone of Point. They are in random order.
	Point   keyspace.Point
	Listers []wire.Contact
	// These are of the sizes that they have given for the network.
	MedianSize, LargestSize float64
}

// callPanel is callRoll for a light client. That has to wait until its lookup is settled, since it needs the listers.
func (l *Lookup) callPanel() {
	if l.Panel != nil && l.stage == uncalled {
		l.stage = calling
		l.leaveRoll = l.call(rollcall.Call{Bar: rollcall.ToDeny, Witnesses: true}, l.called)
	}
}

func (l *Lookup) listing() Listing {
	lists, listers := &l.discovery.lists, l.Listers()
	return Listing{
		Point: l.plan.Point, Listers: env.Draw(l.Env.Rand, listers, len(listers)),
		MedianSize: lists.medianSize(), LargestSize: lists.largestSize(),
	}
}
