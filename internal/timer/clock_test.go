package timer

import (
	"math/rand/v2"
	"testing"
	"time"
)

var start = time.Unix(1<<30, 0)

func TestDebtIsPaidOffInTime(t *testing.T) {
	var b Bucket
	b.Spend(start, time.Second)
	b.Spend(start, time.Second)
	for after, want := range map[time.Duration]time.Duration{0: 2 * time.Second, time.Second: time.Second, time.Minute: 0} {
		if got := b.Owed(start.Add(after)); got != want {
			t.Errorf("after %v, %v is owed", after, got)
		}
	}
}

// The driver's times never go back, since they have a monotonic reading. These have none.
func TestForgivingBoundsWhatAClockSetBackCosts(t *testing.T) {
	var b Bucket
	b.Spend(start, time.Second)
	yesterday := start.Add(-24 * time.Hour)
	if owed := b.Forgive(yesterday, time.Minute); owed != time.Minute || b.Owed(yesterday.Add(time.Minute)) != 0 {
		t.Errorf("%v is owed", owed)
	}
}

func TestPeriodicWorkKeepsItsPeriodWithoutKeepingStep(t *testing.T) {
	c, last, gaps := NewClock(start), start, map[time.Duration]bool{}
	c.Every(time.Second, rand.New(rand.NewPCG(1, 2)), func() {
		gap := c.Since(last)
		if gap > 1500*time.Millisecond || gap < 500*time.Millisecond && last != start {
			t.Errorf("a gap of %v", gap)
		}
		gaps[gap], last = true, c.Now()
	})
	if c.Advance(1000 * time.Second); len(gaps) < 950 || len(gaps) > 1050 {
		t.Errorf("%d different gaps in 1,000 periods", len(gaps))
	}
}
