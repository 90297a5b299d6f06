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

	// maxCalls bounds the calls in progress, and more may be waiting for the disk until it syncs or is found to fail. A
	// peer that answers many may have as many more as it answers in quickSpan, and mostCalls in all.
	maxCalls, mostCalls, quickSpan = 1024, 16384, 400 * time.Millisecond
)

// turns shares a peer that is asked for too much among the keys. If chance chose among the callers, some keys would go
// unfound for minutes while others were found again and again.
type turns struct {
	// refused is when a lookup was last turned away. taken has when each key was last taken on since that began.
	refused time.Time
	taken   recent.Map[record.Key, time.Time]
	// answers counts those of the quickSpan that began at span, and before those of the one before.
	span            time.Time
	answers, before int
}

func (t *turns) answered(now time.Time) {
	if now.Sub(t.span) >= quickSpan {
		t.before, t.answers, t.span = t.lately(now), 0, now
	}
	t.answers++
}

// lately returns how many calls were answered in the last whole quickSpan.
func (t *turns) lately(now time.Time) int {
	switch now.Sub(t.span) / quickSpan {
	case 0:
		return t.before
	case 1:
		return t.answers
	}
	return 0
}

func (p *Peer) callLimit() int {
	least := maxCalls
	if p.isShard {
		least /= 2 // There are several, and a longer queue only takes memory.
	}
	return min(least+p.turns.lately(p.env.Now()), mostCalls)
}

// Room returns how many more lookups the peer would take at most. A driver can refuse the rest without asking it.
func (p *Peer) Room() int { return max(p.callLimit()-p.calls.active(), 0) }

// admitsLookup reports whether there is room for a lookup of key. While lookups are being turned away, a key that has
// just had its turn may queue for only half as long, so it gets the places that no other key wants. A call that joins
// another's lookup adds nothing to the queue.
func (p *Peer) admitsLookup(key record.Key, bulk, joins bool) bool {
	if bulk || joins {
		return p.calls.active() <= p.callLimit()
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
	if p.Room() == 0 {
		t.refused = now // The driver refuses the next calls by itself.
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
