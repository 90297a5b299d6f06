package dht

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file has what a peer does as a public gateway, and as the client of some.

// OnOutdated has tell called whenever earlier answers under a key may have gone out of date: the peer has seen a newer
// version than it had, or has signed or saved one of its own. tell must not call the peer.
func (p *Peer) OnOutdated(tell func(record.Key)) {
	p.reader.Marks.Outdated = tell
	earlier := p.publisher.OnSaved
	p.publisher.OnSaved = func(r record.Record, receipts []record.Receipt) {
		tell(r.Key())
		if earlier != nil {
			earlier(r, receipts)
		}
	}
}

// Accept marks records that the caller has verified itself. Once that is durable, it gives those that may be shown.
func (p *Peer) Accept(now time.Time, records []record.Record) Call {
	p.Wake(now)
	c, marks := p.calls.add(wire.ForLookup), p.reader.Marks
	marks.Raise(records, func(err error) {
		r := Result{Err: err}
		if err == nil {
			r.Records = marks.Returnable(slices.Clone(records))
		}
		p.calls.tell(c, r)
	})
	return c.id
}

// Unheard returns for how long no other peer has answered this one, which may be a light client.
func (p *Peer) Unheard(now time.Time) time.Duration {
	if p.guide != nil {
		return now.Sub(p.env.Now().Add(-p.guide.Unheard())) // A sum would overflow if nobody ever has.
	}
	return p.Unanswered(now)
}
