package alarm

import (
	"sync"
	"testing"
	"time"
)

// serve runs ring for each kind of Alarm, with the number of rings so far, and then waits for it to say that it is done.
func serve(t *testing.T, first func(Alarm), ring func(a Alarm, rings int) (done bool)) {
	t.Helper()
	for name, a := range map[string]Alarm{"portable": Portable(), "quiet": Quiet()} {
		done, rings := make(chan struct{}), 0
		finish := sync.OnceFunc(func() { close(done) })
		first(a)
		var serving sync.WaitGroup
		serving.Go(func() {
			a.Serve(func() {
				rings++
				if ring(a, rings) {
					finish()
				}
			})
		})
		select {
		case <-done:
		case <-time.After(time.Minute):
			t.Errorf("the %s alarm has missed a ring", name)
		}
		a.Close()
		serving.Wait()
	}
}

func TestAnAlarmThatIsSetWhileItRingsRingsAgain(t *testing.T) {
	waits := []time.Duration{-time.Second, 0, time.Microsecond, 200 * time.Microsecond}
	serve(t, func(a Alarm) { a.Set(0) }, func(a Alarm, rings int) bool {
		a.Set(waits[rings%len(waits)])
		return rings == 200
	})
}

func TestTheLastSettingCounts(t *testing.T) {
	const wait = 30 * time.Millisecond
	for _, before := range []time.Duration{0, time.Hour} {
		var set time.Time
		first := func(a Alarm) {
			a.Set(before)
			set = time.Now()
			a.Set(wait)
		}
		serve(t, first, func(_ Alarm, rings int) bool {
			if rings > 3 {
				t.Errorf("it has rung %d times for two settings", rings)
			}
			return time.Since(set) >= wait
		})
	}
}
