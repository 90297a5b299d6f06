package lanternway

import (
	"context"
	"sync"
	"time"
)

const (
	// maxListLookups is how many lookups a node runs at a time for all lists together, at most.
	maxListLookups = 512
	// lookupCost is about what a lookup sends if it shares nothing. There are always turns for as many as the upload
	// cap carries in a second, within these bounds.
	lookupCost, leastFloor, mostFloor = 12_500, 2, 64
	// listLookupTime is how long a list's lookup may take before it counts as having queued.
	listLookupTime = 1500 * time.Millisecond
)

// listTurns bounds the lookups of lists that are in progress. The more there are, the more datagrams they share,
// until they only wait in line and use up their time. Where that is depends on the network's size, the link and
// the holders, so each quick lookup adds a turn and each slow one takes a turn away.
type listTurns struct {
	free  chan struct{}
	floor int

	mu sync.Mutex
	// turns counts those that are free and those that are taken.
	turns int
	// lacked is when a lookup last found none free.
	lacked time.Time
}

func newListTurns(uploadCap int) *listTurns {
	t := &listTurns{free: make(chan struct{}, maxListLookups), floor: mostFloor}
	if uploadCap > 0 {
		t.floor = min(max(uploadCap/lookupCost, leastFloor), mostFloor)
	}
	for ; t.turns < t.floor; t.turns++ {
		t.free <- struct{}{}
	}
	return t
}

// take waits for a turn, and reports whether it got one before ctx ended.
func (t *listTurns) take(ctx context.Context) bool {
	if len(t.free) == 0 {
		t.mu.Lock()
		t.lacked = time.Now()
		t.mu.Unlock()
	}
	select {
	case <-t.free:
		return true
	case <-ctx.Done():
		return false
	}
}

// giveBack ends the turn of a lookup that took so long.
func (t *listTurns) giveBack(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// Turns that nobody needs go too, since the next list may share less.
	tooMany := took > listLookupTime || time.Since(t.lacked) > listLookupTime
	if tooMany && t.turns > t.floor {
		t.turns--
		return
	}
	t.free <- struct{}{}
	if !tooMany && t.turns < maxListLookups {
		t.turns++
		t.free <- struct{}{}
	}
}
