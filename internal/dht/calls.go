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
	"github.com/lanternway/lanternway/internal/dht/paging"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/identity"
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
	// Unconfirmed are the records of a lookup that has timed out. They keep every promise but freshness.
	Unconfirmed []record.Record
	// Reason says why a lookup has timed out, or is Unsure.
	Reason Reason
	// Dead are the withdrawals and the expired versions that a lookup has seen. The lab holds it to them.
	Dead []record.Record
	// Cursor is the Search.Cursor for more records of a Find, or empty if there are none.
	Cursor string
	// Next is the Query.From of a Lookup's next page, or zero.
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
	// Releases answer Identify.
	Releases map[identity.Key]string

	found *paging.Answer
	// unsaved are those of a shard's versions that few holders have, and that its parent must keep.
	unsaved []record.Record
}

// A Reason is why a lookup could not be settled. Its String is for programs, and its Sentence for users.
type Reason = lookup.Reason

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

func (p *Peer) open(now time.Time, purpose wire.Purpose) *call {
	p.Wake(now)
	p.roll.joiner.Hurry()
	return p.calls.add(purpose)
}

func (p *Peer) busy(purpose wire.Purpose) bool {
	return p.calls.active() > p.callLimit() || p.ep.Delay(purpose) > maxDelay[purpose]
}

func (p *Peer) whyTimedOut() error {
	switch v := p.View(); {
	case p.guide != nil:
		return p.whyLightTimedOut()
	case v.Link == view.Alone:
		return fmt.Errorf("%w: %w: %w", ErrTimedOut, ErrNoPeers, ErrAlone)
	case v.Link == view.Shunned:
		return fmt.Errorf("%w: %w", ErrTimedOut, publish.ErrClock)
	case p.roll.Size() == 0 || p.env.Since(p.watch.heard) > LookupTime/2:
		return fmt.Errorf("%w: %w", ErrTimedOut, ErrNoPeers)
	case v.Trust >= view.Short && p.Role() != Joining:
		return fmt.Errorf("%w: %w", ErrTimedOut, publish.ErrUnintroduced)
	case p.ep.Strained():
		return fmt.Errorf("%w: %w", ErrTimedOut, errSlow)
	}
	return ErrTimedOut
}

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
	// abort ends a Find with a result.
	abort func(error)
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
	c.abort = nil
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
