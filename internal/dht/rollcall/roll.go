// Package rollcall makes writers and readers meet, so that no side of a partition denies what another has saved.
//
// The roll is how many members the network has. A writer collects its receipts and then calls the roll, and a reader
// calls the roll and then hears the key's holders. Their bars are so high that both have heard one honest member.
// Members beyond a partition lapse from the lists like those who have left, so the roll falls only when most of
// it has answered. journal/roll-call.md has the reasons.
package rollcall

import (
	"fmt"
	"math"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// drift is the part of the roll that a list may lack without being short. A size is not known more closely.
	drift = 1.0 / 32
	// reviewGap is the least time between two calls that only serve to review the roll.
	reviewGap = 2 * time.Minute
	// rollKey is on the shelf disk.Peers. It has the roll, the dates of its wait, declared and the standing.
	rollKey = "roll"
)

// A Roll is one peer's.
type Roll struct {
	// Linked returns the count in the peer's link, which stands in for a roll of its own, and Told a voucher's correction
	// of that, or else the same. They are 0 if there is none.
	Linked, Told func() float64
	// Forgot reports whether the peer has lost records that it had signed for, and has yet to recover.
	Forgot func() bool
	// Forgotten returns how many members are still in the list, though the operator has said that they are gone.
	Forgotten func() int
	// Vouchers returns groups of peers, each of which has an honest one.
	Vouchers func() [][]wire.Contact
	// Save writes an entry to disk.
	Save func(disk.Entry)

	env     *env.Env
	ep      *rpc.Endpoint
	members *membership.Members

	// kept is the most members that the peer has counted since a call last cleared toJoin, in all its lives. It is 0
	// until one has. seen is the same since the peer started or came back.
	kept, seen float64
	wait       wait
	standing   standing
	// declared is when an operator's word last lowered the roll, in Unix seconds. It is 0 after the longest lifetime.
	declared int64
	// written is the value on disk.
	written string
	// consulted is when it last asked its Vouchers.
	consulted time.Time

	// secret draws the panel of a large network.
	secret uint64
	latest *round
	// setback is the last failed round while it stands, and wasted is run up by all failed rounds.
	setback *setback
	wasted  timer.Bucket
	waves   int
	callers []*caller
	// recalls are those since the latest wave.
	recalls map[wire.Contact]*recall
	wake    timer.Timer
	// suspects says that a call has failed or the polls have fallen, and no call has passed since.
	suspects bool
}

// New returns the Roll of a peer that has none yet.
func New(e *env.Env, ep *rpc.Endpoint, members *membership.Members) *Roll {
	r := &Roll{
		Linked: func() float64 { return 0 }, Told: func() float64 { return 0 }, Forgot: func() bool { return false },
		Save:      func(disk.Entry) {},
		Forgotten: func() int { return 0 }, Vouchers: func() [][]wire.Contact { return nil },
		env: e, ep: ep, members: members,
	}
	r.wake.Fire = r.advance
	return r
}

// Ready reports whether the peer has a list to call.
func (r *Roll) Ready() bool { return r.members.Knows(r.env.Self.Position) }

// Pong returns the peer's answer to a roll call.
func (r *Roll) Pong() *wire.Pong {
	s := &r.standing
	return &wire.Pong{
		Forgot: r.Forgot(), Short: r.Short(), Declared: r.Declared(),
		New: s.isNew, Back: s.cleared == 0 || s.failing, Enrolled: uint32(s.enrolled),
	}
}

// Assume gives the peer the roll that it would have some time after joining. It is for simulations.
func (r *Roll) Assume() {
	r.kept, r.seen = r.members.Size(), r.members.Size()
	r.standing = standing{enrolled: r.kept, cleared: r.kept}
	r.written = r.Entry().Value
}

// Away says that the peer has been, so that the others may have lowered the roll without it.
func (r *Roll) Away() {
	r.seen, r.wait.watched = 0, 0
	r.standing.cleared, r.standing.next, r.standing.pause = 0, time.Time{}, 0
}

// Tick must be called once in every rpc.Tick.
func (r *Roll) Tick() {
	if r.latest != nil && len(r.callers) == 0 && r.env.Since(r.latest.began) > Lifetime {
		r.latest.asking.Close()
		r.latest, r.recalls = nil, nil
	}
	if !r.Ready() {
		return
	}
	r.suspects = r.suspects || r.isFall(r.ep.Gauge.ResponseRate())
	r.follow()
	now, agreed := r.env.AgreedNow()
	if !r.Short() && !r.standing.failing {
		r.wait = wait{}
	} else if agreed && r.wait.tick(now, r.env.Rules.MaxLifetime) {
		r.lower()
		r.standing.giveUp(r.listed())
	}
	if r.declared > 0 && r.env.Since(time.Unix(r.declared, 0)) > r.env.Rules.MaxLifetime {
		r.declared = 0
	}
	if (r.Short() || r.standing.failing) && r.env.Since(r.consulted) >= reviewGap {
		r.consult()
	}
	r.Review()
	r.write()
}

// Entry returns what a later life needs.
func (r *Roll) Entry() disk.Entry {
	e := disk.Entry{Shelf: disk.Peers, Key: rollKey}
	if s := &r.standing; r.kept > 0 || r.wait.began > 0 || s.isNew {
		last := r.wait.last / waitStep * waitStep
		e.Value = fmt.Sprintf("%.0f %d %d %d %.0f %t", r.kept, r.wait.began, last, r.declared, s.enrolled, s.isNew)
	}
	return e
}

// Restore takes the entries of an earlier life, by key. listed is the size of the network in its lists, if it had been
// introduced. That is the roll of a store from before there were rolls.
func (r *Roll) Restore(saved map[string]string, listed float64) {
	var kept, began, last, declared, enrolled uint32
	var isNew bool
	if _, err := fmt.Sscan(saved[rollKey], &kept, &began, &last, &declared, &enrolled, &isNew); err != nil {
		r.kept, r.standing.enrolled = listed, listed
		return
	}
	r.standing = standing{isNew: isNew, enrolled: float64(enrolled), failing: began > 0}
	r.kept, r.declared, r.written = float64(kept), int64(declared), saved[rollKey]
	r.wait = wait{began: int64(began), last: int64(last)}
}

func (r *Roll) write() {
	if e := r.Entry(); e.Value != r.written {
		r.written = e.Value
		r.Save(e)
	}
}

// follow raises the roll to the list's size. It is for a complete list, since others can dictate the size until then.
func (r *Roll) follow() {
	r.seen = max(r.seen, r.listed())
	if r.kept > 0 {
		r.kept = max(r.kept, r.seen)
	}
}

func (r *Roll) lower() { r.kept, r.seen, r.wait = r.listed(), r.listed(), wait{} }

// listed returns the size of the list, without those whom the operator has taken off the roll.
func (r *Roll) listed() float64 {
	if r.declared == 0 {
		return r.members.Size()
	}
	return max(r.members.Size()-float64(r.Forgotten()), 1)
}

// size returns the roll.
func (r *Roll) size() float64 { return max(r.remembered(), r.seen) }

// remembered returns the roll from before the peer started or came back.
func (r *Roll) remembered() float64 {
	if r.kept > 0 {
		return r.kept
	}
	if r.standing.vouched {
		return r.Told()
	}
	return max(r.Linked(), r.Told())
}

// Short reports whether the list lacks members of the roll, who may be beyond a partition.
func (r *Roll) Short() bool { return r.listed() < (1-drift)*r.size() }

// needs returns the two ways to pass a bar: that more members answer than all, or more than sound who are not Short.
//
// The second is for a newcomer, and for a peer that was away while the network shrank. It takes the others' word that
// nobody is missing from the list that it has now. They must be more than the liars on the roll that it remembers.
func (r *Roll) needs(bar Bar) (all, sound float64) {
	all, before := math.Inf(1), r.remembered()
	if r.kept > 0 {
		all = bar(r.kept)
	}
	return all, max(bar(math.Floor(r.seen/(1-drift))), min(threat.Plenty*before, bar(before)))
}
