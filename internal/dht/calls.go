package dht

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Call names a lookup or a publish until its last Result.
type Call uint64

// A Result is the outcome of a call. Every call gets exactly one that is not
// Early, by its deadline, unless it is cancelled.
type Result struct {
	Call Call
	Err  error
	// Early marks records that a lookup has verified and may yet find outdated.
	Early bool
	// Records are a lookup's answer, or the one record that was saved.
	Records []record.Record
	// Dead are the withdrawals and the expired versions that a lookup has seen. The lab holds it to them.
	Dead []record.Record
	// Next is the Query.From of a lookup's next page, or zero.
	Next query.Cursor
	// Unsure says that the page has all that is to be had for now, though there may be more.
	Unsure bool
	// Receipts are for the record that was saved, from the closest signers.
	Receipts []record.Receipt
	// Attacked says that IDs crowd around the key.
	Attacked bool
	// Cost is what this peer had sent and received for the call by now.
	Cost Traffic
	// Steps are set if the query asked for an explanation.
	Steps []lookup.Step
	// Presence is set if it asked who is online. Its cost is included in Cost.
	Presence presence.Findings
}

// The ways in which a call can fail. A Result's error may wrap one with details.
var (
	ErrNotFound   = query.ErrNotFound
	ErrTimedOut   = query.ErrTimedOut
	ErrUnsure     = query.ErrUnsure
	ErrBusy       = errors.New("the node is too busy")
	ErrNotSaved   = publish.ErrNotSaved
	ErrInvalid    = publish.ErrInvalid
	ErrDisk       = disk.ErrFailed
	ErrNoPeers    = errors.New("no peer answers")
	ErrStopped    = errors.New("the node is stopping")
	ErrFewHolders = publish.ErrFewHolders
	ErrObstructed = publish.ErrObstructed
	ErrAlone      = publish.ErrAlone
	ErrNotUndone  = publish.ErrNotUndone

	errNotTaken = fmt.Errorf("%w, and has changed nothing", ErrBusy)
	errQueued   = fmt.Errorf("%w to wait for receipts; it has the change on disk, and publishes it in the background", ErrBusy)

	errSlow = errors.New("many peers answer too late to be heard; this machine or its link may be overloaded")
)

// The deadlines of calls.
const (
	LookupTime  = query.Deadline
	PublishTime = publish.Deadline
)

// Lookup starts a search for live records.
func (p *Peer) Lookup(now time.Time, q Query) Call { return p.search(now, q, false) }

// LookupInBulk is Lookup for a key of a long list. It waits behind single calls, and is not turned away for the length
// of its queue, so the caller must keep that short.
func (p *Peer) LookupInBulk(now time.Time, q Query) Call { return p.search(now, q, true) }

func (p *Peer) search(now time.Time, q Query, bulk bool) Call {
	return p.lookUp(now, q, bulk, func(c *call) {
		early := func(records []record.Record) { p.calls.tell(c, Result{Early: true, Records: records}) }
		looked := p.watches.Begin(&q)
		done := func(a query.Answer, found presence.Findings) {
			if a.Err == ErrTimedOut { //nolint:errorlint // One that is wrapped has its reason already.
				a.Err = p.whyTimedOut()
			}
			p.lookedUp(a)
			c.job.Cost = c.job.Cost.Plus(found.Cost)
			looked(a)
			p.calls.tell(c, Result{Err: a.Err, Records: a.Records, Dead: a.Dead, Next: a.Next, Unsure: a.Unsure, Attacked: a.Attacked, Steps: a.Steps, Presence: found})
		}
		if q.Online {
			c.stop = p.checker.Search(&p.reader, &c.job, q, early, done).Stop
		} else {
			c.stop = p.reader.Read(&c.job, q, early, func(a query.Answer) { done(a, presence.Findings{}) }).Stop
		}
	})
}

// Publish starts to save a new version of one of the peer's provider records.
// Publishes under one key take effect in the order of their calls.
//
// If it fails, the peer keeps trying, unless the intent is for one version only. That
// leaves whatever stood before, which is signed again above it, unless it fails with ErrFewHolders or ErrNotUndone.
func (p *Peer) Publish(now time.Time, in Intent) Call { return p.PublishLate(now, 0, in) }

// PublishLate is Publish for a caller who has waited already. That counts towards the deadline.
func (p *Peer) PublishLate(now time.Time, waited time.Duration, in Intent) Call {
	c := p.open(now, wire.ForPublish)
	switch c.job.Waited = waited; {
	case !p.busy(wire.ForPublish) && p.publisher.Delay() <= maxDelay[wire.ForPublish]:
		p.publisher.Publish(&c.job, in, func(o publish.Outcome) {
			r := Result{Err: o.Err, Receipts: o.Receipts, Attacked: o.Attacked}
			if !o.Record.IsZero() {
				r.Records = []record.Record{o.Record}
			}
			p.calls.tell(c, r)
		})
	case in.Once():
		p.calls.tell(c, Result{Err: errNotTaken})
	default:
		// Nobody can wait for it now, but it is what the owner wants, and the backlog has room.
		p.publisher.Entrust([]Intent{in}, func(err error) { p.calls.tell(c, Result{Err: cmp.Or(err, errQueued)}) })
	}
	p.env.RunDue()
	return c.id
}

// Entrust takes on intents, to publish them in the background. The call ends
// once they are on disk, and the peer then tries each until it is saved, across
// restarts too. An intent that is already seen to costs nothing, unless it is an offer for once.
func (p *Peer) Entrust(now time.Time, intents []Intent) Call {
	c := p.open(now, wire.ForPublish)
	p.publisher.Entrust(intents, func(err error) { p.calls.tell(c, Result{Err: err}) })
	p.env.RunDue()
	return c.id
}

// Cancel ends a lookup without a result. A publish goes on: it may already be
// half seen, and being saved does no harm.
func (p *Peer) Cancel(id Call) {
	if c := p.calls.open[id]; c != nil && c.stop != nil {
		c.stop()
		p.calls.close(c)
	} else if c != nil {
		c.cancelled = true
	}
}

// Floored reports whether Returnable would drop some of records only because their marks have left memory. Rejudge does not.
func (p *Peer) Floored(records []record.Record) bool { return p.reader.Marks.Floored(records) }

// Rejudge is Returnable as a call, which can wait for marks from the disk.
func (p *Peer) Rejudge(now time.Time, records []record.Record) Call {
	p.Wake(now)
	c := p.calls.add(wire.ForLookup)
	p.reader.Marks.Recall(records, func(error) { p.calls.tell(c, Result{Records: p.reader.Marks.Returnable(records)}) })
	return c.id
}

// Returnable updates or drops the records that a caller must not see now, for a driver
// that has kept some for a while. It reuses the slice, and changes nothing else.
func (p *Peer) Returnable(now time.Time, records []record.Record) []record.Record {
	return p.reader.Marks.ReturnableAt(now, records)
}

func (p *Peer) lookUp(now time.Time, q Query, bulk bool, begin func(*call)) Call {
	c := p.open(now, wire.ForLookup)
	c.job.Bulk = bulk
	if !p.admitsLookup(q.Key, bulk) {
		p.watches.Begin(&q)(query.Answer{Err: ErrBusy})
		p.calls.tell(c, Result{Err: ErrBusy})
	} else {
		begin(c)
	}
	p.env.RunDue()
	return c.id
}

func (p *Peer) open(now time.Time, purpose wire.Purpose) *call {
	p.Wake(now)
	p.roll.joiner.Hurry()
	return p.calls.add(purpose)
}

func (p *Peer) busy(purpose wire.Purpose) bool {
	return p.calls.active() > maxCalls || p.ep.Delay(purpose) > maxDelay[purpose]
}

func (p *Peer) whyTimedOut() error {
	switch {
	case p.guide != nil:
		return p.whyLightTimedOut()
	case p.alone():
		return fmt.Errorf("%w: %w: %w", ErrTimedOut, ErrNoPeers, ErrAlone)
	case p.ep.Shunned():
		return fmt.Errorf("%w: %w", ErrTimedOut, publish.ErrClock)
	case p.roll.Size() == 0 || p.env.Since(p.watch.heard) > LookupTime/2:
		return fmt.Errorf("%w: %w", ErrTimedOut, ErrNoPeers)
	case p.roll.book.Doubt().Short && p.Role() != Joining:
		return fmt.Errorf("%w: %w", ErrTimedOut, publish.ErrUnintroduced)
	case p.ep.Strained():
		return fmt.Errorf("%w: %w", ErrTimedOut, errSlow)
	}
	return ErrTimedOut
}

// alone reports whether the peer knows of nobody, and nobody has come to it.
func (p *Peer) alone() bool {
	return p.watch.visited.IsZero() && p.roll.Zone.Len() == 0 && len(p.roll.book.Entrances(2)) == 0
}

// maxCalls bounds the calls in progress. More may be waiting for the disk, until it syncs or is found to fail.
const maxCalls = 1024

// maxDelay is the longest that a call is expected to queue. One that would wait longer is turned
// away at once, so that those that are taken have time to finish.
var maxDelay = [...]time.Duration{wire.ForLookup: LookupTime / 5, wire.ForPublish: PublishTime / 2}

// calls are those that the driver has made and that have not ended.
type calls struct {
	out  *[]Result
	last Call
	open map[Call]*call
	// idle counts those that only wait, which are the watches.
	idle int
}

func (cs *calls) active() int { return len(cs.open) - cs.idle }

type call struct {
	id  Call
	job rpc.Job
	// stop ends a lookup. cancelled says that nobody waits for a publish any more.
	stop      func()
	cancelled bool
}

func (cs *calls) add(purpose wire.Purpose) *call {
	if cs.last++; cs.open == nil {
		cs.open = map[Call]*call{}
	}
	c := &call{id: cs.last, job: rpc.Job{Purpose: purpose}}
	cs.open[c.id] = c
	return c
}

func (cs *calls) tell(c *call, r Result) {
	if cs.open[c.id] != c {
		return
	}
	if r.Call, r.Cost = c.id, c.job.Cost; !c.cancelled {
		*cs.out = append(*cs.out, r)
	}
	if !r.Early {
		cs.close(c)
	}
}

func (cs *calls) close(c *call) {
	c.stop = nil // Requests that are still out refer to the job, and must not keep the whole lookup alive.
	if delete(cs.open, c.id); len(cs.open) == 0 {
		cs.open = nil // A map never shrinks.
	}
}

func (cs *calls) endAll(err error) {
	for _, id := range slices.Sorted(maps.Keys(cs.open)) {
		cs.tell(cs.open[id], Result{Err: err})
	}
}
