// Package publish looks after a peer's own records: it signs each version, has it saved,
// renews it in time, and remembers all of that across restarts.
package publish

import (
	"errors"
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Deadline is the longest that a publish takes.
	Deadline = 60 * time.Second
	// Stride is how many of a peer's own records to deal with at one go, if nothing
	// else is to wait for more than a few milliseconds.
	Stride = 256
	// maxOwned bounds the keys that one peer publishes.
	maxOwned = 1 << 19
	// youngWindow is how many of the backlog may be in progress while the lists are young.
	youngWindow = 2
	// holdBackFor is the time between two looks at a backlog that is being held back.
	holdBackFor = 2 * time.Second
	// A renewal that failed is tried again at intervals that double between these.
	minRenewal, maxRenewal = time.Second, 5 * time.Minute
)

// The ways in which a publish can fail. Each is wrapped with details.
var (
	ErrNotSaved = errors.New("not saved")
	ErrInvalid  = errors.New("invalid request")
)

// Needs are what a Publisher uses of the rest of the peer.
type Needs struct {
	Finder  lookup.Finder
	Journal *disk.Journal
	// Mark makes the numbers of records durable as the highest seen, and then calls back.
	Mark func([]record.Record, func(error))
	// Member returns how to reach a member that the peer lists.
	Member func(keyspace.Point) (wire.Contact, bool)
	// Addresses returns how others see the peer.
	Addresses func() []netip.AddrPort
	// Introduced reports whether the peer has reason to think that it sees the real network.
	Introduced func() bool
	// Young reports whether the peer's lists are too new to be relied on alone.
	Young func() bool
	// Alone reports whether the peer is the first of its network, and nobody has joined it yet.
	Alone func() bool
	// TimedOut returns the likeliest reason why peers have not answered.
	TimedOut func() error
}

// An Outcome is what came of a publish.
type Outcome struct {
	Err    error
	Record record.Record
	// Receipts are from the closest signers.
	Receipts []record.Receipt
	// Attacked says that IDs crowd around the key.
	Attacked bool
}

// A Publisher has all that one peer publishes.
type Publisher struct {
	Needs
	env     *env.Env
	shelf   shelf
	backlog Queue[*own]
	timer   timer.Timer
	hints   hints
	custody custody
	// calls numbers the publishes, so that those under one key take effect in order.
	calls uint64
	// short says that some record waits for the network to have more members.
	short bool
}

// NewPublisher returns a Publisher that has nothing to publish yet.
func NewPublisher(n Needs) *Publisher {
	p := &Publisher{Needs: n, env: n.Finder.Env}
	p.timer.Fire = p.work
	p.hints = hints{env: p.env, ep: n.Finder.Endpoint, latest: p.durable}
	return p
}

// Publish saves a new version of one of the peer's provider records, and calls done once.
//
// If it fails, the peer keeps trying, unless the intent is for one version only. That
// leaves whatever stood before, which is still renewed, unless it fails with ErrFewHolders and so can be found.
func (p *Publisher) Publish(job *rpc.Job, in Intent, done func(Outcome)) {
	if err := p.check(in); err != nil {
		done(Outcome{Err: err})
		return
	}
	o := p.ownedUnder(in.Key)
	o.trials = slices.DeleteFunc(o.trials, func(j *rpc.Job) bool { return j.Over })
	if !in.Renew && !in.Withdraw && o.standing(p.env.Now()) {
		o.trials = append(o.trials, job)
	} else {
		o.intend(in, p.env.Now())
	}
	p.replace(job, o, in, done)
}

// Entrust takes on intents, to publish them in the background. It calls done once they are on disk,
// and then tries each until it is saved, across restarts too. An intent that is already seen to costs nothing.
func (p *Publisher) Entrust(intents []Intent, done func(error)) {
	if err := p.check(intents...); err != nil || p.Journal.Err() != nil {
		done(errors.Join(err, p.Journal.Err()))
		return
	}
	now := p.env.Now()
	for _, in := range intents {
		o := p.ownedUnder(in.Key)
		if o.Same(in) && o.seenTo(now, p.Addresses()) && !o.onTrial() {
			o.asked, o.restored = now.UnixMilli(), false
			continue
		}
		// A publish in progress runs on, and no longer has the last word.
		o.intend(in, now)
		o.owed, o.saved, o.latest, o.err, o.backoff = true, false, nil, nil, 0
		p.Journal.Write(o.entry())
		p.schedule(o, now)
	}
	p.Journal.WhenDurable(p.Journal.Written(), done)
}

// Owned yields what the peer publishes, in order of point from a given one on.
func (p *Publisher) Owned(from keyspace.Point) iter.Seq2[keyspace.Point, Owned] {
	return func(yield func(keyspace.Point, Owned) bool) {
		for o := range p.shelf.from(from) {
			if !yield(o.point, o.view()) {
				return
			}
		}
	}
}

// Owns returns what the peer publishes under key, if anything.
func (p *Publisher) Owns(key record.Key) (Owned, bool) {
	if o, ok := p.shelf.get(key.Point(p.env.Network, 0), key); ok {
		return o.view(), true
	}
	return Owned{}, false
}

// Latest returns the last version that the peer has signed under key, or no record.
func (p *Publisher) Latest(key record.Key) record.Record {
	o, _ := p.Owns(key)
	return o.Record
}

// durable is Latest for a version that may be given out, because it is on disk.
func (p *Publisher) durable(key record.Key) record.Record {
	if o, ok := p.shelf.get(key.Point(p.env.Network, 0), key); ok && o.written <= p.Journal.Durable() {
		return o.record
	}
	return record.Record{}
}

// Totals counts the peer's records by their state.
func (p *Publisher) Totals() Totals { return p.shelf.totals }

// Moved publishes the peer's address record, and every other record that names
// the peer's address, now that it is known or has changed.
func (p *Publisher) Moved() {
	self := p.ownedUnder(record.AddressOf(p.env.Self.Key))
	self.Lifetime, self.Renew = min(p.env.Rules.MaxLifetime, 24*time.Hour), true
	p.visit(0, func(o *own) {
		// One that is being published is looked at again when that ends.
		// The disk may be an old one, and holders have a later address, so the address record is never taken on trust.
		if o.latest == nil && (o.outdated(p.Addresses()) || o == self && o.restored || errors.Is(o.err, ErrAlone)) {
			p.env.Reset(&o.timer, 0)
		}
	})
}

// Reoffer has the versions that were signed since a given time offered again, for when their holders may all be gone.
func (p *Publisher) Reoffer(since time.Time) {
	p.visit(0, func(o *own) {
		if o.saved && o.signed.After(since) {
			p.enqueue(o)
		}
	})
}

// Review has the records that were short of holders offered again, once the network has enough members that answer.
func (p *Publisher) Review(members func() int) {
	if !p.short || members() < record.Quorum {
		return
	}
	p.short = false
	p.visit(0, func(o *own) {
		if o.latest == nil && !o.saved && o.standing(p.env.Now()) {
			p.env.Reset(&o.timer, 0)
		}
	})
}

// visit calls f with all that is owned from a point on, and pauses after each stride.
func (p *Publisher) visit(from keyspace.Point, f func(*own)) {
	visited := 0
	for o := range p.shelf.from(from) {
		if visited++; visited > Stride {
			p.env.After(time.Millisecond, func() { p.visit(o.point, f) })
			return
		}
		f(o)
	}
}

func (p *Publisher) check(intents ...Intent) error {
	room := maxOwned - p.shelf.byPlace.Len()
	for _, in := range intents {
		if err := in.Check(p.env.Rules.MaxLifetime); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		if _, known := p.Owns(in.Key); !known {
			if room--; room < 0 {
				return fmt.Errorf("%w: a node publishes at most %d keys", ErrInvalid, maxOwned)
			}
		}
	}
	return nil
}

func (p *Publisher) ownedUnder(key record.Key) *own {
	point := key.Point(p.env.Network, 0)
	o, ok := p.shelf.get(point, key)
	if !ok {
		o = &own{Intent: Intent{Key: key}, point: point}
		o.timer.Fire = func() { p.fallDue(o) }
		p.shelf.byPlace.Set(placeOf(point, key), o)
	}
	return o
}

// replace starts an attempt at a new version of o.
func (p *Publisher) replace(job *rpc.Job, o *own, in Intent, done func(Outcome)) {
	a := p.newAttempt(job, o, in)
	o.saved, o.latest = false, a
	p.env.Stop(&o.timer)
	p.dequeue(o)
	a.start(func(outcome Outcome) {
		done(outcome)
		if o.latest == a {
			p.published(o, outcome)
		}
	})
}

// published takes the outcome of o's latest publish.
func (p *Publisher) published(o *own, outcome Outcome) {
	o.latest, o.saved, o.attacked, o.err = nil, outcome.Err == nil, outcome.Attacked, outcome.Err
	o.backoff = min(max(2*o.backoff, minRenewal), maxRenewal)
	if errors.Is(o.err, ErrFewHolders) {
		p.short, o.backoff = true, maxRenewal // Repair spreads it meanwhile, and Review knows when to try again.
	}
	if o.saved {
		o.owed, o.restored, o.backoff, o.lapses = false, false, 0, o.record.Expires().UnixMilli()
	}
	if p.Journal.Err() == nil {
		p.Journal.Write(o.entry())
	}
	if p.schedule(o, p.env.Now().Add(p.env.Jitter(o.backoff))); (o.saved || errors.Is(o.err, ErrFewHolders)) && o.outdated(p.Addresses()) {
		p.env.Reset(&o.timer, 0)
	}
}

// schedule sets when o next needs attention: at retry if it is not saved and
// should be, halfway through its life if it renews, or else when it expires and
// when it can be forgotten.
func (p *Publisher) schedule(o *own, retry time.Time) {
	at, now := retry, p.env.Now()
	switch standing := o.standing(now); {
	case o.record.IsZero():
	case !standing && o.record.Live(now):
		at = o.record.Expires()
	case !standing:
		at = o.record.Keep().Add(network.Skew)
	case o.saved:
		at = o.Renewal(o.record.Expires(), keyspace.Distance(o.point-p.env.Self.Position))
	}
	p.env.Reset(&o.timer, at.Sub(now))
	p.dequeue(o)
}

func (p *Publisher) fallDue(o *own) {
	switch now := p.env.Now(); {
	case o.onTrial():
		p.env.Reset(&o.timer, minRenewal)
	case o.standing(now):
		p.enqueue(o)
	case !o.record.IsZero() && now.Before(o.record.Keep().Add(network.Skew)):
		p.schedule(o, now)
	default:
		p.dequeue(o)
		p.shelf.byPlace.Delete(placeOf(o.point, o.Key))
		p.Journal.Write(disk.Entry{Shelf: disk.Owned, Key: string(o.Key.Append(nil))})
	}
}

// enqueue has o published when its turn comes. If its timer still runs by then,
// it is not due, and the version that it has is offered once more.
func (p *Publisher) enqueue(o *own) {
	p.backlog.Push(p.env.Now(), o, Need{Kind: o.Key.Kind, Point: o.point, Lapses: time.UnixMilli(o.lapses), Lifetime: o.Lifetime, Backoff: o.backoff})
	p.shelf.recount(p.env.Now(), o)
	p.env.Reset(&p.timer, 0)
}

func (p *Publisher) dequeue(o *own) {
	p.backlog.Remove(o)
	p.shelf.recount(p.env.Now(), o)
}

// holdsBack reports whether the backlog had better wait. With young lists a publish asks dozens
// of peers the way, and under strain it is likely to fail.
func (p *Publisher) holdsBack() bool {
	if ep := p.Finder.Endpoint; ep.Strained() {
		return p.backlog.running > 0 || ep.Defers()
	}
	return p.backlog.running >= youngWindow && p.Young()
}

// work begins as much of the backlog as its pace allows, and comes back for the rest.
func (p *Publisher) work() {
	for {
		if p.backlog.Len() > 0 && p.holdsBack() {
			p.env.Reset(&p.timer, p.env.Jitter(holdBackFor))
			return
		}
		o, wait, ok := p.backlog.Next(p.env.Now(), p.Finder.Endpoint.Takes)
		if wait > 0 {
			p.env.Reset(&p.timer, wait)
		}
		if !ok {
			return
		}
		job := &rpc.Job{Purpose: wire.ForRenewal}
		done := func(Outcome) {
			p.backlog.Sent(job.Sent)
			p.backlog.Done()
			p.env.Reset(&p.timer, 0)
		}
		if p.shelf.recount(p.env.Now(), o); o.saved && o.timer.Running() && o.timer.At().After(p.env.Now()) {
			again := p.newAttempt(job, o, o.Intent)
			// It is saved already, so one offer is enough. Retries would multiply the traffic just when the network is failing.
			again.record, again.tries, again.repeat = o.record, retries, true
			again.start(done)
		} else {
			p.replace(job, o, o.Intent, done)
		}
	}
}
