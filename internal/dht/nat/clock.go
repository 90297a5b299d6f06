package nat

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/network"
)

// clockVotes is how many polls the clock is compared by, and farOff the error that is worth a warning.
const clockVotes, farOff = 15, 2 * time.Minute

// A clockVote is what the peers that were polled have said of our clock since it last jumped.
type clockVote struct {
	// ahead is how our clock compared with those of the last few.
	ahead   []time.Duration
	verdict ballot[env.ClockVerdict]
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
	m.clock = clockVote{}
	m.env.ClockJumped()
	m.env.After(0, m.ep.Resample)
}

func (m *Monitor) compareClocks(theirs time.Time) {
	c, ahead := &m.clock, m.env.Since(theirs)
	if ahead.Abs() <= network.Skew {
		c.verdict.cast(env.ClockConfirmed)
	} else {
		c.verdict.cast(env.ClockRefused)
	}
	m.env.SetClockVerdict(c.verdict.believed)

	c.ahead = append(c.ahead[max(len(c.ahead)-clockVotes+1, 0):], ahead)
	enough := len(c.ahead) > clockVotes/2 || m.members.Size() == 0
	if ahead := m.ClockAhead(); ahead.Abs() > farOff && enough && m.env.Since(m.warned) > time.Hour {
		m.warned = m.env.Now()
		m.env.Warn("this machine's clock is off; set it, or start the node with --clock-offset", "offset", -ahead.Round(time.Second))
	}
}
