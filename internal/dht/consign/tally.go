package consign

import (
	"github.com/lanternway/lanternway/internal/dht/quorum"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Tally has what the members of one record's home have signed about it.
type Tally struct {
	point keyspace.Point
	// home is in order of distance, and the others have an entry for each.
	home     []wire.Prefix
	verdicts []wire.Verdict
	receipts []*record.Receipt
}

func newTally(point keyspace.Point, home []wire.Prefix) Tally {
	n := len(home)
	return Tally{point: point, home: home, verdicts: make([]wire.Verdict, n), receipts: make([]*record.Receipt, n)}
}

// replicas returns the home. Whoever has not signed counts as reachable, since a delegate may have left it out.
func (t *Tally) replicas(self keyspace.Point) []quorum.Replica {
	replicas := make([]quorum.Replica, len(t.home))
	for i, v := range t.verdicts {
		r := quorum.Replica{Position: t.home[i].Range().First, Reach: v.Reach(), Self: t.home[i] == wire.PrefixOf(self)}
		if v.Held() {
			r.Response = quorum.Signed
		} else if v == wire.NoRoom {
			r.Response = quorum.OutOfRoom
		}
		replicas[i] = r
	}
	return replicas
}

// Signatures returns the receipts of all signers, the closest first. The closest quorum may be IDs that an attacker has
// placed, so it takes them all to show that an honest member has the record.
func (t *Tally) Signatures() (receipts []record.Receipt) {
	for i, v := range t.verdicts {
		if v.Held() {
			receipts = append(receipts, *t.receipts[i])
		}
	}
	return receipts
}

// Unsigned returns the members who have not signed, the closest first.
func (t *Tally) Unsigned() (members []wire.Prefix) {
	for i, v := range t.verdicts {
		if !v.Held() {
			members = append(members, t.home[i])
		}
	}
	return members
}
