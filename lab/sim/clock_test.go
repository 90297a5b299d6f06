package sim

import (
	"testing"
	"time"
)

func TestASuspendStopsOnlyTheMonotonicClock(t *testing.T) {
	w := worldOf(t, "name = \"clocks\"\n[network]\nnodes = 30\n")
	w.twoClocks = true
	s, n := w.shardOf(0), w.node(0)
	before := s.clock(n)
	s.now, n.slept = time.Hour, 59*time.Minute
	after := s.clock(n)
	if wall, monotonic := after.Round(0).Sub(before.Round(0)), after.Sub(before); wall != time.Hour || monotonic != time.Minute || !before.Equal(epoch) {
		t.Errorf("from %v, the wall clock has moved by %v and the monotonic one by %v", before, wall, monotonic)
	}
}
