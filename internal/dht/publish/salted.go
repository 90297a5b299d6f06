package publish

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/lanternway/lanternway/internal/dht/quorum"
	"github.com/lanternway/lanternway/internal/dht/replication"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/record"
)

// This file is for an offer whose home is full of an attacker's IDs.

// ErrObstructed comes with ErrFewHolders for a record that readers find at its salted homes, and that is
// not saved only because the closest members will not sign.
var ErrObstructed = errors.New("IDs crowd around the key, and will not sign")

// obstructed reports whether a crowd keeps the receipts from the offer, so that more time would hardly help.
func (o *offer) obstructed(w *quorum.Write) bool { return o.kind != repeated && w.Obstructed(o.shown) }

// A salting is the writing of the salted homes. It goes on beside the offer to home 0, since
// a Sybil there could otherwise have its own records at the salted homes first.
type salting struct {
	copier *replication.Copier
	// findable says that readers are sure to find the record, and over that all the homes have been written.
	findable, over bool
	err            error
	// then is set once the offer has only this to wait for.
	then func()
}

// salt begins to write the salted homes, unless that has been done.
func (o *offer) salt() {
	if o.salting != nil {
		return
	}
	s := &salting{then: func() {}}
	o.salting, s.copier = s, &replication.Copier{
		Finder: o.finder, Job: o.job, Records: []record.Record{o.record}, Preface: o.preface, Signed: true,
		Seen: func(r record.Record) { o.recall(r) },
		Findable: func() {
			s.findable = true
			s.then()
		},
	}
	s.copier.Salt(func(err error) {
		s.over, s.err = true, err
		s.then()
	})
}

// conclude ends an offer whose home 0 has come to err. A crowded one
// has the salted homes written even without its receipts, since readers will look there.
func (o *offer) conclude(err error) {
	obstructed := o.obstructed(o.result)
	if obstructed || o.lookup.Capacity(routing.Writers) == 0 {
		o.salt()
	}
	s := o.salting
	if s == nil {
		o.done(o, err)
		return
	}
	if obstructed {
		err = fmt.Errorf("%w; the record can be found at its other homes, but is %w", ErrObstructed, ErrFewHolders)
	}
	s.then = func() {
		// A caller who cannot have "saved" need not wait for the higher levels. The next try writes them.
		early := s.findable && obstructed && !background(o.job)
		if !s.over && !early {
			return
		}
		s.then = func() {}
		if obstructed {
			o.salted = s.copier.Receipts
		}
		o.done(o, cmp.Or(s.err, err))
	}
	s.then()
}
