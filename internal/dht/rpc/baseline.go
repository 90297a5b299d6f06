package rpc

import (
	"time"

	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// When every round trip becomes longer, as behind a VPN, the echoes look as if the peer had a queue. No cut helps, and
// the window stays at its least. So a window that is there lets all its requests land, and sends echoes ahead of the
// next. What delay they still show is not of the peer's making, and is added to the shortest round trips.

const (
	// restGap is the least time between two such rests.
	restGap = 5 * time.Second
	// Others' queues look the same, and peers who all took those for distance would make them ever longer.
	// So round trips are taken to rise by at most maxRise in riseSpan.
	maxRise, riseSpan = 400 * time.Millisecond, 10 * time.Minute
)

// A baseline is the state of telling a longer way from a queue.
type baseline struct {
	// resting says that no request may leave until none is in flight. rested is when that last ended.
	resting bool
	rested  time.Time
	risen   timer.Bucket
}

// doubtBaseline takes the delay that a window at its least still sees.
func (w *Window) doubtBaseline(delay time.Duration) {
	due := w.ep.env.Since(w.baseline.rested) >= restGap
	elsewhere := w.cause == Link && !w.ep.Strained()
	if due && elsewhere && w.mayRise(delay) {
		w.baseline.resting = true
	}
}

func (w *Window) mayRise(d time.Duration) bool {
	return w.baseline.risen.Owed(w.ep.env.Now())+timeToEarn(d) <= riseSpan
}

func timeToEarn(rise time.Duration) time.Duration {
	return time.Duration(float64(rise) / float64(maxRise) * float64(riseSpan))
}

// endRest sends the echoes. All must be delayed, and the least delay counts, so liars seldom have a say.
func (w *Window) endRest() {
	w.baseline.resting, w.baseline.rested = false, w.ep.env.Now()
	heard, least := 0, maxRise
	for _, i := range w.drawPanel(cutLead) {
		w.time(i, func(delay time.Duration, reply *wire.Packet) {
			if reply.Busy {
				return
			}
			heard, least = heard+1, min(least, delay)
			if heard == cutLead && least >= targetDelay*3/4 && w.mayRise(least) {
				w.rise(least)
			}
		})
	}
}

// rise takes every way to be d longer, and starts the window afresh. A quicker echo corrects that for its member.
func (w *Window) rise(d time.Duration) {
	w.baseline.risen.Spend(w.ep.env.Now(), timeToEarn(d))
	for i, shortest := range w.shortest {
		w.shortest[i] = millisOf(time.Duration(shortest)*time.Millisecond + d)
	}
	w.lead, w.delay, w.cut, w.grew = 1, 0, time.Time{}, w.ep.env.Now()
}
