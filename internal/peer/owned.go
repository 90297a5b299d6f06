package peer

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/lanternway/lanternway/internal/backlog"
	"github.com/lanternway/lanternway/internal/intent"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/marks"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// An Intent is what an owner wants said under a key.
type Intent = intent.Intent

// Owned is an intent and the state of its last version.
type Owned struct {
	Intent
	// Record is zero until a version has been signed.
	Record record.Record
	Saved  bool
	// Owed says that it was entrusted to the peer, and has not been saved since.
	Owed bool
	// Attacked and Err are as in the Result of its last publish.
	Attacked bool
	Err      error
}

// Stands reports whether o says that the peer provides something, now or soon.
func (o Owned) Stands(now time.Time) bool {
	return !o.Withdraw && (o.Renew || o.Owed || !o.Record.IsZero() && o.Record.Live(now))
}

const (
	// Stride is how many of a peer's own records to deal with at one go, if nothing
	// else is to wait for more than a few milliseconds.
	Stride = 256
	// maxOwned leaves half of the marks for lookups.
	maxOwned = marks.Max / 2
	// A renewal that failed is tried again at intervals that double between these.
	minRenewal, maxRenewal = time.Second, 5 * time.Minute
)

// owned is everything that this peer publishes.
type owned struct {
	// byPlace is in order of point.
	byPlace btree.Map[string, *own]
	// totals count them by each of the states.
	totals [states]int
	// climbed is run up by writes up the ladder.
	climbed limit.Debt
}

// The states that Status counts. A record may be in several.
const (
	isStanding = iota
	isUnsaved
	isAttacked
	isQueued

	states
)

type own struct {
	Intent
	// asked is when the intent was given, in Unix milliseconds.
	asked int64
	// trials are the calls for one version only, whose intents take the place of one
	// that stands only once they are saved.
	trials []*call
	point  keyspace.Point
	// record is the last version that the peer signed, for a call made at signed.
	// newest is the same, unless a holder has shown one that the peer forgot.
	record, newest record.Record
	signed         time.Time
	// lapses is when the last version that was saved expires, in Unix milliseconds.
	lapses int64
	// latest is the last publish, while it lasts, and waiting are those that wait
	// for a walk.
	latest  *publishing
	waiting []*publishing
	err     error
	timer   timer.Timer
	backoff time.Duration
	turn    backlog.Turn
	counted [states]bool

	saved, owed, attacked bool
	// restored says that the intent came from a disk, which may be an old one, and
	// has not been saved since.
	restored bool
}

func (o *own) intend(in Intent, asked time.Time) {
	o.Intent, o.asked, o.trials, o.owed, o.restored = in, asked.UnixMilli(), nil, false, false
}

// Entrust takes on intents, to publish them in the background. The call ends
// once they are on disk, and the peer then tries each until it is saved, across
// restarts too. An intent that is already seen to costs nothing.
func (p *Peer) Entrust(now time.Time, intents []Intent) Call {
	p.Wake(now)
	c := p.open(wire.ForPublish, PublishTime)
	if err := p.checkIntents(intents...); err != nil {
		p.end(c, Result{Err: err})
	} else if p.disk.failure != nil {
		p.end(c, Result{Err: p.disk.failure})
	}
	if !c.over {
		for _, in := range intents {
			p.entrust(p.ownedUnder(in.Key), in)
		}
		p.whenSynced(p.disk.written, func(err error) { p.end(c, Result{Err: err}) })
	}
	p.timers.Run(now)
	return c.id
}

// Owned yields what the peer publishes, in order of point from a given one on.
func (p *Peer) Owned(from keyspace.Point) iter.Seq2[keyspace.Point, Owned] {
	return func(yield func(keyspace.Point, Owned) bool) {
		for o := range p.owned.from(from) {
			if !yield(o.point, o.view()) {
				return
			}
		}
	}
}

// Owns returns what the peer publishes under key, if anything.
func (p *Peer) Owns(key record.Key) (Owned, bool) {
	if o, ok := p.owned.byPlace.Get(placeOf(key.Point(p.network, 0), key)); ok {
		return o.view(), true
	}
	return Owned{}, false
}

// Queued returns Status.Queued. Unlike Status it is cheap.
func (p *Peer) Queued() int { return p.owned.totals[isQueued] }

func (p *Peer) entrust(o *own, in Intent) {
	if o.Same(in) && p.seenTo(o) && !o.onTrial() {
		o.asked, o.restored = p.now.UnixMilli(), false
		return
	}
	// A publish in progress runs on, and no longer has the last word.
	o.intend(in, p.now)
	o.owed, o.saved, o.latest, o.err, o.backoff = true, false, nil, nil, 0
	p.write(o.entry())
	p.schedule(o, p.now)
}

// seenTo reports whether o's intent is being worked on, or is saved in a version that is
// good for a while yet.
func (p *Peer) seenTo(o *own) bool {
	switch {
	case o.owed:
		return true
	case !o.saved:
		return false
	case o.Withdraw:
		return true
	}
	moved := len(p.standing.addresses()) > 0 && p.outOfDate(o)
	return !moved && o.record.Live(p.now.Add(o.Lifetime/3))
}

func (p *Peer) checkIntents(intents ...Intent) error {
	room := maxOwned - p.owned.byPlace.Len()
	for _, in := range intents {
		if err := in.Check(p.rules.MaxLifetime); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		if _, known := p.Owns(in.Key); !known {
			room--
			if room < 0 {
				return fmt.Errorf("%w: a node publishes at most %d keys", ErrInvalid, maxOwned)
			}
		}
	}
	return nil
}

func placeOf(point keyspace.Point, key record.Key) string {
	return string(key.Append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+record.KeySize), uint64(point))))
}

func (p *Peer) ownedUnder(key record.Key) *own {
	point := key.Point(p.network, 0)
	o, ok := p.owned.byPlace.Get(placeOf(point, key))
	if !ok {
		o = &own{Intent: Intent{Key: key}, point: point}
		o.timer.Fire = func() { p.fallDue(o) }
		p.owned.byPlace.Set(placeOf(point, key), o)
	}
	return o
}

func (ow *owned) from(point keyspace.Point) iter.Seq[*own] {
	return func(yield func(*own) bool) {
		ow.byPlace.Ascend(placeOf(point, record.Key{}), func(_ string, o *own) bool { return yield(o) })
	}
}

// visitOwned calls visit with all from a point on, and pauses after each stride.
func (p *Peer) visitOwned(from keyspace.Point, visit func(*own)) {
	visited := 0
	for o := range p.owned.from(from) {
		visited++
		if visited > Stride {
			p.after(time.Millisecond, func() { p.visitOwned(o.point, visit) })
			return
		}
		visit(o)
	}
}

func (o *own) view() Owned {
	return Owned{Intent: o.Intent, Record: o.record, Saved: o.saved, Owed: o.owed, Attacked: o.attacked, Err: o.err}
}

// recount brings the totals up to date with o.
func (p *Peer) recount(o *own) {
	stands := o.view().Stands(p.now)
	for state, is := range [states]bool{
		isStanding: stands, isUnsaved: stands && !o.saved, isAttacked: stands && o.attacked,
		isQueued: o.turn.Queued() || !o.saved && o.standing(p.now),
	} {
		if is && !o.counted[state] {
			p.owned.totals[state]++
		} else if !is && o.counted[state] {
			p.owned.totals[state]--
		}
		o.counted[state] = is
	}
}

// published takes the outcome of o's latest publish.
func (p *Peer) published(o *own, r Result) {
	o.latest, o.saved, o.attacked, o.err = nil, r.Err == nil, r.Attacked, r.Err
	o.backoff = min(max(2*o.backoff, minRenewal), maxRenewal)
	if o.saved {
		o.owed, o.restored, o.backoff, o.lapses = false, false, 0, o.record.Expires().UnixMilli()
	}
	if p.disk.failure == nil {
		p.write(o.entry())
	}
	p.schedule(o, p.now.Add(p.jitter(o.backoff)))
}

// schedule sets when o next needs attention: at retry if it is not saved and
// should be, halfway through its life if it renews, or else when it expires and
// when it can be forgotten.
func (p *Peer) schedule(o *own, retry time.Time) {
	at := retry
	switch standing := o.standing(p.now); {
	case o.record.IsZero():
	case !standing && o.record.Live(p.now):
		at = o.record.Expires()
	case !standing:
		at = o.record.Keep().Add(network.Skew)
	case o.saved:
		at = o.Renewal(o.record.Expires(), keyspace.Distance(o.point-p.self.Position))
	}
	p.timers.Set(&o.timer, at)
	p.dequeue(o)
}

// standing reports whether o calls for another version, now or later.
func (o *own) standing(now time.Time) bool {
	if o.Withdraw {
		return o.owed || !o.saved && !o.record.IsZero() && now.Before(o.record.Keep())
	}
	return o.owed || o.Renew
}

func (o *own) onTrial() bool {
	return slices.ContainsFunc(o.trials, func(c *call) bool { return !c.over })
}

func (p *Peer) fallDue(o *own) {
	switch {
	case o.onTrial():
		p.timers.Set(&o.timer, p.now.Add(minRenewal))
	case o.standing(p.now):
		p.enqueue(o)
	case !o.record.IsZero() && p.now.Before(o.record.Keep().Add(network.Skew)):
		p.schedule(o, p.now)
	default:
		p.dequeue(o)
		p.owned.byPlace.Delete(placeOf(o.point, o.Key))
		p.write(Entry{Shelf: ShelfOwned, Key: string(o.Key.Append(nil))})
	}
}

// renewAddresses publishes the peer's address record, and every other record
// that names the peer's address, now that it is known or has changed.
func (p *Peer) renewAddresses() {
	self := p.ownedUnder(record.AddressOf(p.self.Key))
	self.Lifetime, self.Renew = min(p.rules.MaxLifetime, 24*time.Hour), true
	p.visitOwned(0, func(o *own) {
		switch {
		case !o.Renew || o.Withdraw || !p.outOfDate(o):
		case o.latest == nil:
			p.timers.Set(&o.timer, p.now)
		case !o.latest.record.IsZero():
			p.standing.unannounced = true // It is signed already, so it is looked at again.
		}
	})
}

func (p *Peer) outOfDate(o *own) bool { return o.Outdates(o.record, p.standing.addresses()) }
