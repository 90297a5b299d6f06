// Package publish looks after a peer's own records: it signs each version, has it saved,
// renews it in time, and remembers all of that across restarts. due.go says what is to be done
// under a key and when, and an attempt is the one way of doing it.
package publish

import (
	"errors"
	"fmt"
	"iter"
	"net/netip"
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
	// Seen returns the highest number of the peer's own that it has signed or looked up under a key.
	Seen func(record.Key) uint64
	// Disown drops the peer's own mark and copy under a key, if they are dated in the future.
	Disown func(record.Key)
	// Member returns how to reach a member that the peer lists.
	Member func(keyspace.Point) (wire.Contact, bool)
	// Addresses returns how others see the peer.
	Addresses func() []netip.AddrPort
	// AddressInDoubt reports whether the latest replies were sent to another address than those.
	AddressInDoubt func() bool
	// ClockAhead returns how far the peer's clock is ahead of most others'.
	ClockAhead func() time.Duration
	// Heard returns when another peer was last heard from.
	Heard func() time.Time
	// Introduced reports whether the peer has reason to think that it sees the real network.
	Introduced func() bool
	// Young reports whether the peer's lists are too new to be relied on alone.
	Young func() bool
	// CatchingUp reports whether the peer has just started or come back, is no client, and has not caught up yet.
	CatchingUp func() bool
	// Alone reports whether the peer is the first of its network, and nobody has joined it yet.
	Alone func() bool
	// Newborn says that the peer has never run before.
	Newborn bool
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
	env      *env.Env
	shelf    shelf
	backlog  Queue[*own]
	timer    timer.Timer
	hints    hints
	custody  custody
	surveys  []survey
	growth   growth
	departed departed
	// calls numbers the intents and the publishes, so that those under one key take effect in order.
	calls uint64
	// order is the highest of any of its records.
	order uint64
	// started is when the peer did, unless it is Newborn, and online when it could first sign anything.
	started, online time.Time
	// emptied is when it last started on an empty disk, having run before, in Unix milliseconds. It is kept with its address record.
	emptied int64
	// short says that some record waits for the network to have more members.
	short bool
	// These say that at the last Review the clock was not confirmed, or was slow, and that most peers were silent.
	unconfirmed, slow, unanswered bool
	// members counts those who answer. It is nil until the first Review.
	members func() int
}

// NewPublisher returns a Publisher that has nothing to publish yet.
func NewPublisher(n Needs) *Publisher {
	p := &Publisher{Needs: n, env: n.Finder.Env}
	if !n.Newborn {
		p.started = p.env.Now()
	}
	p.timer.Fire = p.work
	p.departed.forget()
	p.hints = hints{env: p.env, ep: n.Finder.Endpoint, latest: p.durable, delivered: p.askForLater}
	return p
}

// Publish saves a new version of one of the peer's provider records, and calls done once.
//
// If it fails, the peer keeps trying, unless the intent is for one version only. That
// leaves whatever stood before, which is signed again above it, unless it fails with ErrFewHolders and so can be found.
func (p *Publisher) Publish(job *rpc.Job, in Intent, done func(Outcome)) {
	if err := p.check(in); err != nil {
		done(Outcome{Err: err})
		return
	}
	o := p.ownedUnder(in.Key)
	a := p.newAttempt(job, o, p.say(in))
	if a.resumed = in.Asked > 0; a.resumed {
		a.asked, a.Asked = min(a.asked, in.Asked), 0
	}
	if a.trial = in.once() && (o.promised(p.env.Now()) || p.due(o) >= version || o.attempts > 0); a.trial {
		o.trials = append(o.trials, a)
	} else {
		o.intend(a.word)
		o.restored = a.resumed
	}
	before := o.written
	if a.start(done); !a.trial && !job.Over && o.written == before {
		p.write(o) // It has to wait, and is to be tried again even after a restart.
	}
}

// Entrust takes on intents, to publish them in the background. It calls done once they are on disk,
// and then tries each until it is saved, across restarts too.
//
// An intent that is seen to already costs nothing. An offer for once never is, since each asks for a whole lifetime.
func (p *Publisher) Entrust(intents []Intent, done func(error)) {
	if err := p.check(intents...); err != nil || p.Journal.Err() != nil {
		done(errors.Join(err, p.Journal.Err()))
		return
	}
	for _, in := range intents {
		switch o := p.ownedUnder(in.Key); {
		case !o.Same(in) || o.Learned || o.onTrial() || in.once() || in.Withdraw && o.unsure:
			o.intend(p.say(in))
			o.latest = nil // A publish in progress runs on, and no longer has the last word.
			p.owe(o)
		case o.restored || o.inherited || o.unsure || o.reach == nowhere:
			// This call overrides any later version that the holders have, even those who are away.
			o.unsure = o.unsure || o.inherited && o.reach > nowhere
			o.asked, o.restored, o.inherited = p.date(), false, false
			p.owe(o)
		}
	}
	p.Journal.WhenDurable(p.Journal.Written(), done)
}

// Hurry has key's intent confirmed before the rest of the backlog, if it came from a disk and is yet to be.
func (p *Publisher) Hurry(key record.Key) {
	if o, ok := p.shelf.get(key.Point(p.env.Network, 0), key); ok && o.restored && !o.hurried {
		o.hurried = true
		p.reconsider(o)
	}
}

// say numbers and dates an intent.
func (p *Publisher) say(in Intent) word {
	p.calls++
	return word{in, p.date(), p.calls}
}

// rank gives o's version its place in the order of signing.
func (p *Publisher) rank(o *own, order uint64) { o.order, p.order = order, max(p.order, order) }

// owe has o's intent tried until it is saved.
func (p *Publisher) owe(o *own) {
	o.owed, o.backoff, o.retry = true, 0, time.Time{}
	p.Journal.Write(o.entry())
	p.reconsider(o)
}

// write puts o on disk, or if that is failing leaves it to Resume.
func (p *Publisher) write(o *own) {
	if o.unwritten = p.Journal.Err() != nil; !o.unwritten {
		p.Journal.Write(o.entry())
	}
}

// Owned yields what the peer publishes, in order of point from a given one on.
func (p *Publisher) Owned(from keyspace.Point) iter.Seq2[keyspace.Point, Owned] {
	return func(yield func(keyspace.Point, Owned) bool) {
		for o := range p.shelf.from(from) {
			if !yield(o.point, o.view(p.env.Now())) {
				return
			}
		}
	}
}

// Owns returns what the peer publishes under key, if anything.
func (p *Publisher) Owns(key record.Key) (Owned, bool) {
	if o, ok := p.shelf.get(key.Point(p.env.Network, 0), key); ok {
		return o.view(p.env.Now()), true
	}
	return Owned{}, false
}

// Latest returns the last version that the peer has signed under key, or no record.
func (p *Publisher) Latest(key record.Key) record.Record {
	o, _ := p.Owns(key)
	return o.Record
}

// Promised takes a version that the peer has signed. It returns the highest number up to that which
// other members may have signed for, or 0 if there is none that readers could still miss.
func (p *Publisher) Promised(r record.Record) uint64 {
	o, ok := p.shelf.get(r.Key().Point(p.env.Network, 0), r.Key())
	if !ok || o.record.IsZero() || o.record.Seq() < r.Seq() || o.record == r && o.reach > nowhere {
		return r.Seq() // What the peer has forgotten signing may have been saved too.
	}
	if seq := min(max(o.savedSeq, o.heldSeq), r.Seq()); seq >= record.SeqAt(p.env.Now().Add(-p.env.Rules.MaxLifetime-network.Skew)) {
		return seq
	}
	return 0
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

// self returns the peer's address record.
func (p *Publisher) self() *own { return p.ownedUnder(record.AddressOf(p.env.Self.Key)) }

func (p *Publisher) ownedUnder(key record.Key) *own {
	point := key.Point(p.env.Network, 0)
	o, ok := p.shelf.get(point, key)
	if !ok {
		o = &own{word: word{Intent: Intent{Key: key}}, point: point}
		o.timer.Fire = func() { p.reconsider(o) }
		p.shelf.byPlace.Set(placeOf(point, key), o)
	}
	return o
}

// holdsBack reports whether the backlog had better wait. With young lists a publish asks dozens
// of peers the way, and under strain it is likely to fail. While lookups need the cap, its time would run out in the queue.
func (p *Publisher) holdsBack() bool {
	// The holders may have been away with us. They then sign nothing, and need their uplinks to catch up.
	if p.backlog.running > 0 && p.CatchingUp() {
		return true
	}
	// Strain may last for good, as on a slow line, and must not let records expire.
	if ep := p.Finder.Endpoint; ep.Strained() && !p.backlog.Pressed(p.env.Now(), Deadline) {
		return p.backlog.running > 0 || ep.Defers()
	}
	return p.backlog.running >= youngWindow && (p.Young() || p.Finder.Endpoint.Backlogged())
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
		// It may have waited through a sleep, so what it needs is worked out afresh.
		due, now := p.due(o), p.env.Now()
		if o.again = o.again && o.guards(now); due == nothing && !o.again {
			p.backlog.Done()
			p.reconsider(o)
			continue
		}
		a := p.newAttempt(&rpc.Job{Purpose: wire.ForRenewal, Sending: p.backlog.Meter(p.env.Now, p.Finder.Endpoint.Takes)}, o, o.word)
		if o.again = false; due == nothing {
			// It is saved already, so one offer is enough. Retries would multiply the traffic just when the network is failing.
			a.record, a.tries, a.repeat = o.record, retries, true
		} else if o.latest != nil && o.latest.background() {
			o.latest.fail(errOvertaken)
		}
		a.start(func(Outcome) {
			p.backlog.Done()
			p.env.Reset(&p.timer, 0)
		})
	}
}
