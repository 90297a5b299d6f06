package publish

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// noteOffers returns a count of the Stores that the holders get for each record from now on.
func (s *scene) noteOffers() map[record.Record]int {
	offered := map[record.Record]int{}
	for _, node := range s.holders {
		served := node.Serve
		node.Serve = func(q *rpc.Inquiry) {
			if store, ok := q.Body.(*wire.Store); ok {
				offered[store.Record]++
			}
			served(q)
		}
	}
	return offered
}

// updateAndNewKey saves one of each.
func (s *scene) updateAndNewKey() (update, first record.Record) {
	s.publish(offering())
	other := offering()
	other.Key = record.ProvidersOf([]byte("other"))
	update, first = s.publish(offering()).Record, s.publish(other).Record
	s.Advance(time.Second)
	return update, first
}

func TestInOtherZonesUpdatesAreOfferedAgainBeforeNewKeys(t *testing.T) {
	s := newScene()
	s.Lists = func(keyspace.Point) bool { return false }
	update, first := s.updateAndNewKey()
	s.behave(s.holders)
	offered := s.noteOffers()

	s.Reoffer(time.Time{})
	s.Advance(5 * time.Second)
	if s.holding(s.holders, update) != 24 || offered[first] > 0 {
		t.Errorf("the update was offered %d times, and the new key %d", offered[update], offered[first])
	}
	clear(offered)
	s.ReofferRest(time.Time{}, keyspace.All)
	s.Advance(5 * time.Second)
	if offered[update] > 0 || s.holding(s.holders, first) != 24 {
		t.Errorf("with the rest, the update was offered %d times, and the new key %d", offered[update], offered[first])
	}
}

func TestNothingIsOfferedAgainWhilePlentyOfHoldersHaveIt(t *testing.T) {
	for _, listed := range []bool{true, false} {
		s := newScene()
		s.Lists = func(keyspace.Point) bool { return listed }
		s.updateAndNewKey()
		serve(s.holders[:10], rpctest.Silent)
		offered := s.noteOffers()
		s.Reoffer(time.Time{})
		s.ReofferRest(time.Time{}, keyspace.All)
		s.Advance(time.Minute)
		if len(offered) > 0 {
			t.Errorf("%d records were offered again; their homes are listed: %v", len(offered), listed)
		}
	}
}

func TestANewKeyWithFewHoldersIsSentOnceBeyondItsHomeUntilTheOutageLasts(t *testing.T) {
	s := newSceneOf(96)
	r := s.publish(offering()).Record
	for i, node := range s.holders {
		if i%4 > 0 {
			node.Serve = rpctest.Silent
		}
	}
	had, offered := s.holding(s.holders, r), s.noteOffers()
	s.Reoffer(time.Time{})
	s.Advance(time.Minute)
	spreadTo := s.holding(s.holders, r)
	if spreadTo <= had || offered[r] > membership.HomeSize {
		t.Errorf("%d requests took it from %d holders to %d", offered[r], had, spreadTo)
	}
	s.ReofferRest(time.Time{}, keyspace.All)
	s.Advance(time.Minute)
	if s.holding(s.holders, r) <= spreadTo {
		t.Error("it went no further although the outage lasted")
	}
}
