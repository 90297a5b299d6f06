package heap

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// These are shares of the limit. A Keeper takes over from the runtime once the objects, live or not, are
// tight. The pages in use may fill what is usable, which leaves room for free pages that are too scattered to use.
// A run that has under leastRoom for its garbage is given up.
const tight, usable, leastRoom = 0.5, 0.99, 0.01

// mostRoom bounds the garbage even while there is room for more. A few survivors keep each page that it has been in,
// and only objects of their size can use the rest. So pages that garbage takes early on are lost to peers that grow.
const mostRoom = 0.15

// A Keeper holds a run's resident memory within its limit.
//
// Go's collector keeps all that is allocated while it marks. In a heap that is nearly full, that garbage takes
// half of the room, and passes for live data. So a Keeper then has the simulation stand still for each collection.
//
// It goes by the pages in use, and not by the size of the objects. Gaps in those pages and the runtime's own
// tables add a tenth or more.
type Keeper struct {
	limit int64
	// percent is the runtime's own setting, once the Keeper has taken over.
	percent   int
	takenOver bool
	// allocated is how many bytes had ever been allocated at its last collection, and sweeping says that the
	// pages which that has freed are still being found.
	allocated float64
	sweeping  atomic.Bool
	// stood is how long the simulation has stood still in all.
	stood time.Duration
}

// NewKeeper returns a Keeper for the limit that Tune has returned.
func NewKeeper(limit int64) *Keeper { return &Keeper{limit: limit} }

// Check must be called often, while the simulation waits. It returns an error once the live data all but
// fills the limit. Going on would spend nearly all the time collecting, and then take the machine down.
func (k *Keeper) Check() error {
	limit := float64(k.limit)
	if read("/memory/classes/heap/objects:bytes") < tight*limit && !k.full() {
		return nil
	}
	if !k.takenOver {
		// The runtime still steps in if there is a burst of garbage between two checks, as when many peers restart.
		debug.SetMemoryLimit(k.limit + k.limit/10)
		ballast = nil
		k.takenOver, k.percent = true, debug.SetGCPercent(-1)
	}
	if !k.takenOver {
		return nil
	}
	defer func(start time.Time) { k.stood += time.Since(start) }(time.Now())
	for k.sweeping.Load() && k.full() {
		time.Sleep(time.Millisecond)
	}
	allocated := read("/gc/heap/allocs:bytes")
	if !k.full() && allocated-k.allocated < mostRoom*limit {
		return nil
	}
	if allocated-k.allocated < leastRoom*limit {
		return fmt.Errorf("the simulation has outgrown %.1f GiB of memory; use fewer nodes, or allow more with GOMEMLIMIT",
			limit/gib)
	}
	k.allocated = allocated
	k.mark()
	return nil
}

// Release gives the collecting back to the runtime. If memory was tight, it also returns to the system what the
// simulation has left, so it is best called once that has ended.
func (k *Keeper) Release() {
	if k.takenOver {
		debug.FreeOSMemory()
		debug.SetMemoryLimit(k.limit)
		debug.SetGCPercent(k.percent)
		k.takenOver = false
	}
}

const gib = 1 << 30

// String says how much memory the process has, and what collecting has cost.
func (k *Keeper) String() string {
	return fmt.Sprintf("%.2f GiB live at the last of %.0f collections, at most %.2f GiB resident, stood still for %v",
		read("/gc/heap/live:bytes")/gib, read("/gc/cycles/total:gc-cycles"), mostResident()/gib, k.stood.Round(time.Second))
}

func (k *Keeper) full() bool {
	return mapped()-read("/memory/classes/heap/free:bytes") > usable*float64(k.limit)
}

// mapped returns how much memory the runtime has taken from the system and not given back.
func mapped() float64 {
	return read("/memory/classes/total:bytes") - read("/memory/classes/heap/released:bytes")
}

// mark is runtime.GC without the wait for its sweep, which one core would do alone.
func (k *Keeper) mark() {
	cycles := read("/gc/cycles/total:gc-cycles")
	k.sweeping.Store(true)
	go func() {
		runtime.GC()
		k.sweeping.Store(false)
	}()
	for read("/gc/cycles/total:gc-cycles") == cycles {
		time.Sleep(time.Millisecond)
	}
}

func read(metric string) float64 {
	samples := []metrics.Sample{{Name: metric}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64())
}
