package publish

import (
	"encoding/json"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/record"
)

// A lease ends at a date, but what its program has asked for is a length of time. This file keeps the two in step when
// the machine sleeps or its clock is set, during a run or between two.

const (
	// leaseClockKey is where the clockNote is, on the shelf disk.Peers.
	leaseClockKey = "lease-clock"
	// clockNoteGap is how often that is written while there are leases.
	clockNoteGap = time.Minute
)

// leaseClock is what the publisher knows of the clock by which its leases are dated.
type leaseClock struct {
	// agreed says that peers have agreed with it in this run. Until then the leases of earlier runs do not follow its
	// steps, since their dates may be right where it is wrong.
	agreed bool
	// unconfirmed is by how much it has been set back without peers bearing that out. On disk the leases end so much
	// later, since the next run may have the earlier clock again.
	unconfirmed time.Duration
	// note is the one on disk.
	note clockNote
}

// A clockNote tells the next run of the clock that has dated the leases on disk.
type clockNote struct {
	// Read is its last reading, in Unix milliseconds, and Fast how far that was ahead of its peers' time.
	Read int64         `json:"read"`
	Fast time.Duration `json:"fast,omitempty"`
	// Agreed says that it has dated all of them. Otherwise some may be from a run before.
	Agreed bool `json:"agreed,omitempty"`
}

// Slept takes a step forward of the clock. If the machine has slept, so have the timers by which its programs renew
// their leases. If the clock has been put right, the leases that it has dated were due too early.
func (p *Publisher) Slept(d time.Duration) {
	putRight := p.clock.unconfirmed == 0 && (d-p.setting().Behind()).Abs() < clockSlack
	for _, e := range p.shiftLeases(d, func(o ledger.Offer) bool { return !o.Earlier || (p.clock.agreed && !putRight) }) {
		p.write(e)
	}
}

// SetBack takes a step back, after which each lease has as long left as before.
func (p *Publisher) SetBack(d time.Duration) {
	p.shiftLeases(-d, p.followsClock)
	p.clock.unconfirmed += d
}

// followsClock reports whether a lease is known to be dated by the present clock.
func (p *Publisher) followsClock(o ledger.Offer) bool { return p.clock.agreed || !o.Earlier }

// shiftLeases moves the ends of some leases, and returns the entries that have any.
func (p *Publisher) shiftLeases(d time.Duration, which func(ledger.Offer) bool) (leased []*entry) {
	for _, e := range p.shelf.leased.Values() {
		if e.key.Kind != record.Name { // An IPNS record ends when it says.
			e.Row, leased = e.Shift(d, which), append(leased, e)
		}
	}
	return leased
}

// confirmSteps writes down as much of the steps back as peers have agreed with.
func (p *Publisher) confirmSteps() {
	agreed, ok := p.env.AgreedNow()
	if !ok {
		return
	}
	c := &p.clock
	before, was, first := c.note, c.unconfirmed, !c.agreed
	c.agreed, c.unconfirmed = true, min(was, max(agreed.Sub(p.env.Now()), 0))
	if p.shelf.leased.Len() == 0 {
		return
	}
	p.NoteClock() // It goes first, so that no crash has a lease moved twice.
	if moved := first && p.followEarlierStep(before); moved || c.unconfirmed < was {
		for _, e := range p.shelf.leased.Values() {
			p.write(e)
		}
	}
}

// followEarlierStep moves the leases of earlier runs, if the clock has been set back since a note of theirs. That shows
// in how far it is ahead of its peers' time, or if they have shared its error, in a reading that has yet to come.
func (p *Publisher) followEarlierStep(then clockNote) (moved bool) {
	s := p.setting()
	step := max(then.Fast-max(s.Ahead, p.ClockAhead(), 0), time.UnixMilli(then.Read).Sub(s.EndOf(0)))
	if step < clockSlack {
		return false
	}
	p.shiftLeases(-step, func(o ledger.Offer) bool { return o.Earlier && (then.Agreed || o.Asked().After(s.EndOf(0))) })
	return true
}

// reviewClock keeps the note on disk recent.
func (p *Publisher) reviewClock() {
	if time.UnixMilli(p.noteNow().Read).Sub(time.UnixMilli(p.clock.note.Read)).Abs() >= clockNoteGap {
		p.NoteClock()
	}
}

// NoteClock writes down what the clock reads, if any lease depends on that.
func (p *Publisher) NoteClock() {
	c, now := &p.clock, p.noteNow()
	// A note that is ahead of the clock stays, until peers have shown which of the two is right.
	isNews := now.Read > c.note.Read || p.env.ClockIsAgreed()
	if isNews && p.shelf.leased.Len() > 0 && p.Journal.Err() == nil {
		c.note = now
		p.Journal.Write(noteEntry(leaseClockKey, now))
	}
}

func (p *Publisher) noteNow() clockNote {
	read := p.env.Now().Add(p.clock.unconfirmed).UnixMilli()
	return clockNote{Read: read, Fast: max(p.env.ClockAhead()+p.clock.unconfirmed, 0), Agreed: p.clock.agreed}
}

func noteEntry(key string, note any) disk.Entry {
	text, _ := json.Marshal(note) // Plain data cannot fail.
	return disk.Entry{Shelf: disk.Peers, Key: key, Value: string(text)}
}

// rowForDisk returns e's row as the next run should find it.
func (p *Publisher) rowForDisk(e *entry) *ledger.Row {
	if p.clock.unconfirmed == 0 || e.key.Kind == record.Name {
		return &e.Row
	}
	return new(e.Shift(p.clock.unconfirmed, p.followsClock))
}
