package rollcall

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A large network is called through a panel. That has firstPanel seats, which settles most calls on an ordinary
	// day, and grows up to fullPanel while the outcome is in doubt.
	firstPanel, fullPanel = 64, 1024
	// deviations is by how many standard deviations a panel must clear a bar. One that can still grow must by
	// earlyDeviations, since a peer keeps its panel, and one in 500 would pass each call just below the bar.
	deviations, earlyDeviations = 3.0, 4.0
	// A call fails only after leastWaves of pings. They go on up to mostWaves while over lossyShare of the silent answer.
	leastWaves, mostWaves, lossyShare = 3, 6, 0.15
)

// A round is one calling of the roll, in waves of pings.
type round struct {
	r       *Roll
	purpose wire.Purpose
	asking  *rpc.Fanout
	// began is when the first wave went out, and ended when the last had had its time.
	began, ended time.Time
	waves        int

	// size is the network's. called are the members who stand for it, and everyone says that they are all.
	size     float64
	called   []*member
	everyone bool
	// draw gives the same panel in each round, so that to call again is not to roll the dice again.
	draw *rand.Rand
	// seats is how many the called have together.
	seats int
	// there counts those of the members who have answered, and witnesses of those who have lost no records either.
	there, witnesses tally
	// retried counts the silent whom the latest wave asked again, and gained those of them who have answered.
	// grown says that it also had new members.
	retried, gained int
	grown           bool
	// wave has those whom the latest asked, in order.
	wave []*member
}

// A tally has the seats of some members, of those among them who are not short of their own rolls, and of those who are
// not new.
type tally struct{ heard, sound, old int }

// A member has a seat for each time that it was drawn.
type member struct {
	wire.Contact
	seats          int
	asked, replied bool
	// there says that it is on our side. short and forgot are as in a Pong.
	there, short, forgot bool
	// said is all of its Pong, and vouches says that it is taken to be honest.
	said    wire.Pong
	vouches bool
}

func (r *Roll) newRound() *round {
	job := r.urgent()
	d := &round{r: r, purpose: job.Purpose, began: r.env.Now(), size: r.members.Size()}
	sending := func(bytes int) {
		job.Charge(bytes)
		r.ep.SentForRoll(job, bytes)
	}
	d.asking = r.ep.Fanout(&rpc.Job{Purpose: job.Purpose, Sending: sending}, r.advance)
	return d
}

// passes reports whether the answers so far are enough for a call, by a margin of so many standard deviations.
func (d *round) passes(c Call, margin float64) bool {
	all, sound := d.r.needs(c.Bar)
	t := d.there
	if c.Witnesses {
		t = d.witnesses
	}
	witnessed := func(byWord bool) bool { return d.witnessed(t.old, c.Bar, byWord, margin) }
	return (d.clears(t.heard, all, margin) && witnessed(false)) || (d.clears(t.sound, sound, margin) && witnessed(true))
}

// clears reports whether so many seats stand for more than bar members, by a margin of so many standard deviations.
func (d *round) clears(seats int, bar, margin float64) bool {
	if bar < 0 || d.seats == 0 || bar >= d.size {
		return bar < 0
	}
	if d.seats < fullPanel {
		margin *= earlyDeviations / deviations
	}
	if !d.everyone {
		share := bar / d.size
		bar += margin * d.size * math.Sqrt(share*(1-share)/float64(d.seats))
	}
	return float64(seats)*d.size > bar*float64(d.seats)
}

// goOn sends the next wave once the last has had its time, or ends the round.
func (d *round) goOn(served []*caller) {
	if d.asking.Waiting() {
		return
	}
	// The roll rises with the list, so those who have joined meanwhile must be called too.
	joined := d.everyone && d.r.members.Size() > d.size
	lossy := d.overflowed() || float64(d.gained) > lossyShare*float64(d.retried)
	passWith := func(margin float64) bool {
		return slices.ContainsFunc(served, func(c *caller) bool { return d.passes(c.Call, margin) })
	}
	// More seats would not help while the peer's own uplink drops the pings. The silent are asked again first.
	dropping := d.overflowed() || (d.r.ep.Overload() == rpc.Link && (d.grown || lossy))
	mayGrow := !d.everyone && d.seats < fullPanel && !dropping
	grows := joined || d.waves == 0 || (mayGrow && passWith(-deviations))
	retries := d.waves < leastWaves || d.grown || lossy
	if d.waves < mostWaves && (grows || retries) {
		d.grown = grows
		if grows {
			growth := 4
			if passWith(deviations / 2) {
				growth = 2 // The late and the lost will make up the rest.
			}
			d.grow(min(max(growth*d.seats, firstPanel), fullPanel))
		}
		d.ping()
	}
	if !d.asking.Waiting() {
		d.ended = d.r.env.Now()
		d.r.noteFailure(d)
		d.r.env.Reset(&d.r.wake, 0)
	}
}

// overflowed reports whether the peer's own uplink seems to have dropped the end of the latest wave.
func (d *round) overflowed() bool {
	third := len(d.wave) / 3
	replied := func(members []*member) (n int) {
		for _, p := range members {
			if p.replied {
				n++
			}
		}
		return n
	}
	first, last := replied(d.wave[:third]), replied(d.wave[len(d.wave)-third:])
	return first > 2*last+2
}

// grow gives the panel so many seats, or calls everyone if they are not many more. A crowd of placed IDs weighs only as
// the space that it stands in, so it is drawn from even then.
func (d *round) grow(seats int) {
	m := d.r.members
	byPosition := map[keyspace.Point]*member{}
	for _, p := range d.called {
		byPosition[p.Position] = p
	}
	call := func(c wire.Contact) *member {
		p := byPosition[c.Position]
		if p == nil {
			p = &member{Contact: c}
			byPosition[c.Position], d.called = p, append(d.called, p)
		}
		return p
	}
	d.size = m.Size()
	d.everyone = d.size <= float64(min(2*seats, fullPanel)) && !d.r.Crowded()
	if d.everyone {
		for e := range m.Zone.In(keyspace.All) {
			if c, usable := m.Contact(e); usable || e.Position == d.r.env.Self.Position {
				call(c).seats = 1
			}
		}
	}
	for n := d.seats; n < seats && !d.everyone; n++ {
		if e, ok := m.DrawAnyBy(d.dice()); ok {
			c, _ := m.Contact(e)
			call(c).seats++
		}
	}
	d.callVouchers(call)
	d.seats, d.there, d.witnesses = 0, tally{}, tally{}
	for _, p := range d.called {
		d.seats += p.seats
		d.count(p)
	}
}

func (d *round) dice() *rand.Rand {
	if d.r.secret == 0 {
		d.r.secret = d.r.env.Rand.Uint64()
	}
	if d.draw == nil {
		d.draw = rand.New(rand.NewPCG(d.r.secret, 0))
	}
	return d.draw
}

// ping asks all who have yet to answer. Nine honest replies in ten come within the first wait, and a late one counts.
func (d *round) ping() {
	ep := d.r.ep
	d.r.waves, d.r.recalls = d.r.waves+1, nil
	d.wave = nil
	d.waves, d.retried, d.gained = d.waves+1, 0, 0
	wait := min(time.Duration(min(d.waves, 2))*ep.Gauge.FullPatience(), rpc.ReplyWait/2)
	for _, p := range d.called {
		again := p.asked
		p.asked = true
		switch {
		case p.replied:
			continue
		case p.Position == d.r.env.Self.Position:
			d.hear(p, d.r.Pong())
			continue
		case again:
			d.retried++
		}
		d.wave = append(d.wave, p)
		d.asking.Ask(p.Contact, &wire.Ping{}, wait, func(reply *wire.Packet, _ bool) {
			if !p.replied && again {
				d.gained++
			}
			if reply.NoWitness() {
				d.hear(p, &wire.Pong{Forgot: true, Short: true, New: true})
			}
			d.hear(p, reply.Body)
		})
	}
}

// hear takes a reply. A member that is busy is on our side. One that refuses us for another reason, such as our clock,
// is on another. One that has lost its disk is no witness of what it had signed for.
func (d *round) hear(p *member, reply wire.Body) {
	if p.replied {
		return
	}
	p.take(reply)
	p.there = p.there && !d.isEcho(p)
	d.count(p)
}

func (p *member) take(reply wire.Body) {
	p.replied = true
	switch m := reply.(type) {
	case *wire.Pong:
		p.there, p.short, p.forgot, p.said = true, m.Short, m.Forgot, *m
	case *wire.Refusal:
		p.there, p.short = m.Reason == wire.Busy, true
	default:
		p.there = true // It could as well have sent a Pong.
	}
}

func (d *round) count(p *member) {
	if !p.there {
		return
	}
	if p.vouches && p.isSound() {
		d.r.standing.vouched = true
	}
	d.there.add(p)
	if !p.forgot {
		d.witnesses.add(p)
	}
}

func (t *tally) add(p *member) {
	t.heard += p.seats
	if !p.short {
		t.sound += p.seats
	}
	if !p.said.New {
		t.old += p.seats
	}
}
