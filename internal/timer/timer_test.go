package timer

import (
	"slices"
	"testing"
	"time"
)

func TestTimersFireInOrderUnlessMovedOrStopped(t *testing.T) {
	var (
		h      Heap
		timers [5]Timer
		fired  []int
	)
	for i := range timers {
		timers[i].Fire = func() { fired = append(fired, i) }
		h.Set(&timers[i], time.Unix(int64(10+i), 0))
	}
	h.Stop(&timers[1])
	h.Set(&timers[3], time.Unix(1, 0))
	h.Run(time.Unix(12, 0))
	if !slices.Equal(fired, []int{3, 0, 2}) {
		t.Errorf("fired: %v", fired)
	}
	if h.Len() != 1 || !timers[4].Running() || !h.Next().Equal(time.Unix(14, 0)) {
		t.Error("the last timer is not what is left")
	}
}
