package sim

import (
	"sync"
	"sync/atomic"
	"time"
)

// A crew shares out rounds of small jobs, millions of rounds in a run.
//
// The caller works too, and waits only for jobs that a helper has begun. A
// helper that is asleep, or has lost its core, therefore holds nobody up.
type crew struct {
	job func(int)
	// untaken counts down the jobs of the round that nobody has begun, and
	// unfinished those that have not ended. Each has a cache line to itself.
	untaken    atomic.Int64
	_          [64]byte
	unfinished atomic.Int64
	_          [64]byte

	helpers int
	awake   atomic.Int32
	wanted  atomic.Int32
	wake    chan struct{}
	exited  sync.WaitGroup
}

// patience is how long a helper spins for the next round before it sleeps. It
// covers the serial work between two rounds, since waking costs far more.
const patience = 200 * time.Microsecond

func newCrew(workers int) *crew {
	c := &crew{helpers: workers - 1, wake: make(chan struct{}, workers)}
	for range c.helpers {
		c.exited.Go(c.help)
	}
	return c
}

// run calls job with each number below jobs, on at most the given number of workers.
func (c *crew) run(jobs, workers int, job func(int)) {
	c.job = job
	c.unfinished.Store(int64(jobs))
	c.untaken.Store(int64(jobs))

	wanted := int32(min(workers-1, c.helpers))
	if c.wanted.Load() != wanted {
		c.wanted.Store(wanted)
	}
	for c.awake.Load() < wanted {
		c.awake.Add(1)
		c.wake <- struct{}{}
	}
	for c.work(); c.unfinished.Load() > 0; {
	}
}

func (c *crew) stop() {
	c.wanted.Store(0)
	close(c.wake)
	c.exited.Wait()
}

func (c *crew) work() {
	var done int64
	for c.untaken.Load() > 0 {
		if i := c.untaken.Add(-1); i >= 0 {
			c.job(int(i))
			done++
		}
	}
	c.unfinished.Add(-done)
}

func (c *crew) help() {
	for range c.wake {
		for idleSince := time.Now(); time.Since(idleSince) < patience && c.awake.Load() <= c.wanted.Load(); {
			if c.untaken.Load() > 0 {
				c.work()
				idleSince = time.Now()
			}
		}
		c.awake.Add(-1)
	}
}
