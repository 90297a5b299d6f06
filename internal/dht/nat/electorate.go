package nat

import (
	"math"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// Polls draw the members who are live by our clock, so the clock that is on trial picks its own voters. If it is hours
// fast, those are only the peers who share the error. This file gives a say to the members who have lapsed by it.

// aloneFor is how long a few peers who agree on the time, and have lost most others, must go unrefused. They may be one household whose link is down.
const aloneFor = 150 * time.Minute

// While several peers refuse the clock, so many of the lapsed are called at once, since the peer signs nothing until that is settled.
const contestedCalls = 8

const (
	// maxHeard bounds the members whose word is remembered. Among more, a sample is as quick.
	maxHeard = 512
	// After fullEffort calls for each of the lapsed, under one in 100 has been missed.
	fullEffort = 5
)

// A rollCall is what lapsed members have made of our clock since it last jumped.
type rollCall struct {
	began time.Time
	// called counts the pings that are over, and refused those that were turned away for their date.
	called, refused int
	// weight is the sum, over the refusals, of how many had lapsed then. That falls as those who share the time announce themselves.
	weight int
	// agrees has the last word of each member who has answered a call, or the ping that went with one.
	agrees map[identity.Key]bool
	// effort is how often the contested calls have reached each of the lapsed who would answer, on average.
	effort float64
	// carried says that the voters have been found to speak for the network.
	carried bool
}

// contested reports whether more peers have refused the clock than a household or two would explain.
func (c *clockVote) contested() bool { return len(c.refusers) > maxSharers }

// callLapsed pings members who have lapsed, if the polls' verdict waits for that.
func (m *Monitor) callLapsed() {
	c, calls := m.clock, 1
	if !c.awaitsLapsed() {
		return
	}
	if c.contested() && (m.env.ClockVerdict() == env.ClockRefused || c.lapsed.counting()) {
		calls = contestedCalls
	}
	_, among := m.members.Census()
	for range calls {
		lapsed, ok := m.members.DrawCounted(false)
		if !ok {
			m.judgeClock()
			return
		}
		m.call(c, lapsed, among)
	}
}

// call pings one among so many lapsed members. Lost pings must not pass for consent. So if the
// clock is contested, a live member is pinged at the same time, and the call counts only if that one answers.
func (m *Monitor) call(c *clockVote, lapsed wire.Contact, among int) {
	out, counts := 1, true
	over := func() {
		if out--; out == 0 && counts {
			c.lapsed.called++
		}
		m.judgeClock()
	}
	if c.contested() {
		if live, ok := m.members.DrawCounted(true); ok {
			out++
			m.ep.Poll(live, rpc.ReplyWait, func(reply *wire.Packet) {
				if counts = m.hear(c, live, reply); counts {
					c.lapsed.effort += 1 / float64(among)
				}
				over()
			})
		}
	}
	m.ep.Poll(lapsed, rpc.ReplyWait, func(reply *wire.Packet) {
		if m.hear(c, lapsed, reply) && !m.sameTime(reply.Clock) {
			c.lapsed.refused++
			c.lapsed.weight += among
		}
		over()
	})
}

// hear notes what a member makes of the clock, and reports whether it has answered.
func (m *Monitor) hear(c *clockVote, from wire.Contact, reply *wire.Packet) bool {
	if reply == nil || reply.Busy {
		return false
	}
	if len(c.lapsed.agrees) < maxHeard {
		c.lapsed.agrees[from.Key] = m.sameTime(reply.Clock)
	}
	return true
}

// votersAreMost reports whether the live members outnumber those of the lapsed who may have another time.
func (m *Monitor) votersAreMost() bool {
	c := m.clock
	r := c.lapsed
	live, lapsed := m.members.Census()
	if len(c.refusers) > max(live, len(c.sharers)) {
		return false // Where the list is empty, one or two peers have cast all the votes.
	}
	if lapsed == 0 || live > lapsed {
		return true
	}
	if c.contested() && m.ep.Gauge.ResponseRate() < 0.5 {
		return false // This verdict is for good, and under heavy loss both counts are mostly chance.
	}
	silenceCounts := (live >= membership.HomeSize || m.env.Since(r.began) > aloneFor) && !m.members.Depleted(1)
	return silenceCounts && r.called >= lead && float64(live) > c.refusing(lapsed)
}

// votersAreRefused reports whether more peers refuse our time than are live by it. Until enough of the lapsed
// have been called to tell, that goes by the refusers who have turned up, of whom only a few are counted.
func (m *Monitor) votersAreRefused() bool {
	c := m.clock
	live, lapsed := m.members.Census()
	if c.lapsed.called < lead {
		return len(c.refusers) > min(live, maxSharers)
	}
	return c.refusing(lapsed) > float64(live) && !c.lapsed.outvotes(live)
}

// counting reports whether heads are still being counted, so that an early verdict may yet turn.
func (r *rollCall) counting() bool { return r.effort < fullEffort && len(r.agrees) < maxHeard }

// outvotes counts heads, and reports whether more members have agreed with the clock than can be refusing it. Among
// few that is settled long before a sample is, since calling the same member twice tells a sample nothing new about the rest.
// It allows three standard deviations for the refusers whom the calls have missed.
func (r *rollCall) outvotes(live int) bool {
	if r.effort == 0 || len(r.agrees) == maxHeard {
		return false
	}
	agreed := 1 // The peer itself.
	for _, agrees := range r.agrees {
		if agrees {
			agreed++
		}
	}
	refused, missed := float64(len(r.agrees)+1-agreed), math.Exp(-r.effort)
	return (refused+3*math.Sqrt((refused+1)*missed))/(1-missed) < float64(min(agreed, live))
}

// refusing estimates how many of the lapsed refuse the clock. If that is contested, it allows three
// standard deviations for chance, since a wrong verdict that lasts for one call can spoil a key for hours.
func (c *clockVote) refusing(lapsed int) float64 {
	r, chance := c.lapsed, 0.0
	if c.contested() {
		chance = 3 * math.Sqrt(float64(r.refused+1)) * float64(lapsed)
	}
	return min((float64(r.weight)+chance)/float64(r.called), float64(lapsed))
}
