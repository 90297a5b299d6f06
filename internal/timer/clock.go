package timer

import (
	"math/rand/v2"
	"time"
)

// A Clock is all that the parts of a state machine know about time: what time it
// is, and how to be called back later. Whoever drives the machine advances it.
type Clock struct {
	Heap
	now, first time.Time
}

// NewClock returns a Clock that reads now.
func NewClock(now time.Time) *Clock { return &Clock{now: now, first: now} }

// Now returns the time that the Clock was last moved to.
func (c *Clock) Now() time.Time { return c.now }

// Elapsed returns the time since the Clock was made, without any for which the machine was suspended. It takes a third
// of the room of a time.Time, and the garbage collector need not look at it.
func (c *Clock) Elapsed() time.Duration { return c.now.Sub(c.first) }

// Since returns the time that has passed since t, including any for which the machine was suspended.
//
// The monotonic clock stands still in a suspend, and the wall clock may be set back. Whichever has moved
// further is right in both cases. A wall clock that is set forward looks like a suspend, and only ages things early.
func (c *Clock) Since(t time.Time) time.Duration {
	passed := c.now.Sub(t)
	if c.now.Unix()-t.Unix() <= int64(passed/time.Second)+1 {
		return passed // The clocks agree to within two seconds. This is asked many times for each datagram.
	}
	return max(passed, c.now.Round(0).Sub(t.Round(0)))
}

// MoveTo sets the time without firing any timer.
func (c *Clock) MoveTo(now time.Time) { c.now = now }

// RunDue fires the timers that are due.
func (c *Clock) RunDue() { c.Run(c.now) }

// Advance lets d pass, and fires each timer at its own time. It is for tests.
func (c *Clock) Advance(d time.Duration) {
	end := c.now.Add(d)
	for c.Len() > 0 && !c.Next().After(end) {
		if c.Next().After(c.now) {
			c.now = c.Next()
		}
		c.RunDue()
	}
	c.now = end
}

// Left returns how long it is until t fires, or 0 if it is not running.
func (c *Clock) Left(t *Timer) time.Duration {
	if !t.Running() {
		return 0
	}
	return c.running[t.place-1].at - c.now.Sub(c.base)
}

// Reset starts t, or moves it, so that it fires d from now.
func (c *Clock) Reset(t *Timer, d time.Duration) { c.Set(t, c.now.Add(d)) }

// After runs fire once, d from now.
func (c *Clock) After(d time.Duration, fire func()) { c.Reset(&Timer{Fire: fire}, d) }

// Every runs fire for ever, on average period apart. The first time is within one period.
func (c *Clock) Every(period time.Duration, random *rand.Rand, fire func()) {
	t := new(Timer)
	t.Fire = func() {
		c.Reset(t, Jitter(period, random))
		fire()
	}
	c.Reset(t, 1+time.Duration(random.Int64N(int64(period))))
}

// Jitter returns between a half of d and one and a half, so that peers that
// started together do not stay in step.
func Jitter(d time.Duration, random *rand.Rand) time.Duration {
	return d/2 + time.Duration(random.Int64N(int64(d)+1))
}

// A Bucket is a token bucket that is small enough to keep one for every stranger. It
// counts in time: spending d takes d to earn back. The zero value owes nothing.
//
// It compares times and never converts them, so it goes by the monotonic clock, and
// setting the machine's clock has no effect on it.
type Bucket struct{ paid time.Time }

// Spend adds something that takes d to earn.
func (b *Bucket) Spend(now time.Time, d time.Duration) { b.paid = now.Add(b.Owed(now) + d) }

// Owed returns how long it will take to earn what has been spent.
func (b *Bucket) Owed(now time.Time) time.Duration {
	if !b.paid.After(now) {
		return 0
	}
	return b.paid.Sub(now)
}

// Forgive cancels whatever is owed beyond most, and returns the rest.
func (b *Bucket) Forgive(now time.Time, most time.Duration) time.Duration {
	owed := min(b.Owed(now), most)
	b.paid = now.Add(owed)
	return owed
}
