//go:build !race

package replication

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// updateAll gives the holder a later version of each record.
func (w *wave) updateAll(ago time.Duration) {
	for i, r := range w.records {
		w.records[i] = w.owner.Sign(r.Key(), ago)
		w.old.give(w.records[i])
	}
}

func TestMembersWhoseClocksAreSlowGiveNoOldVersionWhileTheHolderIsPaused(t *testing.T) {
	t.Parallel()
	w := newRestore(t, 10, 4000)
	w.updateAll(-2 * time.Minute)
	for _, h := range w.newcomers {
		h.env.SetClockAhead(-4 * time.Minute)
	}
	w.Advance(20 * time.Second)
	w.pause(t)
}

// A clock that is put forward looks just like such a pause.
func TestMembersWhoFallBehindAgainBeforeTheyServeGiveNoOldVersion(t *testing.T) {
	t.Parallel()
	w := newRestore(t, 10, 4000)
	for _, h := range w.newcomers {
		h.Admits = func(netip.AddrPort) bool { return false }
	}
	w.Advance(2 * time.Minute)
	w.updateAll(time.Minute)
	w.part()
	for _, h := range w.newcomers {
		h.FallBehind()
	}
	for _, h := range w.newcomers {
		for !slices.ContainsFunc(w.records, h.has) {
			w.Advance(time.Second)
		}
	}
	w.pause(t)
}

func TestALiarThatHasGivenItsOwnRecordEndsNoDoubt(t *testing.T) {
	t.Parallel()
	w := newRestore(t, 11, 4000)
	w.Advance(20 * time.Second)
	w.part(w.old)
	w.Advance(4 * time.Minute)
	w.watch(t, 8, 0, rightOrUnknown)
	liar := w.newcomers[0]
	w.newcomers = w.newcomers[1:]
	serve := liar.Serve
	liar.Serve = func(q *rpc.Inquiry) {
		reply := q.Reply
		q.Reply = func(b wire.Body) {
			if c, ok := b.(*wire.Compared); ok {
				c.CaughtUp, c.Unsettled = true, false
			}
			reply(b)
		}
		serve(q)
	}
	w.renew(w.newcomers...)
	for i, h := range w.newcomers {
		h.give(liar.Sign(keyOf(-1-i), 20*time.Minute))
		liar.give(liar.Sign(keyOf(-1-i), 15*time.Minute))
		h.enqueue(liar.Contact)
		w.Advance(5 * time.Second)
	}
	knownbug.Shows(t, "liar-ends-doubt", w.settlesOnAnOldVersion(t), "a lookup settles on the version before the saved one")
}

func TestNothingIsDeniedOnceAHolderThatHadLapsedIsBack(t *testing.T) {
	t.Parallel()
	w := newCommunity(24)
	w.saveApart(4000)
	all := w.nodes
	w.nodes = nil
	for _, h := range w.newcomers {
		w.nodes = append(w.nodes, h.Node)
	}
	for range 5 {
		w.renew(w.newcomers...)
		w.Advance(membership.Lifetime / 4)
	}
	if e, listed := w.newcomers[0].members.Get(w.old.Position); listed && e.Live(w.Now()) {
		t.Fatal("the holder has not lapsed")
	}
	w.nodes = all
	w.renew(append(slices.Clone(w.newcomers), w.old)...)
	w.part()
	w.old.FallBehind()
	w.old.Review()
	denials, lookups := 0, 0
	w.watch(t, 32, 20*time.Second, func(want record.Record, got *reading) bool {
		if lookups++; want.Live(w.Now()) && !rightOrUnknown(want, got) {
			denials++
		}
		return true
	})
	t.Logf("%d of %d lookups are denied", denials, lookups)
	knownbug.Shows(t, "lapsed-holder-returns", denials > 0, "a record of a holder that is back is not found")
}
