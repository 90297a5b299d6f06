package replication

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file is the part of a round that finds out who is there, and so which keys the peer must catch up on.

const (
	// maxCalled bounds a roll call. It is more than chance puts within the farthest radius.
	maxCalled = (farthest + 1) * heldSize
	// rollLasts is for how long a roll call shows who is there.
	rollLasts = rpc.ReplyWait
	// After that so many are pinged, and it is an accident if so many of those are silent.
	rechecks, accident = 16, 3
	// Liars and lost packets can feign one, so a peer heeds only so many each time that it falls behind.
	maxAccidents = 1
)

// A call is what a member has said to the roll call.
type call struct {
	with          wire.Contact
	out, answered bool
	opening       Opening
	// sharing is its radius, if it has anything for us within that.
	sharing keyspace.Distance
}

// callRoll calls on the members whose deaths would leave the peer with their keys. After an absence it cannot tell who is gone, since the
// dead stay listed, and it has sessions with too few of those who share no keys with it. They may also hold its keys from when the network was smaller.
func (r *Repairer) callRoll(this *round) {
	watched := keyspace.Ball{Centre: r.env.Self.Position, Radius: r.watched()}
	var around []keyspace.Point
	for e := range r.members.Live(&r.members.Zone.Roster, watched.Centre) {
		if !watched.Has(e.Position) {
			break
		}
		around = append(around, e.Position)
	}
	around = env.Draw(r.env.Rand, around, maxCalled)
	for _, given := range r.Bootstrap() {
		if !slices.Contains(around, given.Position) && r.members.Knows(given.Position) {
			around = append(around, given.Position)
		}
	}
	for _, position := range around {
		with, ok := r.contactAt(position)
		if !ok || with.Key == r.env.Self.Key {
			continue
		}
		c := &call{with: with}
		// The round does not wait for those who have been silent.
		this.roll = append(this.roll, c)
		if r.table.Silent(position) || r.isBootstrap(position) {
			r.sources.suspect(position)
		}
		if r.table.Silent(position) {
			continue
		}
		this.calling++
		c.out, c.opening = true, Opening{Clock: r.env.Now(), Asked: r.callTo(with)}
		r.call(with, func(reply *wire.Packet) {
			r.sources.called(position, this.radius, reply)
			this.take(c, reply)
			r.takeEmptyHanded(this, with, reply)
			r.advanceRound(this)
		})
	}
}

func (r *round) take(c *call, reply *wire.Packet) {
	r.calling--
	compared, ok := rpc.BodyOf[*wire.Compared](reply)
	c.out, c.answered, c.opening.Reply = false, reply != nil, compared
	if !ok || !shares(compared) {
		return
	}
	// One that has not heard of the newcomers yet holds more than we would expect.
	if c.sharing = compared.Radius; r.attemptWith(c.with) == nil {
		a := &attempt{with: c.with, called: true}
		r.neighbours, r.todo = append(r.neighbours, a), append(r.todo, a)
	}
}

// callOf returns how the roll call stands with a neighbour, which is nowhere if that was not called.
func (r *round) callOf(a *attempt) call {
	if i := slices.IndexFunc(r.roll, func(c *call) bool { return c.with == a.with }); i >= 0 {
		return *r.roll[i]
	}
	return call{}
}

// takeEmptyHanded spares the round a session with a neighbour whose answer to the roll call shows nothing to pull.
func (r *Repairer) takeEmptyHanded(this *round, with wire.Contact, reply *wire.Packet) {
	compared, ok := rpc.BodyOf[*wire.Compared](reply)
	if !ok || len(compared.Parts) == 0 || shares(compared) {
		return
	}
	a := this.attemptWith(with)
	if a == nil || a.tries > 0 || r.catchUp.round != this {
		return
	}
	r.sources.finished(with.Position)
	r.takeOutcome(this, a, Outcome{
		Answered: true, Compared: true, Radius: compared.Radius,
		CaughtUp: compared.CaughtUp, Rootless: compared.Rootless, Unsettled: compared.Unsettled, Forgot: compared.Forgot,
		Lost: compared.Lost,
	})
}

// markAbsent takes those who have not answered the roll call for silent, even under strain, when silence otherwise does not count.
// The peer is about to say which keys it speaks for. If they are only slow it fetches more than it needs, and if they are dead nobody else will tell it.
func (r *Repairer) markAbsent(this *round) {
	for _, c := range this.roll {
		if a := this.attemptWith(c.with); !c.answered && (a == nil || !a.Answered) && !r.table.Silent(c.with.Position) {
			r.table.Missed(c.with)
		}
	}
}

// recheckRoll pings some of those who have answered in a round that is about to succeed, unless it has been quick. An
// accident meanwhile would have left the peer with keys that it has not caught up on, so it then begins again.
// recheckRoll reports whether the round goes on for that.
func (r *Repairer) recheckRoll(this *round) bool {
	c := &r.catchUp
	if r.CaughtUp() || this.rechecked || c.accidents == maxAccidents {
		return false
	}
	sample := env.Draw(r.env.Rand, this.present(), rechecks)
	if len(sample) == 0 || r.env.Since(this.began) < rollLasts {
		return false
	}
	c.round, this.rechecked, this.pinging = this, true, len(sample)
	silent := 0
	for _, member := range sample {
		r.pingTwice(member, func(reply *wire.Packet) {
			if reply == nil {
				silent++
			}
			this.pinging--
			switch {
			case this.pinging > 0 || c.round != this:
			case silent < accident:
				r.endRound(this)
			default:
				c.round, c.done, c.gathering = nil, false, false
				c.accidents++
				r.Review()
			}
		})
	}
	return true
}

// pingTwice gives a member a second chance. With one, loss and liars feign an accident in one return of six.
func (r *Repairer) pingTwice(member wire.Contact, heard func(*wire.Packet)) {
	job, wait := r.ep.TableJob(), r.ep.Gauge.FullPatience()
	r.ep.Call(job, member, &wire.Ping{}, wait, func(reply *wire.Packet) {
		if reply != nil {
			heard(reply)
			return
		}
		r.ep.Call(job, member, &wire.Ping{}, wait, heard)
	})
}

// present returns those who have answered in a round.
func (r *round) present() (members []wire.Contact) {
	for _, c := range r.roll {
		if c.answered {
			members = append(members, c.with)
		}
	}
	for _, a := range r.neighbours {
		if a.Answered && !slices.Contains(members, a.with) {
			members = append(members, a.with)
		}
	}
	return members
}
