package replication

import (
	"math/bits"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file decides how far from itself a peer holds records. Each step outwards has it pull a member's whole share of
// them, and each step back has it hand those over. So the radius must not follow lost packets, or a liar who answers
// now and then. journal/density.md has what that cost.

const (
	// A member that has missed one request gets so many more before its keys are taken over.
	secondChances = 2
	// A radius shrinks only once it can lose one part in surplus. Churn alone would soon widen it again.
	// Such a fall means that the network is growing or mending, so for the length of a rest the radius follows closely.
	surplus = 4
	// All the watched may come back at once, and twice that is allowed for. Only a crowd brings more.
	welcomedBurst, welcomedPerSecond = 2 * farthest * heldSize, 1
)

func (r *Repairer) resize() {
	anyone := func(membership.Entry) bool { return true }
	wanted := max(r.members.Radius(heldSize), r.reach(membership.HomeSize, anyone), r.span())
	switch {
	case wanted < r.radius-r.radius/surplus:
		r.shrunk = r.env.Now()
	case r.catchUp.done && r.env.Since(r.shrunk) >= rest:
		wanted = max(wanted, r.radius)
	}
	r.radius = wanted
}

// around returns the points that the peer can ever come to hold records for.
func (r *Repairer) around() keyspace.Ball {
	return keyspace.Ball{Centre: r.env.Self.Position, Radius: r.members.Radius(farthest * heldSize)}
}

// reach returns the greatest distance at which the peer is among the closest n members of some
// kind that are not gone. So when members die, those around them take over their keys.
func (r *Repairer) reach(n int, kind func(membership.Entry) bool) (reach keyspace.Distance) {
	self, around := r.env.Self.Position, r.around()
	// A point whose distance from us has some bit set is closer to all the members whose distance has that as its highest.
	var closer [64]int
	for e := range r.members.Zone.In(around.Hull()) {
		counts := e.Position != self && e.Live(r.env.Now()) && kind(e)
		if counts && !r.gone(e.Position) {
			closer[63-self.Depth(e.Position)]++
		}
	}
	room := n - 1
	for bit := bits.Len64(uint64(around.Radius)) - 1; bit >= 0; bit-- {
		if closer[bit] <= room {
			reach, room = reach|1<<bit, room-closer[bit]
		}
	}
	return min(reach, around.Radius)
}

// watched is how far off a member can be whose death may leave us with its keys.
func (r *Repairer) watched() keyspace.Distance {
	return max(r.radius.Times(2), r.members.Radius(farthest*heldSize))
}

// gone reports whether a member is silent, and has had its second chances.
func (r *Repairer) gone(member keyspace.Point) bool {
	return r.table.Silent(member) && !slices.Contains(r.doubted, member)
}

// Noticed takes a member that has joined, has moved, answers again, or has fallen silent.
func (r *Repairer) Noticed(position keyspace.Point, silent bool) {
	r.sources.askNow(position)
	if !r.catchUp.done || r.env.Self.Position.To(position) > r.watched() {
		return
	}
	if r.catchUp.alone && !silent {
		r.rejoin(position)
	}
	if !r.catchUp.done || slices.Contains(r.doubted, position) {
		return
	}
	// This is called while the lists change, or a reply is being taken.
	if silent {
		r.doubted = append(r.doubted, position)
		r.env.After(0, func() { r.askAgain(position, secondChances) })
	} else {
		r.env.After(0, func() { r.welcome(position) })
	}
}

// askAgain pings a doubted member until it answers, or has missed so many more requests.
func (r *Repairer) askAgain(position keyspace.Point, chances int) {
	member, listed := r.members.ContactAt(position)
	if listed && chances > 0 && r.table.Silent(position) {
		again := func(*wire.Packet) { r.askAgain(position, chances-1) }
		r.ep.Call(&r.job, member, &wire.Ping{}, r.ep.Gauge.FullPatience(), again)
		return
	}
	r.doubted = slices.DeleteFunc(r.doubted, func(p keyspace.Point) bool { return p == position })
	if r.table.Silent(position) {
		r.lookAround(position)
	}
}

// lookAround takes a member that has gone. Accidents take many at once, so the two next to it are tried.
func (r *Repairer) lookAround(position keyspace.Point) {
	if !r.mayPrompt() {
		return
	}
	tried := 0
	for e := range r.members.Live(&r.members.Zone.Roster, position) {
		if tried == 2 || r.env.Self.Position.To(e.Position) > r.watched() {
			break
		}
		c, usable := r.members.Contact(e)
		if !usable || c.Key == r.env.Self.Key || r.table.Silent(e.Position) {
			continue
		}
		due := r.enqueue(c)
		if due {
			tried++
		}
	}
	r.Review()
}

// welcome takes a member that has come, or come back.
func (r *Repairer) welcome(position keyspace.Point) {
	r.pingSilent()
	if !r.mayPrompt() {
		return
	}
	// Most newcomers among the watched share no keys with the peer. One who was cut off may have taken some over.
	mayShare := r.Ball().Hull().Has(position) || !r.members.Junior(position)
	if c, listed := r.members.ContactAt(position); listed && mayShare && position != r.env.Self.Position {
		r.enqueue(c)
	}
	r.Review()
}

// pingSilent pings two of the silent, since whoever has come may be the first from beyond a partition that has ended.
// Those Pings go ahead of repair, as the other side's pulls soon fill the upload cap. So they have a budget, or each ID
// of a crowd would cost every holder two. A liar that uses it up only has the silent pinged at the full rate.
func (r *Repairer) pingSilent() {
	if !r.welcomed.AllowN(r.env.Now(), 1) {
		return
	}
	var silent []wire.Contact
	watched := keyspace.Ball{Centre: r.env.Self.Position, Radius: r.watched()}
	for e := range r.members.Live(&r.members.Zone.Roster, watched.Centre) {
		if !watched.Has(e.Position) {
			break
		}
		if c, usable := r.members.Contact(e); usable && r.gone(e.Position) {
			silent = append(silent, c)
		}
	}
	for _, c := range env.Draw(r.env.Rand, silent, 2) {
		r.ep.Call(&rpc.Job{Purpose: wire.ForTable}, c, &wire.Ping{}, rpc.ReplyWait, func(*wire.Packet) {})
	}
}

// mayPrompt takes one turn from the budget for sessions beyond the routine, and reports whether there was one.
func (r *Repairer) mayPrompt() bool { return r.catchUp.done && r.prompted.AllowN(r.env.Now(), 1) }
