//go:build !race

package dht

import (
	"errors"
	"testing"
	"time"
)

// By a clock that is an hour fast, all the members with the right time have lapsed, and those who share the error are the whole network.
func TestMembersWhoShareAFastClockDoNotTakeThemselvesForTheNetwork(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 24)
	owner, fast, day := w.nodes[1], w.nodes[16:], Intent{Key: content(0), Lifetime: 24 * time.Hour}
	owner.save(day)
	for _, n := range fast {
		n.stop()
	}
	for _, n := range fast {
		n.offset = time.Hour
		n.startWith(w.nodes[0].contact, fast[0].contact, fast[1].contact)
	}
	w.run(time.Minute)
	owner.save(day)
	for range 5 {
		w.run(time.Minute)
		n := fast[2]
		if r := n.find(day.Key); !errors.Is(r.Err, ErrTimedOut) {
			t.Errorf("a lookup gave %d records and %v, though most members refuse the reader", len(r.Records), r.Err)
		}
		if r := n.await(n.Publish(n.clock(), provide(1))); r.Err == nil {
			t.Error("a record was called saved that most members refuse")
		}
	}
}
