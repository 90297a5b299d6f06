package publish

import (
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Lying delegates can keep a record from all the honest members of its home, if those are no more than the members
	// who have not signed. Each of those beyond fewUnsigned takes one more delegate who has tried, up to enoughTries.
	// That keeps the chance under 1 in 100,000, as docs/design/libraries.md derives.
	fewUnsigned, enoughTries = 3, 8
)

// A tally has what the members of one record's home have signed about it.
type tally struct {
	point keyspace.Point
	// home is in order of distance, and the others have an entry for each.
	home     []wire.Prefix
	verdicts []wire.Verdict
	receipts []*record.Receipt
}

func newTally(point keyspace.Point, home []wire.Prefix) tally {
	n := len(home)
	return tally{point: point, home: home, verdicts: make([]wire.Verdict, n), receipts: make([]*record.Receipt, n)}
}

// closest returns the receipts of the closest signers, and no more than a quorum.
func (t *tally) closest() (receipts []record.Receipt) {
	for i, v := range t.verdicts {
		if v.Held() && len(receipts) < record.Quorum {
			receipts = append(receipts, *t.receipts[i])
		}
	}
	return receipts
}

func (t *tally) count(wanted func(wire.Verdict) bool) (n int) {
	for _, v := range t.verdicts {
		if wanted(v) {
			n++
		}
	}
	return n
}

func (t *tally) signed() int { return t.count(wire.Verdict.Held) }

func (t *tally) full() int { return t.count(func(v wire.Verdict) bool { return v == wire.NoRoom }) }

// triesNeeded returns how many delegates must have tried the members who have not signed.
func (t *tally) triesNeeded() int { return min(len(t.home)-t.signed()-fewUnsigned, enoughTries) }

// quorate reports whether record.Quorum of the closest keyspace.K members have signed. That must hold by the owner's
// list, and by the lists of a majority of a home, who hear of a newcomer minutes before anyone else does.
func (t *tally) quorate() bool {
	signers := 0
	for i, v := range t.verdicts[:min(len(t.home), keyspace.K)] {
		if v.Held() {
			signers++
		}
		if signers == record.Quorum {
			last := t.point.To(t.home[i].Range().First) | keyspace.Everywhere>>32
			agreeing := t.count(func(v wire.Verdict) bool { return v.Reach() >= last })
			return agreeing >= min(lookup.Quorum-1, len(t.home)/2+1)
		}
	}
	return false
}

// exhausted reports whether all members of the network have signed, and are no quorum.
func (t *tally) exhausted() bool {
	amongFew := t.count(func(v wire.Verdict) bool { return v.Reach() == keyspace.Everywhere })
	return len(t.home) < record.Quorum && amongFew == len(t.home)
}
