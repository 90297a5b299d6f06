// Package publish keeps a peer's ledger true in the network: it signs the versions that package ledger calls for, has
// them saved, and compares the ledger with what the holders have. schedule.go says when a row has its turn, an
// attempt is the one way of publishing it, and audit.go does the comparing.
package publish

import (
	"errors"
	"fmt"
	"iter"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht/consign"
	"github.com/lanternway/lanternway/internal/dht/delegate"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/recent"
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
	// maxOwned bounds the keys that one peer publishes. One that has ended keeps its row for about a week, so maxRows
	// leaves room to replace them all.
	maxOwned = 1 << 22
	maxRows  = 2 * maxOwned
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
	// Table and Delegate are for libraries. Without them each key goes alone.
	Table    *routing.Table
	Delegate *delegate.Delegate
	// Mark makes the numbers of records durable as the highest seen, and then calls back.
	Mark func([]record.Record, func(error))
	// Seen returns the highest number of the peer's own that it has signed or looked up under a key.
	Seen func(record.Key) uint64
	// Unmark has that forgotten, if it is no higher than a number that Marked now answers for.
	Unmark func(record.Key, uint64)
	// Member returns how to reach a member that the peer lists.
	Member func(keyspace.Point) (wire.Contact, bool)
	// Attendance counts the members of its zone that the peer takes to be there, and those that it remembers. Both count
	// the peer itself if it is one.
	Attendance func() (answering, known int)
	// Known yields the positions of those that it remembers.
	Known iter.Seq[keyspace.Point]
	// Lists reports whether the peer lists all members around a point.
	Lists func(keyspace.Point) bool
	// Addresses returns how others see the peer.
	Addresses func() []netip.AddrPort
	// MayBeAt is as in a [ledger.Setting].
	MayBeAt func(netip.Addr) bool
	// AddressInDoubt reports whether the latest replies were sent to another address than those.
	AddressInDoubt func() bool
	// ClockAhead returns how far the peer's clock is ahead of most others'.
	ClockAhead func() time.Duration
	// Heard returns when another peer was last heard from.
	Heard func() time.Time
	// View says how far the peer can trust what it sees.
	View view.Source
	// Newborn says that the peer has never run before.
	Newborn bool
	// TimedOut returns the likeliest reason why peers have not answered.
	TimedOut func() error
	// OnSaved, if set, takes each version that comes to count as saved, with the receipts that make it so.
	OnSaved func(record.Record, []record.Receipt)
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
	backlog Queue[*entry]
	timer   timer.Timer
	// renewing counts the turns in progress that keep a live record from expiring.
	renewing int
	// lastExposed is when readers were last found to be getting a lease that is not permitted. See PublicIPs.
	lastExposed time.Time
	// exposedBy are the sources that may have brought that about, for as long as it matters.
	exposedBy []string
	// heldBack says that a row has been considered without a new IP, and must be again once that may be told.
	heldBack bool
	auditor  auditor
	permits  permits
	clock    leaseClock
	copy     copyState
	twin     Twin
	afresh   afresh
	// foreign are the pointers of other identities, which stay on disk as they are in case their owner comes back.
	foreign []disk.Entry

	// departed has when each member was last waited out. See departed.go.
	departed recent.Map[keyspace.Point, time.Time]

	flight  flight
	surveys []survey
	growth  growth
	sender  *consign.Sender

	// calls numbers the user's calls, so that those under one key take effect in order.
	calls uint64
	load  load
	// onTrial are the calls for once that have signed a version and are still in progress.
	onTrial []*attempt
	// started is when the peer did, unless it is Newborn, and online when it could first sign anything.
	started, online time.Time
	// onlineByPeers is online by the agreed time.
	onlineByPeers time.Time
	// resuming counts the calls of Resume that have yet to get through all rows.
	resuming int32
	// resumedTo is how far the pass has come, and resumeAgainTo how far it had at the last call.
	resumedTo, resumeAgainTo keyspace.Point
	// short says that some record waits for the network to have more members.
	short bool
	// doubtedSigners is when one was last left so because so many members were silent.
	doubtedSigners time.Time
	// unanswered says that most peers were silent at the last Review.
	unanswered bool
	// refused says that a lot with an unasked row has fallen short, as it does if holders have a forgotten word.
	refused bool
	// stopping says that the peer will sign nothing more.
	stopping bool
}

// NewPublisher returns a Publisher that has nothing to publish yet.
func NewPublisher(n Needs) *Publisher {
	p := &Publisher{Needs: n, env: n.Finder.Env}
	if !n.Newborn {
		p.started = p.env.Now()
	}
	p.timer.Fire = p.work
	n.Finder.Endpoint.Pressed = p.isBehind
	p.sender = consign.NewSender(consign.Needs{
		Finder: n.Finder, Table: n.Table, Delegate: n.Delegate, View: n.View, ReservationTime: p.reservationTime,
		Contacted: func() { p.backlog.Contacted(p.env.Now(), 1) },
	})
	p.departed = recent.New[keyspace.Point, time.Time](departedKept)
	p.auditor.start(p)
	p.env.OnClockChange(func() {
		p.noteOnline()
		p.confirmSteps()
		p.Resume()
	})
	return p
}

func (p *Publisher) noteOnline() {
	if now, agreed := p.env.AgreedNow(); agreed && p.online.IsZero() {
		p.online, p.onlineByPeers = p.env.Now(), now
	}
}

// Publish saves a new version of one of the peer's provider records, and calls done once.
//
// If it fails, the peer keeps trying, unless the intent is for once. That leaves whatever stood before,
// unless it fails with ErrFewHolders and so can be found, or with ErrNotUndone.
func (p *Publisher) Publish(job *rpc.Job, in Intent, done func(Outcome)) {
	if err := p.check(in); err != nil {
		done(Outcome{Err: err})
		return
	}
	e := p.entryFor(in.Key)
	p.calls++
	p.load.calls++
	a := p.newAttempt(job, e)
	a.call, a.intent = p.calls, in
	a.follow(e.current)
	if in.Once() {
		a.start(done) // It is said only as it is signed. See trial.
		return
	}
	e.attempts++ // An earlier call may fail now, and the row must not be forgotten then.
	a.letEarlierSign()
	e.attempts--
	p.say(e, in)
	e.lastCall, a.word = a.call, e.Word(record.User)
	before := e.written
	a.start(done)
	if !job.Over && e.written == before {
		p.write(e) // It has to wait, and is to be tried again even after a restart.
	}
}

// Entrust takes on intents, to publish them in the background. It calls done once they are on disk,
// and then tries each until it is saved, across restarts too.
//
// A renewed offer or a withdrawal that has been given since the start costs nothing.
func (p *Publisher) Entrust(intents []Intent, done func(error)) {
	if err := errors.Join(p.check(intents...), p.Journal.Err()); err != nil {
		done(err)
		return
	}
	for _, in := range intents {
		e := p.entryFor(in.Key)
		if in.isSaidIn(&e.Row) && e.trial == nil && e.attempts == 0 {
			continue
		}
		p.calls++
		e.lastCall = p.calls
		p.say(e, in)
		p.changed(e)
	}
	p.Journal.WhenDurable(p.Journal.Written(), done)
}

// say puts the user's word into e.
func (p *Publisher) say(e *entry, in Intent) {
	writer, offers := in.word()
	e.Label, e.trial = in.Label, nil
	e.EndInherited()
	e.Say(writer, offers, p.date(e))
}

// changed takes a row that has a new word. An attempt in progress runs on, and no longer speaks for the row.
func (p *Publisher) changed(e *entry) {
	e.current, e.err, e.backoff, e.retry = nil, nil, 0, time.Time{}
	p.write(e)
	p.reconsider(e)
}

// date returns that of a word which is given now. If peers refuse the clock, theirs is the better guess.
func (p *Publisher) date(e *entry) ledger.Date {
	now, agreed := p.env.AgreedNow()
	if p.env.ClockIsOff() {
		now = now.Add(-p.ClockAhead())
	}
	return ledger.Date{Time: now, Agreed: agreed, Above: p.Seen(e.key)}
}

// setting returns what the rows go by now.
func (p *Publisher) setting() ledger.Setting {
	ips := record.IPsOf(p.Addresses())
	permit := func(source string) ledger.Permit { return p.permits.of(source, ips) }
	now := p.env.Now()
	agreed, _ := p.env.AgreedNow()
	return ledger.Setting{
		Now: now, Ahead: now.Sub(agreed), IPs: ips, MaxLifetime: p.env.Rules.MaxLifetime, Permit: permit,
		ConfirmedFrom: p.afresh.from(agreed), MayBeAt: p.MayBeAt,
	}
}

// Marked returns the high-water mark that the row under key keeps, or 0.
func (p *Publisher) Marked(key record.Key) uint64 {
	if e, ok := p.peek(key); ok {
		return e.marked
	}
	return 0
}

// Owns returns what the peer publishes under key, if anything.
func (p *Publisher) Owns(key record.Key) (Owned, bool) {
	if e, ok := p.find(key); ok && e.hasSpoken() {
		return e.view(p.setting()), true
	}
	return Owned{}, false
}

// Glance is Owns for a caller that has no use for the record's signature, which may be lacking. In a library, making it
// again would take most of the time.
func (p *Publisher) Glance(key record.Key) (Owned, bool) {
	e, ok := p.peek(key)
	if !ok || !e.hasSpoken() {
		return Owned{}, false
	}
	owned := e.view(p.setting())
	owned.Record = e.Version
	return owned, true
}

// Latest returns the last version that the peer has signed under key, or no record.
func (p *Publisher) Latest(key record.Key) record.Record {
	if e, ok := p.find(key); ok {
		return e.Version
	}
	return record.Record{}
}

// Totals counts the peer's records by their state.
func (p *Publisher) Totals() Totals { return p.shelf.totals }

func (p *Publisher) check(intents ...Intent) error {
	rows, offers := 0, 0
	for _, in := range intents {
		if err := in.Check(p.env.Rules.MaxLifetime); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		e, known := p.peek(in.Key)
		if !known {
			rows++
		}
		if stands := known && e.counted[standingTotal]; !stands && !in.Withdraw {
			offers++
		}
	}
	return p.checkRoom(rows, offers)
}

// checkRoom fails if there is none for so many more rows, and so many more that offer something.
func (p *Publisher) checkRoom(rows, offers int) error {
	switch {
	case offers > 0 && p.shelf.totals.Standing+offers > maxOwned:
		return fmt.Errorf("%w: a node publishes at most %d keys", ErrInvalid, maxOwned)
	case rows > 0 && p.shelf.len()+rows > maxRows:
		return fmt.Errorf("%w: a node keeps at most %d keys, and one that was withdrawn or has expired counts for about a week",
			ErrInvalid, maxRows)
	}
	return nil
}

// peek returns the entry under key as shelf.get does.
func (p *Publisher) peek(key record.Key) (*entry, bool) {
	return p.shelf.get(key.Point(p.env.Network, 0), key)
}

// find is peek for a caller that needs the version whole.
func (p *Publisher) find(key record.Key) (*entry, bool) {
	e, ok := p.peek(key)
	if ok {
		p.signAgain(e)
	}
	return e, ok
}

// entryFor is find for one that is about to change the row, or to begin it.
func (p *Publisher) entryFor(key record.Key) *entry {
	point := key.Point(p.env.Network, 0)
	e, ok := p.shelf.get(point, key)
	if !ok {
		e = &entry{key: key, point: point}
		if p.forgottenFor() > 0 {
			e.confirmation = unasked
		}
		p.shelve(e)
	}
	p.wake(e)
	return p.signAgain(e)
}

// isOwn reports whether the peer's identity has signed r under key. Its date does not matter, since a fast clock may
// have signed it.
func (p *Publisher) isOwn(key record.Key, r record.Record) bool {
	if r.Key() != key || r.Owner() != p.env.Self.Key {
		return false
	}
	err := p.env.VerifyRecord(r)
	return err == nil || errors.Is(err, record.ErrFuture)
}

// learn takes a version that a holder says the peer signed under e's key. It reports whether the peer did, and whether
// e's own version fails to account for it.
func (p *Publisher) learn(e *entry, r record.Record) (genuine, news bool) {
	switch {
	case r == e.Version:
		return true, false
	case !p.isOwn(e.key, r):
		return false, false
	case p.isTwins(e, r):
		news = p.learnFromTwin(e, r)
	default:
		p.noteOriginal(r)
		news = e.Learn(r, p.setting())
	}
	if !news {
		return true, false
	}
	if e.trial != nil {
		e.trial.before.Learn(r, p.setting())
	}
	p.write(e)
	return true, true
}
