package nat

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
)

const (
	// clockVotes is how many polls the offset is the median of.
	// A fifth of the members are most of so many once in 10,000 times.
	clockVotes = 31
	// farOff is the offset that is worth a warning.
	farOff = 2 * time.Minute
	// maxVisitorVotes bounds the callers who count for our time. Anyone can call on us.
	maxVisitorVotes = 3
	// objectionWait is how long members are given to object before a few peers' word for our time will do.
	objectionWait = 2 * rpc.ReplyWait
)

// A clockCheck compares the clock with other peers', from a start or a jump until the next.
//
// The clock is agreed once peers have shown the same time. It is off only by a headCount, which an objection starts.
type clockCheck struct {
	// offsets are how far the clock was ahead of those of the last few who were asked.
	offsets []time.Duration
	// agreeing counts the replies that have shown our time. visitors have shown it in a request.
	agreeing int
	visitors []identity.Key
	// waited says that objectionWait is over.
	waited bool
	count  headCount
}

// ClockAhead returns how far the peer's clock is ahead of most others'.
func (m *Monitor) ClockAhead() time.Duration {
	if len(m.clock.offsets) == 0 {
		return 0
	}
	offsets := append(make([]time.Duration, 0, clockVotes), m.clock.offsets...)
	slices.Sort(offsets)
	return offsets[len(offsets)/2]
}

// ClockJumped forgets what peers have said of the clock, and asks them again.
func (m *Monitor) ClockJumped() {
	m.env.ClockJumped()
	m.startClockCheck()
	m.env.After(0, m.ep.Resample)
}

func (m *Monitor) startClockCheck() {
	c := new(clockCheck)
	m.clock = c
	m.env.After(objectionWait, func() {
		c.waited = true
		m.judgeClock()
	})
}

// RefusedClock takes a peer that has turned a request away because our clocks disagree. A stranger does not count.
// We ask one only when it has called on us, and we would not have listened to it with another time than ours.
func (m *Monitor) RefusedClock(id identity.ID) {
	h := &m.clock.count
	if !h.due(m.env.Now()) || !m.book.Remembers(id) {
		return
	}
	if !m.env.ClockIsOff() && m.pollsSpeakForUs() {
		h.next = m.env.Now().Add(pollGap)
		return
	}
	m.countHeads()
}

// pollsSpeakForUs reports whether an objection needs no count, as in any network of some size that has a few liars.
// Polls draw only the members who are live by our clock, so they settle nothing unless those are most.
func (m *Monitor) pollsSpeakForUs() bool {
	live, lapsed := m.members.Census()
	return m.clock.agreeing >= lead && m.ClockAhead().Abs() <= network.Skew && live > max(lapsed, membership.HomeSize)
}

// visitorSharesTime takes the sender of a request, which was served only because its clock is close to ours.
func (m *Monitor) visitorSharesTime(key identity.Key) {
	c := m.clock
	if len(c.visitors) == maxVisitorVotes || slices.Contains(c.visitors, key) {
		return
	}
	if key != m.env.Self.Key {
		c.visitors = append(c.visitors, key)
		m.judgeClock()
	}
}

func (m *Monitor) judgeClock() {
	c := m.clock
	someoneAgrees := c.agreeing > 0 || len(c.visitors) > 0
	switch {
	case c.count.outcome != env.ClockUnchecked:
		m.env.SetClockState(c.count.outcome)
	case c.count.running():
		m.env.SetClockState(env.ClockUnchecked)
	case c.agreeing >= lead, c.waited && someoneAgrees:
		m.env.SetClockState(env.ClockAgreed)
	}
}

// clockNeedsPolls reports whether more polls would soon have the clock agreed, or its offset better known.
func (m *Monitor) clockNeedsPolls() bool { return m.clock.agreeing < lead && !m.env.ClockIsOff() }

// offset returns how far our clock is ahead of one that read theirs at some point of a round trip that has just ended.
// It is 0 if the two may be the same.
func (m *Monitor) offset(theirs time.Time, roundTrip time.Duration) time.Duration {
	ahead := m.env.Now().Round(0).Add(-roundTrip / 2).Sub(theirs)
	if ahead.Abs() <= roundTrip/2+time.Millisecond {
		return 0
	}
	return ahead
}

// compareClocks takes the time in the reply of a peer that we have drawn, and reports whether it is close to ours.
func (m *Monitor) compareClocks(theirs time.Time, roundTrip time.Duration) (agrees bool) {
	c, offset := m.clock, m.offset(theirs, roundTrip)
	c.offsets = append(slices.Delete(c.offsets, 0, max(len(c.offsets)-clockVotes+1, 0)), offset)
	m.env.SetClockAhead(m.ClockAhead())
	m.env.SetClockSpread(m.clockSpread())
	agrees = offset.Abs() <= network.Skew
	if agrees {
		c.agreeing = min(c.agreeing+1, lead)
		m.judgeClock()
	}
	m.warnOfClock()
	return agrees
}

// clockSpread returns how far half of the polled clocks are from the median one. It takes most to stretch that.
func (m *Monitor) clockSpread() time.Duration {
	median, gaps := m.ClockAhead(), make([]time.Duration, 0, clockVotes)
	for _, offset := range m.clock.offsets {
		gaps = append(gaps, (offset - median).Abs())
	}
	slices.Sort(gaps)
	return gaps[(len(gaps)-1)/2]
}

func (m *Monitor) warnOfClock() {
	enough := len(m.clock.offsets) > clockVotes/2 || m.members.Size() == 0
	if ahead := m.ClockAhead(); ahead.Abs() > farOff && enough && m.env.Since(m.warned) > time.Hour {
		m.warned = m.env.Now()
		m.env.Warn("this machine's clock is off; set it, or start the node with --clock-offset",
			"offset", -ahead.Round(time.Second))
	}
}
