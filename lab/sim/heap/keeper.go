package heap

import (
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// These are shares of the limit. A Keeper takes over from the runtime once the live data is tight. Objects may fill
// what is usable, which leaves room for fragmentation. A run that has under leastRoom for its garbage is given up.
const tight, usable, leastRoom = 0.65, 0.94, 0.02

// A Keeper holds a run within its limit on memory.
//
// Go's collector keeps all that is allocated while it marks. In a heap that is nearly full, that garbage takes
// half of the room, and passes for live data. So a Keeper then has the simulation stand still for each collection.
type Keeper struct {
	limit int64
	// percent is the runtime's own setting, once the Keeper has taken over.
	percent    int
	takenOver  bool
	collectsAt float64 // in bytes allocated since the start
}

// NewKeeper returns a Keeper for the limit that Tune has returned.
func NewKeeper(limit int64) *Keeper { return &Keeper{limit: limit} }

// Check must be called often, while the simulation waits. It returns an error once the live data all but
// fills the limit. Going on would spend nearly all the time collecting, and then take the machine down.
func (k *Keeper) Check() error {
	limit := float64(k.limit)
	if !k.takenOver && read("/gc/heap/live:bytes") > tight*limit {
		debug.SetMemoryLimit(math.MaxInt64)
		k.takenOver, k.percent = true, debug.SetGCPercent(-1)
	}
	allocated := read("/gc/heap/allocs:bytes")
	if !k.takenOver || allocated < k.collectsAt {
		return nil
	}
	mark()
	room := usable*limit - read("/gc/heap/live:bytes")
	if room < leastRoom*limit {
		return fmt.Errorf("the simulation has outgrown %.1f GiB of memory; use fewer nodes, or allow more with GOMEMLIMIT",
			limit/(1<<30))
	}
	k.collectsAt = allocated + room
	return nil
}

// Release gives the collecting back to the runtime.
func (k *Keeper) Release() {
	if k.takenOver {
		debug.SetMemoryLimit(k.limit)
		debug.SetGCPercent(k.percent)
		k.takenOver = false
	}
}

// mark is runtime.GC without the wait for its sweep, which one core would do alone.
func mark() {
	cycles := read("/gc/cycles/total:gc-cycles")
	go runtime.GC()
	for read("/gc/cycles/total:gc-cycles") == cycles {
		time.Sleep(time.Millisecond)
	}
}

func read(metric string) float64 {
	samples := []metrics.Sample{{Name: metric}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64())
}
