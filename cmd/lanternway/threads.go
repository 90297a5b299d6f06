package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// A node is busy once its programs' calls have it allocate busyRate bytes a second, which takes a few hundred
	// lookups. That is the one measure of work that the runtime keeps up to date on every system.
	busyRate = 16 << 20
	// It stays so until it has allocated less than a quarter of that for calmSpan.
	calmSpan = 10 * time.Second
)

// threads gives a node all processors while it is busy, and one otherwise.
type threads struct {
	// follow is false if the user has chosen their number.
	follow bool
	busy   bool
	// allocated is the runtime's count as of reviewed. needed is when the node was last seen to have much to do.
	allocated        uint64
	reviewed, needed time.Time
}

// review is told whether the node's programs have many calls open. What strangers ask of it never makes it busy.
func (t *threads) review(calling bool) {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	was := t.busy
	t.note(time.Now(), sample[0].Value.Uint64(), calling)
	switch {
	case t.busy == was:
	case t.busy && t.follow:
		runtime.SetDefaultGOMAXPROCS()
	case !t.busy:
		if t.follow {
			runtime.GOMAXPROCS(1)
		}
		debug.FreeOSMemory()
	}
}

func (t *threads) note(now time.Time, allocated uint64, calling bool) {
	rate, least := float64(allocated-t.allocated)/now.Sub(t.reviewed).Seconds(), float64(busyRate)
	if t.busy {
		least /= 4
	}
	if calling && rate >= least {
		t.needed = now
	}
	t.busy, t.allocated, t.reviewed = now.Sub(t.needed) < calmSpan, allocated, now
}
