package peer

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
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
	// Next is the Query.From of a lookup's next page, or 0.
	Next record.Tag
	// Receipts are for the record that was saved, from the closest signers.
	Receipts []record.Receipt
	// Attacked says that the key's home is crowded, or that IDs are packed around it.
	Attacked bool
	// Cost is what this peer had sent and received for the call by now.
	Cost Traffic
	// Steps are set if the query asked for an explanation.
	Steps []lookup.Step
}

// The ways in which a call can fail. A Result's error may wrap one with details.
var (
	ErrNotFound = errors.New("not found")
	ErrTimedOut = errors.New("timed out")
	ErrNotSaved = errors.New("not saved")
	ErrNoPeers  = errors.New("no peer answers")
	ErrInvalid  = errors.New("invalid request")
	ErrDisk     = errors.New("cannot write to the data folder")
	ErrBusy     = errors.New("the node is too busy")
	ErrStopped  = errors.New("the node is stopping")
)

// maxCalls bounds the calls in progress.
const maxCalls = 1024

type calls struct {
	last Call
	open map[Call]*call
}

// A call is a lookup or publish in progress.
type call struct {
	errand
	id             Call
	deadline       timer.Timer
	over, attacked bool
	// finish hands the call's last result to whoever wanted it.
	finish func(Result)
	// ended, if set, clears up after the call.
	ended func(Result)
	// expired says why the call had not ended by its deadline.
	expired func() Result
	// listeners wait for replies that are of no use once the call is over.
	listeners []func(*wire.Packet)
}

// Cancel ends a lookup without a result. A publish goes on: it may already be
// half seen, and being saved does no harm.
func (p *Peer) Cancel(id Call) {
	if c := p.calls.open[id]; c != nil {
		c.finish = func(Result) { delete(p.calls.open, id) }
		if c.purpose == wire.ForLookup {
			p.end(c, Result{})
		}
	}
}

// open starts a call for the driver. It is already over if there are too many.
func (p *Peer) open(purpose wire.Purpose, limit time.Duration) *call {
	p.calls.last++
	id := p.calls.last
	c := p.newCall(purpose, limit, func(r Result) {
		delete(p.calls.open, id)
		p.out.Results = append(p.out.Results, r)
	})
	c.id = id
	if len(p.calls.open) >= maxCalls {
		p.end(c, Result{Err: ErrBusy})
		return c
	}
	if p.calls.open == nil {
		p.calls.open = map[Call]*call{}
	}
	p.calls.open[id] = c
	return c
}

// newCall starts a call that finish will hear the end of, within limit.
func (p *Peer) newCall(purpose wire.Purpose, limit time.Duration, finish func(Result)) *call {
	c := &call{errand: errand{purpose: purpose}, finish: finish}
	c.expired = func() Result { return Result{Err: ErrTimedOut} }
	c.deadline.Fire = func() { p.end(c, c.expired()) }
	p.timers.Set(&c.deadline, p.now.Add(limit))
	return c
}

func (p *Peer) end(c *call, r Result) {
	if c.over {
		return
	}
	c.over = true
	p.timers.Stop(&c.deadline)
	r.Call, r.Cost, r.Attacked = c.id, c.cost, c.attacked
	c.finish(r)
	if c.ended != nil {
		c.ended(r)
	}
	// A request to a silent peer outlasts its call by seconds, and must not keep
	// a whole walk in memory for that long.
	c.finish, c.ended, c.expired, c.listeners = nil, nil, nil, nil
}

// askFor is ask on behalf of c, whose end makes done forgotten.
func (p *Peer) askFor(c *call, to wire.Contact, body wire.Request, done func(*wire.Packet)) {
	i := len(c.listeners)
	c.listeners = append(c.listeners, done)
	p.ask(&c.errand, to, body, func(reply *wire.Packet) {
		if !c.over {
			c.listeners[i](reply)
		}
	})
}

func (p *Peer) endAll(err error) {
	for _, id := range slices.Sorted(maps.Keys(p.calls.open)) {
		if c := p.calls.open[id]; c != nil {
			p.end(c, Result{Err: err})
		}
	}
}
