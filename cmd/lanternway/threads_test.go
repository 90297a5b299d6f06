package main

import (
	"testing"
	"time"
)

func TestOnlyANodesOwnProgramsMakeItBusyAndNotForLonger(t *testing.T) {
	now, allocated := time.Now(), uint64(0)
	th := threads{reviewed: now}
	for i, phase := range []struct {
		seconds, rate int
		calling, busy bool
	}{
		{30, 10 * busyRate, false, false}, {30, busyRate / 2, true, false}, {1, busyRate, true, true},
		{30, busyRate / 2, true, true}, {5, 0, true, true}, {5, 0, true, false},
	} {
		for range phase.seconds {
			now, allocated = now.Add(time.Second), allocated+uint64(phase.rate)
			th.note(now, allocated, phase.calling)
		}
		if th.busy != phase.busy {
			t.Errorf("after phase %d, busy is %t", i, th.busy)
		}
	}
}
