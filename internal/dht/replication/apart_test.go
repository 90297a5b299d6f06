//go:build !race

package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// The owners were cut off from most of the home, and the holder was not. The other signers are under a third of its neighbours.
func TestAHolderThatReachedBothSidesOfAPartitionIsWaitedFor(t *testing.T) {
	t.Parallel()
	w := newCommunity(27)
	w.renew(append(slices.Clone(w.newcomers), w.old)...)
	signers := w.newcomers[:7]
	w.part(signers...)
	w.newcomers = w.newcomers[len(signers):]
	w.records = w.library(3000, w.old)[:200]
	w.giveEarlier()
	w.Advance(30 * time.Second)
	w.expectLagging(t)
}

// feed has an outsider store so many new records on the holder alone, in each of some ticks. It reports whether the holder has warned the members.
func (w *wave) feed(ticks, records int) (warned bool) {
	outsider, began := w.Add(3), w.Now()
	for i := range ticks * records {
		outsider.Endpoint.Call(new(rpc.Job), w.old.Contact, &wire.Store{Record: outsider.Sign(keyOf(i), 0)}, time.Second, func(*wire.Packet) {})
		w.Advance(repairGap / time.Duration(records))
	}
	return w.old.courier.heralded.After(began)
}

func TestAnOutsiderCannotMakeAHolderWarnTheMembers(t *testing.T) {
	t.Parallel()
	w := newCommunity(24)
	knownbug.Shows(t, "K1", w.feed(12, 100), "an outsider's records make an honest holder warn the members")
	if held := w.newcomers[0].server.Changes(); held < 200 {
		t.Errorf("only %d records have been pulled", held)
	}
}

// Most of these lie beyond the holder's radius, and it offers them to their homes.
func TestAnOutsidersStraysDoNotMakeAHolderWarnTheMembers(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "K1", newCommunity(90).feed(6, 400), "an outsider's strays make an honest holder warn the members")
}

func TestAnAbsenceIsNoReasonToWarnOfWhatHasComeSince(t *testing.T) {
	t.Parallel()
	w := newCommunity(24)
	w.saveApart(200)
	w.part()
	w.Advance(5 * time.Minute)
	knownbug.Shows(t, "K1", w.feed(12, 100), "an outsider's records make a holder that has long been back warn the members")
}

func TestAHolderWarnsOfItsOwnRecordsOnlyIfTheHomeLacksASavedVersion(t *testing.T) {
	t.Parallel()
	const never, before, apart = "never", "before the partition", "in the partition"
	for _, saved := range []string{never, before, apart} {
		w := newCommunity(24)
		promised := map[record.Key]uint64{}
		w.old.Promised = func(r record.Record) uint64 { return promised[r.Key()] }
		w.part(w.old)
		w.Advance(2 * time.Minute)
		for i := range 600 {
			earlier := w.old.Sign(keyOf(i), time.Minute)
			if saved != never {
				promised[earlier.Key()] = earlier.Seq()
			}
			for _, h := range w.newcomers {
				if saved == before {
					h.give(earlier)
				}
			}
			w.old.give(w.old.Sign(keyOf(i), 0))
		}
		began := w.Now()
		w.part()
		if w.Advance(time.Minute); w.old.courier.heralded.After(began) != (saved == apart) {
			t.Errorf("with the version before saved %s, warned is %v", saved, saved != apart)
		}
	}
}

// The holder cannot tell these records from ones that the silent have signed for.
func TestAnOutsiderCannotMakeAHolderWarnWhileAThirdOfItsNeighboursAreSilent(t *testing.T) {
	t.Parallel()
	w := newCommunity(24)
	w.part(w.newcomers[:9]...)
	w.Advance(2 * time.Minute)
	knownbug.Shows(t, "K1", w.feed(12, 100), "an outsider's records make an honest holder warn the members")
}
