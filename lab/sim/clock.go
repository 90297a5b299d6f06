package sim

import (
	"time"
	"unsafe"

	"github.com/lanternway/lanternway/lab/history"
)

// clock returns what time.Now would on a peer's machine.
func (s *shard) clock(n *node) time.Time { return s.reading(n, s.now+n.clock, s.now-n.slept) }

// reading returns a time of a peer's with the given wall and monotonic clocks, both counted from time 0.
func (w *world) reading(n *node, wall, monotonic time.Duration) time.Time {
	if !w.twoClocks || !w.Honest(n.id) {
		return epoch.Add(wall)
	}
	// The time package has no way to set the two apart, so this writes the field itself.
	t := monotonicEpoch.Add(wall)
	(*struct { //nolint:gosec // TestASuspendStopsOnlyTheMonotonicClock fails if the layout changes.
		wall      uint64
		monotonic time.Duration
	})(unsafe.Pointer(&t)).monotonic = monotonic
	return t
}

// monotonicEpoch is the epoch with some monotonic reading, which only time.Now can give.
var monotonicEpoch = func() time.Time {
	now := time.Now()
	return now.Add(epoch.Sub(now))
}()

// setClock moves a peer's wall clock. Nothing tells the peer, which finds out when it next reads the time.
func (s *shard) setClock(n *node, by time.Duration) {
	n.clock += by
	s.change(n, history.Change{Kind: history.ClockSet, Clock: n.clock})
}
