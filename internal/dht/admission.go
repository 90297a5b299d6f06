package dht

import (
	"time"

	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// turnGap is how long a key that has had its turn yields to others. A key is lost if it goes unfound for a minute.
	turnGap = 45 * time.Second
	// turnKeys is how many keys are remembered, at least.
	turnKeys = 1024
)

// turns shares a peer that is asked for too much among the keys. If chance chose among the callers, some keys would go
// unfound for minutes while others were found again and again.
type turns struct {
	// refused is when a lookup was last turned away. taken has when each key was last taken on since that began.
	refused time.Time
	taken   recent.Map[record.Key, time.Time]
}

// admitsLookup reports whether there is room for a lookup of key. While lookups are being turned away, a key that has
// just had its turn may queue for only half as long, so it gets the places that no other key wants.
func (p *Peer) admitsLookup(key record.Key, bulk bool) bool {
	if bulk {
		return p.calls.active() <= maxCalls
	}
	t, now := &p.turns, p.env.Now()
	rationing := now.Sub(t.refused) < LookupTime
	if !rationing {
		t.taken = recent.New[record.Key, time.Time](turnKeys)
	}
	if p.busy(wire.ForLookup) {
		t.refused = now
		return false
	}
	if !rationing {
		return true
	}
	last, _ := t.taken.Get(key)
	if now.Sub(last) < turnGap && p.ep.Delay(wire.ForLookup) > maxDelay[wire.ForLookup]/2 {
		return false
	}
	t.taken.Put(key, now)
	return true
}
