//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/record"
)

func TestALeaseThatIsCarriedIsRenewedAtOnceAndOnlyOnce(t *testing.T) {
	s := newStage(t)
	s.owner.lease(content(0), record.Router, leaseAt(1, time.Hour))
	s.settles(5*time.Minute, 1)
	carried := leaseAt(1, time.Hour)
	carried.Until, carried.Carried = s.owner.clock().Add(time.Hour).UnixMilli(), 5*time.Minute
	s.owner.UseLedger(s.owner.clock(), func(b ledger.Book) {
		b.Change(content(0), func(row *ledger.Row, _ ledger.Date) { row.Amend(record.Router, []ledger.Offer{carried}) })
	})
	s.owner.drain()
	s.settles(time.Minute, 1)
	renewed := s.owner.recordOf(content(0))
	if renewed.Expires().UnixMilli() != carried.Until {
		t.Errorf("the record expires at %v, and the lease at %v", renewed.Expires(), time.UnixMilli(carried.Until))
	}
	if s.settles(5*time.Minute, 1); s.owner.recordOf(content(0)) != renewed {
		t.Error("it has been signed again")
	}
}
