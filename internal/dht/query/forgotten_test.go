package query

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
)

// seeUpdates has the reader see more updates of other keys than its marks keep records for.
func (s *scene) seeUpdates() {
	owner := s.Add(5)
	for i := range 5000 {
		other := record.ProvidersOf([]byte{byte(i), byte(i >> 8)})
		s.Marks.Assume(owner.Sign(other, time.Minute))
		s.Marks.Raise([]record.Record{owner.Sign(other, 0)}, func(error) {})
	}
}

// readDuring reads a key of two owners. Once the holders have answered, and before the reading ends, the reader sees an
// update of the first.
func (s *scene) readDuring(q Query, see func(update []record.Record)) (a Answer, update, other record.Record) {
	older, newer := s.versions(2)
	s.Marks.Assume(older[0])
	s.hold(s.nodes, older...)
	serve(s.nodes[:1], rpctest.Silent)
	s.After(3*rpctest.RoundTrip, func() { see(newer[:1]) })
	a, _ = s.read(q)
	return a, newer[0], older[1]
}

func TestAReaderThatIsBusyWithOtherUpdatesStillReturnsTheOneThatOverlapsALookup(t *testing.T) {
	s := newScene(24)
	s.seeUpdates()
	a, update, _ := s.readDuring(Query{}, func(update []record.Record) { s.Marks.Raise(update, func(error) {}) })
	if len(a.Records) != 2 || !slices.Contains(a.Records, update) || a.Next.After != 0 {
		t.Errorf("%d of 2 owners came, and the cursor is %v (%v)", len(a.Records), a.Next, a.Err)
	}
}

func TestAPageIsNotWholeWithoutAnOwnerWhoseUpdateTheReaderHasHadNoRoomFor(t *testing.T) {
	for _, from := range []Cursor{{}, {After: 1}} {
		s := newScene(24)
		a, _, other := s.readDuring(Query{From: from}, func(update []record.Record) {
			s.Marks.Raise(update, func(error) {})
			s.seeUpdates()
		})
		if !slices.Equal(a.Records, []record.Record{other}) {
			t.Fatalf("from %v, %d records came (%v)", from, len(a.Records), a.Err)
		}
		if a.Next.After == 0 || !a.Unsure || a.Reason != lookup.NewerVersion {
			t.Errorf("from %v, the cursor is %v and the reason %q", from, a.Next, a.Reason)
		}
	}
}

// The owner has shown its update to the reader alone, and the reader has had no room to keep it.
func TestAnOwnerThatTheMarksHideStopsNoWalkAndKeepsItFromEndingAsIfItWereWhole(t *testing.T) {
	for hidden := 0; hidden < 50; hidden += 7 {
		s := newScene(24)
		older, newer := s.versions(50)
		s.hold(s.nodes, older...)
		s.Marks.Assume(newer[hidden])
		got, err := s.walk(0)
		if among(older, got) != len(older)-1 || slices.Contains(got, older[hidden]) || !errors.Is(err, ErrTimedOut) {
			t.Fatalf("the walk had %d of the %d others, and ended with %v", among(older, got), len(older)-1, err)
		}
	}
}

func TestALiarWhoShowsAnOlderVersionOfItsOwnLeavesAPageWhole(t *testing.T) {
	s := newScene(24)
	older, newer := s.versions(3)
	s.hold(s.nodes, older[1:]...)
	s.hold(s.nodes[:2], older...)
	s.Marks.Assume(newer[0])
	if a, _ := s.read(Query{}); among(a.Records, older[1:]) != 2 || len(a.Records) != 2 || a.Next.After != 0 {
		t.Errorf("%d records came, and the cursor is %v (%v)", len(a.Records), a.Next, a.Err)
	}
}
