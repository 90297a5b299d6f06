//go:build !race

package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about where the promise ends that a record stays findable while one holder hands it over.

// denials counts the lookups that are told that a record does not exist, while only the holder has it.
func (w *wave) denials(t *testing.T, lasts time.Duration) (n int) {
	t.Helper()
	w.watch(t, 8, lasts, func(want record.Record, got *reading) bool {
		if got.newest != want && got.sure {
			n++
		}
		return true
	})
	return n
}

// denialsBesideABusyHolder has a holder return from a partition with a library, and refuse readers while it hands that
// over. One member may have posed as a holder for the 24 minutes before.
func denialsBesideABusyHolder(t *testing.T, lied bool) int {
	w := newCommunity(54)
	liar := w.newcomers[0]
	w.newcomers = w.newcomers[1:]
	for range 12 {
		w.renew(append(slices.Clone(w.newcomers), w.old)...)
		if lied {
			w.poseAsHolder(liar.Node, w.newcomers, 2)
		}
		w.Advance(2 * time.Minute)
	}
	w.saveApart(4000)
	serve := w.old.Serve
	w.old.Serve = func(q *rpc.Inquiry) {
		if _, read := q.Body.(*wire.Get); read {
			q.Refuse(wire.Busy)
		} else {
			serve(q)
		}
	}
	w.part()
	w.Advance(30 * time.Second)
	return w.denials(t, 15*time.Second)
}

func TestSettledMembersDenyNothingWhileABusyHolderHandsOver(t *testing.T) {
	t.Parallel()
	if n := denialsBesideABusyHolder(t, false); n > 0 {
		t.Errorf("%d lookups were told that a saved record does not exist", n)
	}
}

func TestOneLiarDoesNotUseUpTheTimeThatABusyHolderIsWaitedFor(t *testing.T) {
	t.Parallel()
	if n := denialsBesideABusyHolder(t, true); n > 0 {
		t.Errorf("%d lookups were told that a saved record does not exist", n)
	}
}

// The holder has listed its records, and none of its copies has arrived. A reader who asked it again would get them.
func TestNewcomersDenyNothingBesideALossyHolderThatHasGivenThemNothingYet(t *testing.T) {
	t.Parallel()
	w := newWave()
	for _, h := range w.newcomers {
		serve := h.Serve
		h.Serve = func(q *rpc.Inquiry) {
			if offer, ok := q.Body.(*wire.Offer); ok && len(offer.Copies) > 0 {
				q.Refuse(wire.Busy)
			} else {
				serve(q)
			}
		}
	}
	serve := w.old.Serve
	w.old.Serve = func(q *rpc.Inquiry) {
		if w.Rand.IntN(2) == 0 {
			serve(q)
		}
	}
	w.expectNoDenial(t, 45*time.Second)
	if n := w.denials(t, 75*time.Second); n > 0 {
		t.Errorf("%d lookups were told that a saved record does not exist", n)
	}
}
