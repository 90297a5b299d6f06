package query

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// followUpTime is that of a gauge which has measured nothing.
var followUpTime = lookup.FollowUpTime(patience)

// takes gives nodes a round trip.
func takes(roundTrip time.Duration, nodes ...*rpctest.Node) {
	for _, node := range nodes {
		node.Lag = roundTrip - rpctest.RoundTrip
	}
}

func TestAHolderCannotUseMoreThanItsBudgetHoweverItSpendsIt(t *testing.T) {
	const toDisk = 10 * time.Millisecond
	for first := rpctest.RoundTrip; first < 2*patience; first += 25 * time.Millisecond {
		s := newScene(24)
		_, records := s.versions(1)
		s.hold(s.nodes, records...)
		serve(s.nodes[20:], func(q *rpc.Inquiry) {
			if get, ok := q.Body.(*wire.Get); ok && get.Limit > 0 {
				q.Reply(&wire.Answer{Replica: true, More: true})
			}
		})
		takes(first, s.nodes[20:]...)
		most := 2 * followUpTime
		if first > followUpTime {
			most = patience
		}
		if a, took := s.read(Query{}); a.Err != nil || took > most+toDisk {
			t.Errorf("with first answers after %v, the reading took %v (%v)", first, took, a.Err)
		}
	}
}

func TestTheOnlyHonestHolderIsHeardOutIfItKeepsWithinItsBudget(t *testing.T) {
	for _, owners := range []int{1, 15, 100} {
		s := newScene(24)
		older, newer := s.versions(owners)
		s.hold(s.nodes, older...)
		slices.Reverse(newer)
		s.hold(s.nodes[23:], newer...)
		takes(followUpTime-time.Millisecond, s.nodes[23])
		if a, _ := s.read(Query{}); a.Err != nil || among(a.Records, newer) != min(owners, wire.MaxLimit) {
			t.Errorf("of %d owners, %d came up to date (%v)", owners, among(a.Records, newer), a.Err)
		}
	}
}

func TestAKeyIsNotDeniedBecauseItsOnlyHolderIsOverItsBudget(t *testing.T) {
	s := newScene(24)
	_, records := s.versions(1)
	s.hold(s.nodes[23:], records...)
	holder := s.nodes[23].Serve
	s.nodes[23].Serve = func(q *rpc.Inquiry) {
		if get, ok := q.Body.(*wire.Get); ok && get.Limit > 0 {
			q.Room = wire.EmptyAnswerSize + wire.VersionSize // As for a record that is too long for a first answer.
		}
		holder(q)
	}
	takes(patience-time.Millisecond, s.nodes[23])
	if a, _ := s.read(Query{}); a.Err != nil || len(a.Records) != 1 {
		t.Errorf("%d records came (%v)", len(a.Records), a.Err)
	}
}

func TestASlowLastSurvivorHasNoBudget(t *testing.T) {
	s := newScene(24)
	_, records := s.versions(15)
	s.hold(s.nodes[23:], records...)
	serve(s.nodes[12:23], rpctest.Silent)
	takes(patience+100*time.Millisecond, s.nodes[23])
	if a, _ := s.read(Query{}); a.Err != nil || len(a.Records) != len(records) {
		t.Errorf("%d records came (%v)", len(a.Records), a.Err)
	}
}

func TestMadeUpOwnersOfAnAbsentKeyCauseNoTiebreak(t *testing.T) {
	s := newScene(24)
	for i, liar := range s.nodes[:4] {
		liar.Serve = func(q *rpc.Inquiry) {
			if get, ok := q.Body.(*wire.Get); ok && get.Limit > 0 {
				q.Reply(&wire.Answer{Replica: true, Page: []record.Version{{Owner: record.Tag(i + 1), Seq: 1}}})
			}
		}
	}
	silent := s.nodes[4]
	silent.Serve = rpctest.Silent
	if a, took := s.read(Query{}); !errors.Is(a.Err, ErrNotFound) || silent.Asked != 1 {
		t.Errorf("a silent member was asked %d times in %v (%v)", silent.Asked, took, a.Err)
	}
}
