// Package clocks compares a peer's clock with those of other members, and tells its env the agreed time and whether its
// own is off. The readings come from the polls of package nat. An objection is put to a vote, in headcount.go.
package clocks

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
)

const (
	// clockVotes is how many members' clocks the offset is the median of.
	// A fifth of the members are most of so many once in 10,000 times.
	clockVotes = 31
	// enoughAgreeing is how many replies to polls must show our time for it to be agreed without a wait.
	enoughAgreeing = 16
	// farOff is the offset that is worth a warning.
	farOff = 2 * time.Minute
	// maxVisitorVotes bounds the callers who count for our time. Anyone can call on us.
	maxVisitorVotes = 3
	// objectionWait is how long members are given to object before a few peers' word for our time will do.
	objectionWait = 2 * rpc.ReplyWait
	// objectionGap is how long objections are ignored after the polls have spoken for us. It is time for another poll.
	objectionGap = 6 * time.Second
)

// A Checker follows how one peer's clock compares.
type Checker struct {
	// SignsNothing says that the peer only reads. It may never have a list, and goes by whoever answers.
	SignsNothing bool

	env     *env.Env
	ep      *rpc.Endpoint
	members *membership.Members
	book    *membership.Book

	check *check
	// warned is when the operator was last told that the clock is off.
	warned time.Time
}

// NewChecker returns a Checker that has no readings yet.
func NewChecker(e *env.Env, ep *rpc.Endpoint, members *membership.Members, book *membership.Book) *Checker {
	k := &Checker{env: e, ep: ep, members: members, book: book}
	k.startCheck()
	return k
}

// A check compares the clock with other peers', from a start or a jump until the next.
//
// The clock is agreed once peers have shown the same time. It is off only by a headCount, which an objection starts.
type check struct {
	// readings has one for each of the last few members who were asked, so answering more often gains a liar nothing.
	readings []reading
	// replies counts those to polls, and agreeing those that have shown our time. visitors have shown it in a request.
	replies, agreeing int
	visitors          []identity.Key
	// fairlyAgreeing counts those of the agreeing whose readings were fair.
	fairlyAgreeing int
	// waited says that objectionWait is over.
	waited bool
	count  headCount
}

// A reading says how far our clock was ahead of a member's, or is unread.
type reading struct {
	member keyspace.Point
	ahead  time.Duration
	// fair says that the member was drawn from a list that liars cannot have filled.
	fair bool
}

// unread is the reading of a member that has never answered.
const unread = math.MinInt64

// Ahead returns how far the peer's clock is ahead of those of most who have answered.
func (k *Checker) Ahead() time.Duration {
	offsets := k.check.appendOffsets(make([]time.Duration, 0, clockVotes))
	if len(offsets) == 0 {
		return 0
	}
	return offsets[len(offsets)/2]
}

// Assume takes offsets as those of earlier polls. It is for simulations.
func (k *Checker) Assume(offsets []time.Duration) {
	for member, offset := range offsets {
		k.take(reading{keyspace.Point(member), k.offset(k.env.Now().Add(-offset), 0), true})
	}
}

// AssumeAgreed takes enough earlier polls to have shown our time. It is for simulations.
func (k *Checker) AssumeAgreed() { k.Assume(make([]time.Duration, enoughAgreeing)) }

// Asked takes a member that has been polled. It counts as silent until it answers, since liars answer first.
func (k *Checker) Asked(member keyspace.Point) {
	k.check.read(reading{member, unread, k.drawsFairly()})
}

// drawsFairly reports whether polls go to a fair sample of the members. Until a newcomer has its list they go to
// whoever has answered it first, and liars are never late.
func (k *Checker) drawsFairly() bool { return k.SignsNothing || k.book.ListsFairly() }

// appendOffsets appends those of the members who have answered to an empty slice, the lowest first.
func (c *check) appendOffsets(offsets []time.Duration) []time.Duration {
	for _, r := range c.readings {
		if r.ahead != unread {
			offsets = append(offsets, r.ahead)
		}
	}
	slices.Sort(offsets)
	return offsets
}

// read takes a member's latest reading. A silence does not replace an answer.
func (c *check) read(r reading) {
	at := slices.IndexFunc(c.readings, func(old reading) bool { return old.member == r.member })
	switch {
	case at >= 0 && r.ahead == unread:
		return
	case at >= 0:
		c.readings = slices.Delete(c.readings, at, at+1)
	case len(c.readings) == clockVotes:
		c.readings = slices.Delete(c.readings, 0, 1)
	}
	c.readings = append(c.readings, r)
}

// correctClock moves the agreed time by as much as most who have answered call for. They must also be more than Sybils
// can be among those who were asked, since a lifetime that has been signed by a false time cannot be taken back.
func (k *Checker) correctClock() {
	offsets := make([]time.Duration, 0, clockVotes)
	asked, hasList := 0, k.members.Size() > 0
	for _, r := range k.check.readings {
		switch _, listed := k.members.Get(r.member); {
		case !r.fair && r.ahead.Abs() <= network.Skew: // A clock that is far off has no list, and signs nothing.
		case r.ahead != unread:
			offsets, asked = append(offsets, r.ahead), asked+1
		case listed || !hasList:
			asked++
		}
	}
	slices.Sort(offsets)
	others := max(int(k.members.Size()), k.members.Zone.Len()) - 1
	if !hasList {
		others = max(others, len(k.book.Seeds(enoughAgreeing)))
	}
	asked = max(asked, min(others, clockVotes))
	needed := max(len(offsets)/2+1, int(math.Ceil(threat.Plenty*float64(asked))))
	if needed <= len(offsets) {
		k.env.SetClockAhead(min(offsets[needed-1], 0) + max(offsets[len(offsets)-needed], 0))
	}
}

// Jumped forgets what peers have said of the clock, and asks them again.
func (k *Checker) Jumped() {
	k.env.ClockJumped()
	k.startCheck()
	k.env.After(0, k.ep.Resample)
}

func (k *Checker) startCheck() {
	c := new(check)
	k.check = c
	k.env.After(objectionWait, func() {
		c.waited = true
		k.judgeClock()
	})
}

// Refused takes a peer that has turned a request away because our clocks disagree. A stranger does not count.
// We ask one only when it has called on us, and we would not have listened to it with another time than ours.
func (k *Checker) Refused(id identity.ID) {
	h := &k.check.count
	if !h.due(k.env.Now()) || !k.book.Remembers(id) {
		return
	}
	if !k.env.ClockIsOff() && k.pollsSpeakForUs() {
		h.next = k.env.Now().Add(objectionGap)
		return
	}
	k.countHeads()
}

// pollsSpeakForUs reports whether an objection needs no count, as in any network of some size that has a few liars.
// Polls draw only the members who are live by our clock, so they settle nothing unless those are most.
func (k *Checker) pollsSpeakForUs() bool {
	live, lapsed := k.members.Census()
	return k.check.agreeing >= enoughAgreeing && k.Ahead().Abs() <= network.Skew && live > max(lapsed, membership.HomeSize)
}

// Visited takes the sender of a request, which was served only because its clock is close to ours.
func (k *Checker) Visited(key identity.Key) {
	c := k.check
	if len(c.visitors) == maxVisitorVotes || slices.Contains(c.visitors, key) {
		return
	}
	if key != k.env.Self.Key {
		c.visitors = append(c.visitors, key)
		k.judgeClock()
	}
}

func (k *Checker) judgeClock() {
	c := k.check
	someoneAgrees := c.agreeing > 0 || len(c.visitors) > 0
	switch {
	case c.count.outcome != env.ClockUnchecked:
		k.env.SetClockState(c.count.outcome)
	case c.count.running():
		k.env.SetClockState(env.ClockUnchecked)
	case c.fairlyAgreeing >= enoughAgreeing, c.waited && someoneAgrees:
		k.env.SetClockState(env.ClockAgreed)
	}
}

// NeedsPolls reports whether more polls would soon have the clock agreed, or its offset better known.
func (k *Checker) NeedsPolls() bool {
	return k.check.fairlyAgreeing < enoughAgreeing && !k.env.ClockIsOff() && k.drawsFairly()
}

// offset returns how far our clock is ahead of one that read theirs at some point of a round trip that has just ended.
// It is 0 if the two may be the same.
func (k *Checker) offset(theirs time.Time, roundTrip time.Duration) time.Duration {
	ahead := k.env.Now().Round(0).Add(-roundTrip / 2).Sub(theirs)
	if ahead.Abs() <= roundTrip/2+time.Millisecond {
		return 0
	}
	return ahead
}

// Compare takes the time in the reply of a peer that we have drawn, and reports whether it is close to ours.
func (k *Checker) Compare(member keyspace.Point, theirs time.Time, roundTrip time.Duration) (agrees bool) {
	return k.take(reading{member, k.offset(theirs, roundTrip), k.drawsFairly()})
}

func (k *Checker) take(r reading) (agrees bool) {
	c := k.check
	c.read(r)
	c.replies = min(c.replies+1, clockVotes)
	k.correctClock()
	k.env.SetClockSpread(k.clockSpread())
	agrees = r.ahead.Abs() <= network.Skew
	if agrees && r.fair {
		c.fairlyAgreeing++
	}
	if agrees {
		c.agreeing = min(c.agreeing+1, enoughAgreeing)
		k.judgeClock()
	}
	k.warnOfClock()
	return agrees
}

// clockSpread returns how far half of the polled clocks are from the median one. It takes most to stretch that.
func (k *Checker) clockSpread() time.Duration {
	gaps := k.check.appendOffsets(make([]time.Duration, 0, clockVotes))
	median := gaps[len(gaps)/2]
	for i, offset := range gaps {
		gaps[i] = (offset - median).Abs()
	}
	slices.Sort(gaps)
	return gaps[(len(gaps)-1)/2]
}

func (k *Checker) warnOfClock() {
	enough := k.check.replies > clockVotes/2 || k.members.Size() == 0
	if ahead := k.Ahead(); ahead.Abs() > farOff && enough && k.env.Since(k.warned) > time.Hour {
		k.warned = k.env.Now()
		k.env.Warn("this machine's clock is off; set it, or start the node with --clock-offset",
			"offset", -ahead.Round(time.Second))
	}
}
