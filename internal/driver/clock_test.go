package driver

import (
	"testing"
	"time"
)

// The core's timers and rate limits survive a clock that is set back only because they go by the monotonic reading.
func TestTheCoreIsGivenTimesWithAMonotonicReading(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Hour, -time.Hour} {
		d := Driver{offset: offset}
		if now := d.Now(); now == now.Round(0) {
			t.Errorf("with an offset of %v, the time is the wall clock's alone", offset)
		}
	}
}
