package publish

import (
	"errors"
	"fmt"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/replication"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/record"
)

// This file is for an offer whose home is full of an attacker's IDs.

// ErrObstructed comes with ErrFewHolders for a record that readers find at its salted homes, and that is
// not saved only because the closest members will not sign.
var ErrObstructed = errors.New("IDs crowd around the key, and will not sign")

// obstructed reports whether a crowd keeps the receipts from the offer, so that more time would hardly help. One
// that is silent is waited out only if all of it can be asked, since nothing less shows that it is out of reach.
func (o *offer) obstructed() bool {
	l := o.lookup
	if o.shortfall() == nil {
		return false
	}
	if l.Crowded() {
		return !l.Canvassed() || refusers(o.byDistance()) > maxUnsigned
	}
	// Readers rely on this home, so its other members must have the record. And the refusers must be
	// an addition to it, or they may be honest members who are about to catch up.
	inExcess := routing.Writers.Capacity(len(l.Members())) != routing.AnyNumber
	return inExcess && o.shown && len(o.receipts) >= record.Quorum && refusers(o.byDistance()) > maxUnsigned
}

// refusers counts the members who have replied without signing, and are closer than the last signer of a quorum.
// They must be in order of distance.
func refusers(members []*lookup.Peer) (n int) {
	signers := 0
	for _, p := range members {
		if p.Replica {
			signers++
		} else if signers < record.Quorum && p.Outcome == lookup.Refused && !hasLeft(p) {
			n++
		}
	}
	return n
}

// needsSalt reports whether the record must go to the salted homes too. A crowded
// home has those written even without its receipts, since readers will look there.
func (o *offer) needsSalt() bool { return o.lookup.Capacity(routing.Writers) == 0 || o.obstructed() }

// salt writes the salted homes, and ends the offer. err is what came of home 0.
func (o *offer) salt(err error) {
	obstructed := o.obstructed()
	copier := &replication.Copier{
		Finder: o.finder, Job: o.job, Records: []record.Record{o.record}, Preface: o.preface, Signed: obstructed,
		Seen: func(r record.Record) { o.recall(r) },
	}
	findable := func() {
		o.salted = copier.Receipts
		o.done(o, fmt.Errorf("%w; the record can be found at its other homes, but is %w", ErrObstructed, ErrFewHolders))
	}
	told := false
	if obstructed && !background(o.job) {
		// The caller need not wait for the higher levels. Holders write them, and so does the next try.
		copier.Findable = func() {
			told = true
			findable()
		}
	}
	copier.Salt(func(saltErr error) {
		switch {
		case told:
		case saltErr != nil:
			o.done(o, saltErr)
		case obstructed:
			findable()
		default:
			o.done(o, err)
		}
	})
}
