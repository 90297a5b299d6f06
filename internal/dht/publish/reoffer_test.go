package publish

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestInOtherZonesUpdatesAreOfferedAgainBeforeNewKeys(t *testing.T) {
	s := newScene()
	s.Lists = func(keyspace.Point) bool { return false }
	s.publish(offering())
	other := offering()
	other.Key = record.ProvidersOf([]byte("other"))
	update, first := s.publish(offering()).Record, s.publish(other).Record
	s.Advance(time.Second)
	offered := map[record.Record]bool{}
	for _, node := range s.holders {
		honest := node.Serve
		node.Serve = func(q *rpc.Inquiry) {
			if store, ok := q.Body.(*wire.Store); ok {
				offered[store.Record] = true
			}
			honest(q)
		}
	}

	s.Reoffer(time.Time{})
	s.Advance(5 * time.Second)
	if !offered[update] || offered[first] {
		t.Errorf("the update was offered: %v; the new key: %v", offered[update], offered[first])
	}
	clear(offered)
	s.ReofferRest(time.Time{}, keyspace.All)
	s.Advance(5 * time.Second)
	if offered[update] || !offered[first] {
		t.Errorf("with the rest, the update was offered: %v; the new key: %v", offered[update], offered[first])
	}
}
