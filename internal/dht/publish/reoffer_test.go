package publish

import (
	"strconv"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Each key in another zone takes 44 entries in the home's router, and after a partition all owners offer at once.
func TestAfterACollapseUpdatesAreOfferedAtOnceAndNewKeysAtARoutersPace(t *testing.T) {
	s := newScene()
	s.Lists = func(keyspace.Point) bool { return false }
	var firsts, updates []record.Record
	for i := range 40 {
		in := offering()
		in.Key = record.ProvidersOf([]byte(strconv.Itoa(i)))
		first := s.publish(in).Record
		if i%4 == 0 {
			updates = append(updates, s.publish(in).Record)
		} else {
			firsts = append(firsts, first)
		}
	}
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
	count := func(records []record.Record) (n int) {
		for _, r := range records {
			if offered[r] {
				n++
			}
		}
		return n
	}

	s.Reoffer(time.Time{})
	s.Advance(5 * time.Second)
	if n := count(updates); n != len(updates) {
		t.Errorf("%d of %d updates were offered again in 5 s", n, len(updates))
	}
	s.Advance(time.Minute)
	if n := count(firsts); n > 10 {
		t.Errorf("%d new keys were offered again in a minute", n)
	}
	s.Advance(8 * time.Minute)
	if n := count(firsts); n != len(firsts) {
		t.Errorf("%d of %d new keys were offered again in the end", n, len(firsts))
	}
}
