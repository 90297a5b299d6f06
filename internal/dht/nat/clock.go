package nat

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
)

// clockVotes is how many polls the clock is compared by, and farOff the error that is worth a warning.
// A fifth of the members are most of so many once in 10,000 times.
const clockVotes, farOff = 31, 2 * time.Minute

// maxSharers bounds the peers whose agreement counts without a vote. Anyone can call on us, so one more member who refuses than that outweighs them all.
const maxSharers = 3

// A clockVote is what the peers that were polled have said of our clock since it last jumped.
type clockVote struct {
	// ahead is how our clock compared with those of the last few.
	ahead   []time.Duration
	verdict ballot[env.ClockVerdict]
	// sharers have shown our time in a request or in answer to a poll. refusers have turned us away since the clock was last confirmed.
	sharers, refusers []identity.Key
	// ripe says that members have had time to refuse.
	ripe   bool
	lapsed rollCall
}

// awaitsLapsed reports whether the polls confirm the clock, and have yet to be shown to speak for the network.
func (c *clockVote) awaitsLapsed() bool {
	return c.verdict.believed == env.ClockConfirmed && !c.lapsed.carried
}

// ClockAhead returns how far the peer's clock is ahead of most others'.
func (m *Monitor) ClockAhead() time.Duration {
	if len(m.clock.ahead) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(m.clock.ahead))[len(m.clock.ahead)/2]
}

// ClockJumped forgets what peers have said of the clock, and asks them again.
func (m *Monitor) ClockJumped() {
	m.env.ClockJumped()
	m.startClockVote()
	m.env.After(0, m.ep.Resample)
}

// RefusedClock takes a peer that has turned a request away because our clocks disagree. A stranger does not
// count. We ask one only when it has called on us, and we would not have listened to it with another time than ours.
func (m *Monitor) RefusedClock(id identity.ID) {
	if c := m.clock; len(c.refusers) <= maxSharers && !slices.Contains(c.refusers, id.Key) && m.book.Remembers(id) {
		c.refusers = append(c.refusers, id.Key)
		m.judgeClock()
	}
}

// sharesTime takes a peer whose clock is close to ours.
func (m *Monitor) sharesTime(key identity.Key) {
	if c := m.clock; len(c.sharers) < maxSharers && !slices.Contains(c.sharers, key) {
		c.sharers = append(c.sharers, key)
		m.judgeClock()
	}
}

func (m *Monitor) startClockVote() {
	c := &clockVote{lapsed: rollCall{began: m.env.Now(), agrees: map[identity.Key]bool{}}}
	m.clock = c
	m.env.After(2*rpc.ReplyWait, func() {
		c.ripe = true
		m.judgeClock()
	})
}

// judgeClock goes by the polls. But they draw only members, and in a small community the others may be off, or half
// of them have a wrong clock. So as many sharers as refusers can keep a peer publishing, though not erasing.
func (m *Monitor) judgeClock() {
	c := m.clock
	verdict := c.verdict.believed
	if c.awaitsLapsed() {
		c.lapsed.carried = m.votersAreMost()
	}
	switch {
	case c.awaitsLapsed() && m.votersAreRefused():
		verdict = env.ClockRefused
	case c.awaitsLapsed():
		verdict = env.ClockAccepted
	case verdict == env.ClockConfirmed:
		c.refusers = nil
	case c.ripe && len(c.sharers) >= max(len(c.refusers), 1):
		verdict = env.ClockAccepted
	}
	m.env.SetClockVerdict(verdict)
}

func (m *Monitor) sameTime(theirs time.Time) bool { return m.env.Since(theirs).Abs() <= network.Skew }

// offset returns how far our clock is ahead of one that read theirs at some point of a round trip that has just ended.
// It is 0 if the two may be the same.
func (m *Monitor) offset(theirs time.Time, roundTrip time.Duration) time.Duration {
	ahead := m.env.Now().Round(0).Sub(theirs) - roundTrip/2
	if ahead.Abs() <= roundTrip/2+time.Millisecond {
		return 0
	}
	return ahead
}

func (m *Monitor) compareClocks(voter identity.Key, theirs time.Time, roundTrip time.Duration) {
	c, ahead := m.clock, m.offset(theirs, roundTrip)
	if m.sameTime(theirs) {
		c.verdict.cast(env.ClockConfirmed)
		m.sharesTime(voter)
	} else {
		c.verdict.cast(env.ClockRefused)
	}
	m.judgeClock()

	c.ahead = append(c.ahead[max(len(c.ahead)-clockVotes+1, 0):], ahead)
	m.env.SetClockAhead(m.ClockAhead())
	enough := len(c.ahead) > clockVotes/2 || m.members.Size() == 0
	if ahead := m.ClockAhead(); ahead.Abs() > farOff && enough && m.env.Since(m.warned) > time.Hour {
		m.warned = m.env.Now()
		m.env.Warn("this machine's clock is off; set it, or start the node with --clock-offset", "offset", -ahead.Round(time.Second))
	}
}
