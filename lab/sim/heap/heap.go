// Package heap tunes the Go heap of a process that runs one simulation.
//
// A simulation allocates fast, and every packet touches the state of another
// peer, so its speed is mostly decided by the collector and by cache misses.
package heap

import (
	"math"
	"os"
	"runtime/debug"
)

const (
	// growth is the collector's GOGC. The soft limit takes over for large runs.
	growth = 150
	// perPeer is a generous guess of how far the heap grows with each peer.
	perPeer = 512 << 10
)

// ballast is never touched, so it takes no memory. It keeps a small run from
// collecting dozens of times a second, which stops every core each time.
var ballast []byte //nolint:unused // The collector counts it.

// Tune prepares the heap for the given number of peers, and returns the limit
// on memory that is then in force: GOMEMLIMIT, or else three quarters of the
// machine's. It respects GOGC too.
func Tune(peers int) (limit int64) {
	if limit = debug.SetMemoryLimit(-1); limit == math.MaxInt64 {
		limit = physicalMemory() / 4 * 3
	}
	useHugePages(min(int64(peers)*perPeer, limit, physicalMemory()/4*3))
	debug.SetMemoryLimit(limit)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(growth)
		ballast = make([]byte, min(128<<20, limit/16))
	}
	return limit
}
