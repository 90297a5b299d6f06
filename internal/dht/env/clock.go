package env

import (
	"time"

	"github.com/lanternway/lanternway/internal/network"
)

// A ClockVerdict is what other peers make of this one's clock.
type ClockVerdict uint8

// The verdicts.
const (
	// ClockUnconfirmed is how a peer starts, and what it goes back to when it has slept or its clock has
	// been set. It lasts for a few round trips, or for as long as nobody answers.
	ClockUnconfirmed ClockVerdict = iota
	// ClockConfirmed says that the clock is within network.Skew of most peers'.
	ClockConfirmed
	// ClockRefused says that it is not.
	ClockRefused
	// ClockAccepted says that the members give no verdict, or are too few for one, and that as many peers share our time as refuse it.
	// It also stands for a confirmation by members who are outnumbered by those who have lapsed by this clock, unless those refuse it.
	ClockAccepted
)

// Usable reports whether a peer may date what it signs by the clock. That takes less than erasing by it, since it can be undone.
func (v ClockVerdict) Usable() bool { return v == ClockConfirmed || v == ClockAccepted }

// standing is what is known of the clock since it last jumped.
type standing struct {
	verdict ClockVerdict
	// since is when the peer started, or the clock last jumped.
	since time.Time
	// ahead is how far the clock is ahead of most peers'.
	ahead time.Duration
}

// AgreedNow returns the time to date an edit by: the local time, corrected by its median offset from other peers'.
// It reports false until peers have shown their time since the start or the last jump, and while the offset is beyond
// network.Skew. Nothing may be signed then.
func (e *Env) AgreedNow() (time.Time, bool) {
	if !e.standing.verdict.Usable() || e.standing.ahead.Abs() > network.Skew {
		return e.Now(), e.standing.verdict.Usable()
	}
	return e.Now().Add(-e.standing.ahead), true
}

// OnClockChange has changed called after the clock has jumped, and whenever AgreedNow begins or ceases to report true.
// The call comes from a timer, so it never interrupts another part.
func (e *Env) OnClockChange(changed func()) { e.clockWatchers = append(e.clockWatchers, changed) }

func (e *Env) tellClockWatchers() {
	for _, changed := range e.clockWatchers {
		e.After(0, changed)
	}
}

// SetClockAhead takes the median offset of the polls.
func (e *Env) SetClockAhead(ahead time.Duration) { e.standing.ahead = ahead }

// ClockVerdict returns what the peers that we have polled make of our clock.
func (e *Env) ClockVerdict() ClockVerdict { return e.standing.verdict }

// SetClockVerdict takes the outcome of the polls.
func (e *Env) SetClockVerdict(v ClockVerdict) {
	if v.Usable() != e.standing.verdict.Usable() {
		e.tellClockWatchers()
	}
	e.standing.verdict = v
}

// ClockJumped withdraws the verdict. A peer cannot tell whether it has slept or its clock has been set.
func (e *Env) ClockJumped() {
	e.standing = standing{since: e.Now()}
	e.tellClockWatchers()
}

// ConfirmedNow returns the time to go by before erasing anything: Now if that can be relied on, and
// otherwise a time before every record's. Keeping something for too long costs only room.
//
// A clock that nobody confirms will also do once it has run steadily for longer than any record lives.
// All that is from before has then expired, whatever the true time, and the rest was dated by this clock.
func (e *Env) ConfirmedNow() time.Time {
	if e.standing.verdict == ClockConfirmed || e.Since(e.standing.since) > e.Rules.MaxLifetime+3*network.Skew {
		return e.Now()
	}
	return time.Unix(0, 0)
}
