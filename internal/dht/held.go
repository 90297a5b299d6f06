package dht

import (
	"cmp"
	"fmt"
	"iter"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// DefaultQuota is for a peer that has all its records in memory, as most in a simulation do. It is room for
	// 74,000, which is 80 times a peer's share at full size.
	DefaultQuota = 25 << 20
	// DefaultStoreSize is the quota for one that has them on disk. It is room for 1.1 million, whose stubs are what
	// is left of 64 MiB beside the program, the marks and the garbage collector's slack.
	DefaultStoreSize = 372 << 20
	// DefaultResident is the Config.Resident that goes with it, and is 47,000 records.
	DefaultResident = 16 << 20
	// MaxReads is the most Output.Reads that are unanswered at any time.
	MaxReads = storage.MaxReads
)

// Fetched takes the answer to one of Output.Reads.
func (p *Peer) Fetched(now time.Time, reading disk.Reading) {
	p.setClock(now)
	p.server.Fetched(reading)
	p.env.RunDue()
}

// DiskErr returns why writes or reads fail, or soon may.
func (p *Peer) DiskErr() error { return cmp.Or(p.journal.Err(), p.journal.Low(), p.journal.ReadErr()) }

// Held yields the copies in a span that the peer holds for others.
func (p *Peer) Held(span wire.Span) iter.Seq[*storage.Brief] { return p.server.Briefs(span) }

// ReadHeld is a call for the records that the peer holds at some places.
func (p *Peer) ReadHeld(now time.Time, places []wire.Place) Call {
	c := p.open(now, wire.ForRepair)
	c.stop = func() {}
	points := make([]keyspace.Point, len(places))
	for i, place := range places {
		points[i] = place.Point
	}
	p.server.With(points, func(err error) {
		var result Result
		if err != nil {
			result.Err = fmt.Errorf("%w: %w", ErrBusy, err)
		}
		for _, place := range places {
			if held, ok := p.server.Get(place.Point, place.Owner); ok {
				result.Records = append(result.Records, held.Record)
			}
		}
		p.calls.tell(c, result)
	})
	return c.id
}

// Holds reports whether the peer holds any record of key in its own home.
func (p *Peer) Holds(key record.Key) bool { return p.server.Owners(key.Point(p.env.Network, 0)) > 0 }

// HoldsFrom reports whether one of those is by owner.
func (p *Peer) HoldsFrom(key record.Key, owner identity.Key) bool {
	place := wire.Place{Point: key.Point(p.env.Network, 0), Owner: record.TagOf(owner)}
	return !p.server.Lacks(wire.Listing{Place: place})
}

// HoldsVersion reports whether the peer holds exactly r.
func (p *Peer) HoldsVersion(r record.Record) bool {
	place := wire.Place{Point: r.Key().Point(p.env.Network, 0), Owner: r.Version().Owner}
	for held := range p.Held(wire.Span{First: place, Last: place}) {
		return held.Is(r)
	}
	return false
}
