package api

import (
	"math"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
)

const (
	// paceSpan is how long it takes for what a pace has seen to count only a third as much.
	paceSpan = time.Minute
	// leastWatch is how long a pace must have watched before it says anything.
	leastWatch = 3 * time.Second
)

// A pace estimates how long the node's queue will take, from how it has changed between the times that anyone has
// asked.
type pace struct {
	mu            sync.Mutex
	at            time.Duration
	saved, queued int
	// done is how many keys have left the queue in so many seconds, with the older ones fading.
	done, seconds float64
}

// secondsLeft returns 0 if nothing is queued, or if there is no telling yet.
func (p *pace) secondsLeft(s lanternway.Summary) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	saved, passed := s.Published-s.Unsaved, max(s.Uptime-p.at, 0).Seconds()
	if p.queued == 0 {
		p.done, p.seconds = 0, 0
	} else {
		// New keys may be coming in meanwhile, and withdrawals do not count as saved.
		done, fading := max(saved-p.saved, p.queued-s.Queued, 0), math.Exp(-passed/paceSpan.Seconds())
		p.done, p.seconds = fading*p.done+float64(done), fading*p.seconds+passed
	}
	p.at, p.saved, p.queued = s.Uptime, saved, s.Queued
	return secondsFor(s.Queued, p.done, p.seconds)
}

// secondsFor returns how long some keys will take if others were done in so many seconds, or 0 if that shows too
// little.
func secondsFor(keys int, done, seconds float64) int {
	if done < 1 || seconds < leastWatch.Seconds() {
		return 0
	}
	return int(math.Ceil(min(float64(keys)*seconds/done, math.MaxInt32)))
}
