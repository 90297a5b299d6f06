// Package census counts how many members answer, so that no side of a partition denies what the other has saved.
//
// A peer's polls may be from before a partition, and a lookup's own requests are few. So a caller whose sample does not
// settle the question has more members pinged, and callers who ask at about the same time share the count. sides.go has
// the rule that the count is held to.
package census

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// FirstWave is how many members are pinged at first. That settles 199 of 200 questions on an ordinary day.
	FirstWave = 64
	// Wave is how many are pinged next, in all. The standard deviation is then 0.036 in a large network, so more are drawn
	// if a caller is still waiting, up to mostAsked.
	Wave, mostAsked = 192, 3 * 192
	// The silent are pinged again each time. That goes on for up to mostRetries, while over lossyShare of them answer.
	mostRetries, lossyShare = 3, 0.15
	// Fresh is for how long after its last reply was due a count can show that the network is whole. A partition may have
	// begun since, and no writer beyond it is done much sooner, since it has to give up on the silent.
	Fresh = time.Second
	// Lifetime is how long a count that shows an outage stands, and so the longest that a doubt outlasts its cause.
	Lifetime = 10 * time.Second
)

// A Count is the state of a census. Its shares count those who have yet to answer as silent, so a caller whose bar is
// met need not wait for them.
type Count struct {
	// All includes the peer itself, if it is a member.
	All Tally
	// Usual is the share of members that answer when there is no outage, and Growth the share by which the network has
	// grown since. Both are by the word of those who have answered, since the peer may have just started.
	Usual, Growth float64
	// Began is when the first pings went out, and Sent when the latest did.
	Began, Sent time.Time
	// Everyone says that all listed members were asked, and Retried that the first wave has had its time.
	Everyone, Retried bool
	// Over says that the silent have had their time, and that nobody else will be asked.
	Over bool
}

// A Census is one peer's latest round of pings.
type Census struct {
	env     *env.Env
	ep      *rpc.Endpoint
	members *membership.Members

	asking *rpc.Fanout
	// wanted is how many members it is to ask, and retries how often it has gone back to the silent.
	wanted, retries int
	count           Count
	// heard has all who were asked.
	heard map[keyspace.Point]bool
	// hearsay is what those who answered have said.
	hearsay rpc.Hearsay
	// asked may be silent still, and retried counts those of the latest wave who had been asked before.
	asked   []wire.Contact
	retried Tally
	// paused is when the latest wave had had its time, or zero until then.
	paused time.Time
	// waiting are told of each change.
	waiting []*func()
}

// New returns a Census that has counted nobody.
func New(e *env.Env, ep *rpc.Endpoint, members *membership.Members) *Census {
	return &Census{env: e, ep: ep, members: members}
}

// Possible reports whether one stands for a caller who began at the given time, or the peer has a list to draw a fair
// sample from and is not overloaded. It is false of a nil Census.
func (c *Census) Possible(since time.Time) bool {
	return c.stands(since) || (c != nil && c.members.Knows(c.env.Self.Position) && !c.ep.Strained())
}

// Count returns the one that stands for such a caller, or else the zero value.
func (c *Census) Count(since time.Time) Count {
	if !c.stands(since) {
		return Count{}
	}
	return c.count
}

// Asked reports whether a member was asked in the latest census, and whether it has answered.
func (c *Census) Asked(position keyspace.Point) (asked, heard bool) {
	heard, asked = c.heard[position]
	return asked, heard
}

func (c *Census) stands(since time.Time) bool {
	switch {
	case c == nil || c.asking == nil:
		return false
	case c.paused.IsZero() || since.Sub(c.paused) < Fresh:
		return true
	}
	// One that shows an outage is not from before that, and the members have no room for a large census each second then.
	large := c.members.Size() > FirstWave && (c.count.Everyone || c.wanted >= Wave)
	outage := large && c.count.All.Share() < (1-rpc.Fall/2)*c.count.Usual
	return c.env.Since(c.paused) < Lifetime && (outage || (c.count.Over && c.count.MayBeSplit(c.members.Size())))
}

// Take has at least so many members asked. Each reply calls changed, and more are asked, until the count is over or
// stop is called. An old count is never added to, since it would then pass for a fresh one.
func (c *Census) Take(members int, changed func()) (stop func()) {
	if !c.stands(c.env.Now()) {
		c.begin()
	}
	if c.count.Over {
		return func() {}
	}
	c.waiting = append(c.waiting, &changed)
	if members > c.wanted {
		c.askUpTo(members)
	}
	c.env.After(0, c.review) // There may be nobody to ask, or to wait for.
	return func() { c.waiting = slices.DeleteFunc(c.waiting, func(f *func()) bool { return f == &changed }) }
}

// Retake replaces the count with a new one of a Wave. Callers who were waiting for the old one wait for that.
func (c *Census) Retake() {
	c.begin()
	c.Take(Wave, func() {})()
}

func (c *Census) begin() {
	if c.asking != nil {
		c.asking.Close()
	}
	c.count, c.wanted, c.retries, c.asked = Count{Began: c.env.Now()}, 0, 0, nil
	c.heard, c.hearsay = map[keyspace.Point]bool{}, rpc.Hearsay{}
	c.asking = c.ep.Fanout(&rpc.Job{Purpose: wire.ForLookup}, c.review)
	if _, listed := c.members.Get(c.env.Self.Position); listed {
		c.count.All.Asked++
		c.hear(c.env.Self.Position, c.ep.Gauge.Pong())
	}
}

func (c *Census) askUpTo(members int) {
	drawn := c.draw(members - c.wanted)
	c.wanted, c.asked, c.paused = members, append(c.asked, drawn...), time.Time{}
	c.count.Sent = c.env.Now()
	for _, member := range drawn {
		c.count.All.Asked++
		c.ping(member, new(Tally))
	}
}

// retry pings the silent again, and asks further members unless they are enough already.
func (c *Census) retry() {
	c.retries, c.count.Retried = c.retries+1, true
	c.asked = slices.DeleteFunc(c.asked, func(member wire.Contact) bool { return c.heard[member.Position] })
	c.retried, c.paused = Tally{Asked: len(c.asked)}, time.Time{}
	for _, member := range c.asked {
		c.ping(member, &c.retried)
	}
	c.askUpTo(min(3*c.wanted, mostAsked))
}

func (c *Census) ping(member wire.Contact, also *Tally) {
	// Nearly every honest reply comes within this wait. A later one still counts, for the callers after.
	wait := min(2*c.ep.Gauge.FullPatience(), rpc.ReplyWait/2)
	c.asking.Ask(member, &wire.Ping{}, wait, func(reply *wire.Packet, _ bool) {
		if !c.heard[member.Position] {
			also.Heard++
			pong, _ := reply.Body.(*wire.Pong)
			c.hear(member.Position, pong)
		}
	})
}

// hear takes a reply, which is nil if that was a refusal.
func (c *Census) hear(position keyspace.Point, pong *wire.Pong) {
	c.heard[position] = true
	c.count.All.Heard++
	if pong == nil {
		pong = c.ep.Gauge.Pong()
	}
	c.count.Usual, c.count.Growth = c.hearsay.Add(pong)
}

// draw returns up to n members who have not been asked. A crowd weighs only as the space that it stands in.
func (c *Census) draw(n int) (drawn []wire.Contact) {
	m := c.members
	add := func(e membership.Entry) {
		contact, usable := m.Contact(e)
		if _, asked := c.heard[e.Position]; usable && !asked {
			drawn, c.heard[e.Position] = append(drawn, contact), false
		}
	}
	if m.Size() <= float64(c.wanted+n) {
		if live, _ := m.Census(); float64(live) <= m.Size()*5/4 {
			for e := range m.Live(&m.Zone.Roster, c.env.Self.Position) {
				add(e)
			}
			c.count.Everyone = true
			return drawn
		}
	}
	for tries := 3 * n; tries > 0 && len(drawn) < n; tries-- {
		if e, ok := m.DrawAny(); ok && e.Live(c.env.Now()) {
			add(e)
		}
	}
	return drawn
}

func (c *Census) review() {
	c.tell()
	if c.count.Over || c.asking.Waiting() {
		return
	}
	lossy := c.retries < mostRetries && c.retried.Share() > lossyShare
	worthMore := c.retries == 0 || lossy || float64(c.wanted) < min(c.members.Size(), mostAsked)
	if worthMore && len(c.waiting) > 0 {
		c.retry()
		if c.asking.Waiting() {
			c.tell()
			return
		}
		worthMore = false
	}
	if c.paused.IsZero() {
		c.paused = c.env.Now()
	}
	if !worthMore {
		c.count.Over = true
		c.tell()
		c.waiting, c.asked = nil, nil
	}
}

func (c *Census) tell() {
	for _, changed := range slices.Clone(c.waiting) {
		if slices.Contains(c.waiting, changed) {
			(*changed)()
		}
	}
}
