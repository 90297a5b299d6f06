package query

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are of the promise that an unconfirmed record keeps every promise but freshness.

// awaitSource has the whole home say that it has yet to catch up from a member that is silent.
func (s *scene) awaitSource() {
	source := s.nodes[len(s.nodes)-1:]
	serve(source, rpctest.Silent)
	tamper(s.nodes[:len(s.nodes)-1], func(_ *wire.Get, a *wire.Answer) bool {
		a.Sources = []wire.Source{{Contact: rpctest.Contacts(source)[0], Needed: true, Indispensable: true}}
		return true
	})
}

func TestALookupThatCannotSettleHandsOverOnePageOfWhatItHasVerified(t *testing.T) {
	for _, owners := range []int{0, 1, 15, 100} {
		s := newScene(24)
		_, saved := s.versions(owners)
		s.hold(s.nodes, saved...)
		s.awaitSource()
		a, _ := s.read(Query{})
		if !errors.Is(a.Err, ErrTimedOut) || a.Reason != lookup.HoldersCatchingUp || len(a.Records) > 0 {
			t.Errorf("of %d owners, %d were settled (%v, %v)", owners, len(a.Records), a.Err, a.Reason)
		}
		if want := min(owners, wire.MaxLimit); len(a.Unconfirmed) != want || among(a.Unconfirmed, saved) != want {
			t.Errorf("of %d owners, %d were unconfirmed", owners, len(a.Unconfirmed))
		}
	}
}

func TestAReaderNeverGoesBackFromAnUnconfirmedRecord(t *testing.T) {
	s := newScene(24)
	older, newer := s.versions(1)
	s.hold(s.nodes, newer...)
	s.awaitSource()
	if a, _ := s.read(Query{}); !slices.Equal(a.Unconfirmed, newer) || s.journal.Durable() < s.journal.Written() {
		t.Fatalf("%d records came, with %d writes undone", len(a.Unconfirmed), s.journal.Written()-s.journal.Durable())
	}
	s.Advance(time.Minute)
	for _, settles := range []bool{false, true} {
		s.hold(s.nodes, older...)
		if !settles {
			s.awaitSource()
		}
		if a, _ := s.read(Query{}); among(slices.Concat(a.Records, a.Unconfirmed), older) > 0 {
			t.Errorf("the older version came (%v)", a.Err)
		}
	}
}

func TestNoUnconfirmedRecordIsWithdrawnOrExpired(t *testing.T) {
	s := newScene(24)
	owner := s.Add(2)
	offer := owner.Sign(key, time.Minute)
	gone := record.Draft{
		Key: key, Owner: owner.Key, Seq: record.SeqAt(s.Now()), Withdrawn: true,
		Expires: s.Now(), Keep: s.Now().Add(time.Hour),
	}
	withdrawal, _ := gone.Sign(owner.Env.Network, owner.Env.Keys)
	ending := s.Add(3).Sign(key, offer.Expires().Sub(offer.Issued())-time.Second)
	s.hold(s.nodes, offer, ending)
	s.hold(s.nodes[:1], withdrawal)
	serve(s.nodes[1:2], rpctest.Silent)
	s.awaitSource()
	s.stalled = true
	s.After(5*time.Second, func() { s.stalled = false })
	if a, _ := s.read(Query{}); !errors.Is(a.Err, ErrTimedOut) || len(a.Unconfirmed) > 0 {
		t.Errorf("%d records came (%v)", len(a.Unconfirmed), a.Err)
	}
}

func TestAStalledDiskCostsTheUnconfirmedRecordsAndNotTheDeadline(t *testing.T) {
	s := newScene(24)
	_, saved := s.versions(1)
	s.hold(s.nodes, saved...)
	s.awaitSource()
	s.stalled = true
	if a, took := s.read(Query{}); !errors.Is(a.Err, ErrTimedOut) || len(a.Unconfirmed) > 0 || took > Deadline {
		t.Errorf("%d records came after %v (%v)", len(a.Unconfirmed), took, a.Err)
	}
}
