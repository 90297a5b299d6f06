//go:build !race

package dht

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

func TestAPointersValueThatReadersMayHaveSeenIsNotTakenBack(t *testing.T) {
	s := newStage(t)
	s.owner.save(s.owner.pointerAt(1))
	s.loseReceipts(s.owner)
	r := s.owner.await(s.owner.Publish(s.now, forOnce(s.owner.pointerAt(2))))
	s.reader.expectOffer(s.owner.pointerAt(2))
	s.tap = nil
	s.run(2 * time.Minute)
	s.reader.expectOffer(s.owner.pointerAt(2))
	if !errors.Is(r.Err, ErrNotSaved) || !errors.Is(r.Err, ErrNotUndone) {
		t.Errorf("the call got %v", r.Err)
	}
}

func TestACallForOnceSaysSoIfTheDiskCannotNoteItsFailure(t *testing.T) {
	s := newStage(t)
	s.owner.save(offerAt(0, elsewhere, 1))
	s.isolate(s.owner)
	call := s.owner.Publish(s.now, forOnce(offerAt(0, elsewhere, 2)))
	s.owner.drain()
	s.run(time.Second)
	s.owner.full = true
	if r := s.owner.await(call); !errors.Is(r.Err, ErrNotUndone) {
		t.Errorf("the call got %v", r.Err)
	}
}

func TestEveryWithdrawalOfABurstIsKept(t *testing.T) {
	s := newStage(t)
	withdrawals := archive(3*maxCalls, withdrawal(0))
	for _, in := range withdrawals {
		s.owner.Publish(s.now, in)
	}
	for _, in := range withdrawals {
		if o, ok := s.owner.Owns(in.Key); !ok || !o.Withdraw {
			t.Fatal("one has been dropped")
		}
	}
}

func TestEachCallOfABurstIsSavedOrIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	owner, saved := w.nodes[1], 0
	owner.SetUploadCap(100_000)
	var taken []Call
	for i := range 1000 {
		call := owner.Publish(w.now, provide(i))
		owner.drain()
		if r := owner.results[call]; len(r) == 0 {
			taken = append(taken, call)
		} else if _, kept := owner.Owns(content(i)); kept || !errors.Is(r[0].Err, ErrBusy) {
			t.Fatalf("a call got %v, and is kept: %t", r[0].Err, kept)
		}
	}
	for _, call := range taken {
		if owner.await(call).Err == nil {
			saved++
		}
	}
	if saved < len(taken) || saved < 150 {
		t.Errorf("%d were taken, and %d saved", len(taken), saved)
	}
}

func TestTheUsersNextOfferEndsALeaseThatMayHaveBeenTheUsersOwn(t *testing.T) {
	s := newStage(t)
	guessed := leaseAt(1, time.Hour)
	guessed.Inherited = true
	s.owner.lease(content(0), record.Router, guessed, leaseAt(2, time.Hour))
	s.run(10 * time.Second)
	s.isolate(s.owner)
	s.owner.await(s.owner.Publish(s.now, forOnce(offerAt(0, elsewhere, 3))))
	s.tap = nil
	s.settles(time.Minute, 1, 2)
	s.owner.restartOn(s.owner.saved)
	s.owner.save(forOnce(offerAt(0, elsewhere, 4)))
	s.settles(0, 4, 2)
}
