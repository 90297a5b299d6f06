package rollcall

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// Lifetime is how long a round is kept for callers who can do with an old one.
const Lifetime = 10 * time.Second

// A Call asks whether so many members answer as clears a bar.
type Call struct {
	// Job gives the pings their priority, and is charged with them, if it is the most urgent when a round begins.
	Job *rpc.Job
	Bar Bar
	// Witnesses says that a member counts only if it still has what it has signed for, which is what a reader needs.
	// To others it is enough that it is on their side.
	Witnesses bool
	// Only pings that were sent Since then count.
	Since time.Time
	// Until, if set, is how long replies are awaited at least. It is for a caller who has seen that members are slow.
	Until time.Time
	// Reconsider, if set, is called once if the roll turns out to be Dear, so that the caller can stop in time.
	Reconsider func()
}

type caller struct {
	Call
	done func(passed bool)
}

// Call tells done the outcome. It never calls back before it has returned, or after stop. It waits until r is Ready.
//
// Callers share rounds of pings. One that has failed serves all callers for a while, since it is always safe to fail.
func (r *Roll) Call(call Call, done func(passed bool)) (stop func()) {
	c := &caller{call, done}
	r.callers = append(r.callers, c)
	r.env.Reset(&r.wake, 0)
	if len(r.callers) == 1 && r.Ready() {
		// The pings go ahead of the caller's own requests, which then need not be repeated. See Waves.
		r.follow()
		if _, clear := r.outcome(c); !clear {
			r.ask()
		}
	}
	return func() { r.drop(c) }
}

// Waves counts the waves of pings so far. A request that is made after the wave with which a call passes meets the
// network as that wave did, or after a partition has healed further. An earlier request may have been lost to one.
func (r *Roll) Waves() int { return r.waves }

// Needless reports whether the network is so small that a bar is cleared without anyone's answer.
func (r *Roll) Needless(bar Bar) bool {
	all, sound := r.needs(bar)
	return min(all, sound) < 0
}

func (r *Roll) drop(c *caller) {
	r.callers = slices.DeleteFunc(r.callers, func(other *caller) bool { return other == c })
}

// advance tells the callers whose outcome is clear, and sends the pings that the others need.
func (r *Roll) advance() {
	if len(r.callers) == 0 {
		return
	}
	if !r.Ready() {
		r.env.Reset(&r.wake, r.ep.Gauge.Patience()/4)
		return
	}
	r.follow()
	r.tell()
	r.warn()
	r.ask()
}

// ask sends the pings that the callers need, and calls nobody back.
func (r *Roll) ask() {
	hopeful := slices.DeleteFunc(slices.Clone(r.callers), r.stands)
	if len(hopeful) < len(r.callers) {
		r.scout()
	}
	var served []*caller
	if d := r.latest; d != nil && d.ended.IsZero() && !r.outranks(d) {
		served = slices.DeleteFunc(slices.Clone(hopeful), func(c *caller) bool { return d.began.Before(c.Since) })
	}
	switch {
	case len(served) > 0:
		r.latest.goOn(served)
	case r.held() > 0:
		r.env.Reset(&r.wake, min(r.held(), r.ep.Gauge.Patience()))
	case len(hopeful) > 0 && r.ep.RollWait(r.urgent()) > 0:
		r.env.Reset(&r.wake, r.ep.RollWait(r.urgent()))
	case len(hopeful) > 0:
		r.begin()
	}
}

// held returns for how long a caller still awaits late replies to the latest round.
func (r *Roll) held() (left time.Duration) {
	for _, c := range r.callers {
		if d := r.latest; d != nil && !d.ended.IsZero() && !d.began.Before(c.Since) {
			left = max(left, c.Until.Sub(r.env.Now()))
		}
	}
	return left
}

// outranks reports whether a user waits, and d is for background work, which may be stuck in the queue.
func (r *Roll) outranks(d *round) bool {
	return len(r.callers) > 0 && d.purpose.Background() && !r.urgent().Purpose.Background()
}

// urgent returns the job of the most urgent caller.
func (r *Roll) urgent() *rpc.Job {
	return slices.MinFunc(r.callers, func(a, b *caller) int { return a.Job.Compare(b.Job) }).Job
}

func (r *Roll) tell() {
	for _, c := range slices.Clone(r.callers) {
		if passed, clear := r.outcome(c); clear && slices.Contains(r.callers, c) {
			r.drop(c)
			if passed && r.stands(c) {
				r.endSetback()
			}
			lowBar := c.Bar(r.size()) < ToDeny(r.size())
			r.suspects = !passed || (r.suspects && lowBar)
			c.done(passed)
		}
	}
}

func (r *Roll) outcome(c *caller) (passed, clear bool) {
	d := r.latest
	passes := d != nil && d.passes(c.Call, deviations)
	switch {
	case passes && !d.began.Before(c.Since):
		return true, true
	case r.stands(c):
		return false, r.setback.isConfirmed(r.env.Now())
	case passes || d == nil:
		return false, false
	}
	if d.ended.IsZero() || r.env.Now().Before(c.Until) {
		return false, false
	}
	return false, r.env.Since(d.ended) < rpc.ReplyWait || !d.began.Before(c.Since) || r.held() > 0
}

// begin starts a round. That is only when the last has served its callers, which bounds the pings of a busy peer.
func (r *Roll) begin() {
	if r.latest != nil {
		r.latest.asking.Close()
	}
	r.latest = r.newRound()
	r.latest.goOn(nil)
}
