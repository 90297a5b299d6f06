// Package consign is an owner's side of delegated publishing, and package delegate is the other. It learns the members
// around some neighbouring keys, has delegates store the records on them, and checks the receipts that come back.
// docs/design/libraries.md has the whole exchange.
package consign

import (
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht/delegate"
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/quorum"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Needs is what a Sender uses of the rest of the peer.
type Needs struct {
	Finder lookup.Finder
	// Table and Delegate may be nil if only Cross is called.
	Table    *routing.Table
	Delegate *delegate.Delegate
	View     view.Source
	// ReservationTime returns how long a reservation gets to arrive.
	ReservationTime func() time.Duration
	// Contacted is told of each address that is sent to, and that the home's router may have no entry for.
	Contacted func()
}

// An Item is one record to be stored.
type Item interface {
	Record() record.Record
	Point() keyspace.Point
	// IsNew reports whether the record needs a place reserved at its holders.
	IsNew() bool
	// Prolongs reports whether it only renews a version that is saved.
	Prolongs() bool
	// Consigned takes what has come of the record. FallShort is called instead if delegates cannot store it, since its
	// home is unknown or crowded.
	Consigned(*Tally, *quorum.Write)
	FallShort()
}

// A Sender has one owner's records stored by delegates.
type Sender struct {
	Needs
	env *env.Env

	// kept are the districts that it has lately worked in.
	kept []*district
	// near are the delegates for the peer's own zone.
	near *panel
	// contacted has when each lister was last asked.
	contacted recent.Map[netip.AddrPort, time.Time]
}

// NewSender returns a Sender that knows no district yet.
func NewSender(n Needs) *Sender {
	return &Sender{Needs: n, env: n.Finder.Env, contacted: recent.New[netip.AddrPort, time.Time](entriesKept)}
}

// Send has the records of some neighbouring keys stored. One consignment is enough unless they are long.
func (s *Sender) Send(job *rpc.Job, items []Item) {
	s.withDistrict(job, items[0].Point(), func(d *district) {
		c := s.newConsignment(job, d)
		for _, item := range items {
			var home []wire.Prefix
			if d.question.District().Has(item.Point()) {
				home = d.home(item.Point(), s.Table.Size())
			}
			if len(home) == 0 {
				item.FallShort()
				continue
			}
			for !c.add(item, home) {
				c.start()
				c = s.newConsignment(job, d)
			}
		}
		c.start()
	})
}

// Forget drops the lists of members and the delegates that s has kept.
func (s *Sender) Forget() { s.kept, s.near = nil, nil }
