package rollcall

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
)

func TestAWaitGoesByTheDateAndNoSingleAbsenceEndsIt(t *testing.T) {
	const longest = 48 * time.Hour
	for _, c := range []struct {
		name    string
		on, off time.Duration
		// life is the one in which the wait ends, counted from 1.
		life int
	}{
		{"always on", longest - missedWithin + time.Minute, 0, 1},
		{"every evening", 4 * time.Hour, 20 * time.Hour, 3},
		{"for five minutes each hour", 5 * time.Minute, 55 * time.Minute, 49},
		{"once a month", time.Hour, 30 * 24 * time.Hour, 3},
	} {
		var w wait
		now, over, life := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), false, 0
		for ; !over && life < 100; life++ {
			w.watched = 0
			for ran := rpc.Tick; ran <= c.on && !over; ran += rpc.Tick {
				now = now.Add(rpc.Tick)
				if over = w.tick(now, longest); over && ran < reviewGap {
					t.Errorf("%s: it ends %v after a start", c.name, ran)
				}
			}
			now = now.Add(c.off)
		}
		if life != c.life {
			t.Errorf("%s: it ends in life %d, want %d", c.name, life, c.life)
		}
	}
}
