package env

import (
	"time"

	"github.com/lanternway/lanternway/internal/network"
)

// A ClockState is how the local clock compares with other peers'.
type ClockState uint8

// The states.
const (
	// ClockUnchecked is how a peer starts, and what it goes back to when it has slept or its clock has
	// been set. It lasts for a few round trips, or for as long as nobody answers.
	ClockUnchecked ClockState = iota
	// ClockAgreed says that some peer has shown a time within network.Skew of ours, and that no majority has another.
	ClockAgreed
	// ClockOff says that most of the members who answer have another time.
	ClockOff
)

// agreement is what is known of the clock since it last jumped.
type agreement struct {
	state ClockState
	// ahead is how far the clock is ahead of most peers', and spread how far theirs are from each other.
	ahead, spread time.Duration
	watchers      []func()
}

// AgreedNow returns the time to date an edit by: the local time, corrected by its median offset from other peers'.
// It reports false until peers have shown their time since the start or the last jump, and while the clock is off.
// Nothing may be signed then.
func (e *Env) AgreedNow() (time.Time, bool) {
	if !e.ClockIsAgreed() || e.agreement.ahead.Abs() > network.Skew {
		return e.Now(), e.ClockIsAgreed()
	}
	return e.Now().Add(-e.agreement.ahead), true
}

// EarliestNow returns the earliest that it may be, given how much the peers' clocks differ.
func (e *Env) EarliestNow() time.Time {
	agreed, _ := e.AgreedNow()
	return agreed.Add(-min(2*e.agreement.spread, network.Skew))
}

// LatestNow returns the latest that it may be, likewise.
func (e *Env) LatestNow() time.Time {
	agreed, _ := e.AgreedNow()
	return agreed.Add(min(2*e.agreement.spread, network.Skew))
}

// ClockIsAgreed reports whether AgreedNow reports true.
func (e *Env) ClockIsAgreed() bool { return e.agreement.state == ClockAgreed }

// ClockIsOff reports whether most members have another time, so that waiting for AgreedNow is of no use.
func (e *Env) ClockIsOff() bool { return e.agreement.state == ClockOff }

// OnClockChange has changed called after the clock has jumped, and whenever its state changes.
// The call comes from a timer, so it never interrupts another part.
func (e *Env) OnClockChange(changed func()) {
	e.agreement.watchers = append(e.agreement.watchers, changed)
}

// SetClockState takes the outcome of comparing clocks.
func (e *Env) SetClockState(state ClockState) {
	if state != e.agreement.state {
		e.agreement.state = state
		e.tellClockWatchers()
	}
}

// SetClockAhead takes the offset that enough members have shown to be believed.
func (e *Env) SetClockAhead(ahead time.Duration) { e.agreement.ahead = ahead }

// ClockAhead returns how far the clock is ahead of most others'.
func (e *Env) ClockAhead() time.Duration { return e.agreement.ahead }

// SetClockSpread takes the median distance of the polls' offsets from that.
func (e *Env) SetClockSpread(spread time.Duration) { e.agreement.spread = min(spread, network.Skew) }

// ClockJumped forgets how the clock compared. A peer cannot tell whether it has slept or its clock has been set.
func (e *Env) ClockJumped() {
	e.agreement.state, e.agreement.ahead = ClockUnchecked, 0
	e.tellClockWatchers()
}

func (e *Env) tellClockWatchers() {
	for _, changed := range e.agreement.watchers {
		e.After(0, changed)
	}
}
