package sim

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A crew shares out rounds of small jobs, millions of rounds in a run.
//
// The caller works too, and waits only for jobs that a helper has begun. If it
// waits much, the rounds are too small or the machine is too busy for so many
// helpers, and it sends some to sleep. If it waits little, it wakes more.
type crew struct {
	job func(int)
	// untaken counts down the jobs of the round that nobody has begun, and
	// unfinished those that have not ended. Each has a cache line to itself.
	untaken    atomic.Int64
	_          [64]byte
	unfinished atomic.Int64
	_          [64]byte

	helpers       int32
	awake, wanted atomic.Int32
	wake          chan struct{}
	exited        sync.WaitGroup
	_             [64]byte

	// How the caller has spent its time since wanted last changed.
	worked, waited time.Duration
}

const (
	// patience is how long a helper spins for the next round before it sleeps.
	// It covers the serial work between two rounds, since waking costs far more.
	patience = 200 * time.Microsecond
	// A spinner yields this often, in case a job's goroutine has been
	// preempted for the collector and is waiting for a turn.
	yieldEvery = 30 * time.Microsecond
	// resizeEvery is long enough to include a few preemptions, if there are any.
	resizeEvery = 10 * time.Millisecond
)

func newCrew(workers int) *crew {
	c := &crew{helpers: int32(workers - 1), wake: make(chan struct{}, workers)}
	for range c.helpers {
		c.exited.Go(c.help)
	}
	return c
}

// run calls job with each number below jobs, on as many cores as seem to pay.
func (c *crew) run(jobs int, job func(int)) {
	start := time.Now()
	c.job = job
	c.unfinished.Store(int64(jobs))
	c.untaken.Store(int64(jobs))
	for c.awake.Load() < c.wanted.Load() {
		c.awake.Add(1)
		c.wake <- struct{}{}
	}
	c.work()
	c.worked += time.Since(start)
	c.waited += spin(func(time.Duration) bool { return c.unfinished.Load() > 0 })
	if c.worked+c.waited > resizeEvery {
		c.resize()
	}
}

// runOnAll is for a round of long jobs.
func (c *crew) runOnAll(jobs int, job func(int)) {
	defer c.wanted.Store(c.wanted.Swap(c.helpers))
	c.run(jobs, job)
}

func (c *crew) stop() {
	c.wanted.Store(0)
	close(c.wake)
	c.exited.Wait()
}

func (c *crew) resize() {
	switch wanted := c.wanted.Load(); {
	case c.waited > c.worked*2/3:
		c.wanted.Store(max(wanted-1-wanted/8, 0))
	case c.waited < c.worked/3:
		c.wanted.Store(min(wanted+1+wanted/8, c.helpers))
	}
	c.worked, c.waited = 0, 0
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
	idle := func(spun time.Duration) bool { return c.untaken.Load() <= 0 && spun < patience }
	for range c.wake {
		for c.awake.Load() <= c.wanted.Load() && spin(idle) < patience {
			c.work()
		}
		c.awake.Add(-1)
	}
}

// spin keeps its core for as long as a condition holds, and returns how long that was.
func spin(while func(spun time.Duration) bool) (spun time.Duration) {
	for start, yieldAt := time.Now(), yieldEvery; while(spun); spun = time.Since(start) {
		if spun > yieldAt {
			runtime.Gosched()
			yieldAt = spun + yieldEvery
		}
	}
	return spun
}
