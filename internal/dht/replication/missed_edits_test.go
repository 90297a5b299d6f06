//go:build !race

package replication

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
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
	w.watch(t, 8, 0, rightOrUnknown)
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
	w.Advance(50 * time.Millisecond) // Until its first datagrams have arrived, it looks like one that never comes back.
	w.watch(t, 32, 20*time.Second, func(want record.Record, got *reading) bool {
		return !want.Live(w.Now()) || rightOrUnknown(want, got)
	})
}

func TestARecordIsFoundWhileItsOnlyHolderHandsItOverFromAnotherZone(t *testing.T) {
	t.Parallel()
	s := newScene(12_000)
	home, far := s.settle(s.nodes[:membership.HomeSize]), s.settle(s.nodes[len(s.nodes)-1:])[0]
	for _, node := range s.nodes[membership.HomeSize : len(s.nodes)/3] {
		node.Serve = func(q *rpc.Inquiry) {
			if find, ok := q.Body.(*wire.Find); ok {
				q.Reply(home[0].table.Serve(q, find))
			}
		}
	}
	// The home hears what the holder has, and the copies themselves do not get through.
	for _, h := range home {
		serve := h.Serve
		h.Serve = func(q *rpc.Inquiry) {
			if offer, ok := q.Body.(*wire.Offer); ok {
				offer.Copies = nil
			}
			serve(q)
		}
	}
	far.give(s.record)
	owner := s.Add(3)
	for i := range 20_000 {
		if home[0].Ball().Has(keyOf(i).Point(far.env.Network, 0)) {
			far.give(owner.Sign(keyOf(i), 0))
		}
	}
	s.Advance(time.Minute)
	if far.members.Knows(s.point) || homeless(home, []record.Record{s.record}, 1) == 0 {
		t.Fatal("the holder must be in another zone, and still be the only one")
	}
	s.expectSettled(t, home, s.record)
}
