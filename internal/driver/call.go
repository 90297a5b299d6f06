package driver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/record"
)

// maxEarly is how many early results may wait for a slow caller. Any more are
// dropped, since the answer has all that matters.
const maxEarly = 32

// Lookup waits for one page. If q asks for early records, it calls early with each.
func (d *Driver) Lookup(ctx context.Context, q dht.Query, early func(record.Record)) dht.Result {
	q.Guest = IsGuest(ctx)
	results := make(chan dht.Result, 1)
	if q.Early {
		results = make(chan dht.Result, 1+maxEarly)
	}
	return d.call(ctx, results, early, func(now time.Time) dht.Call { return d.core.Lookup(now, q) })
}

type inBulk struct{}

// InBulk returns a context whose lookups are those of a long list. See dht.Peer.FindInBulk.
func InBulk(ctx context.Context) context.Context { return context.WithValue(ctx, inBulk{}, true) }

type askedAt struct{}

// Asked returns a context whose publish has its deadline run from now, unless ctx has an earlier date. On a starved
// machine a call can wait for locks, or for the disk, for many seconds before it reaches the core.
func Asked(ctx context.Context) context.Context {
	if ctx.Value(askedAt{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, askedAt{}, time.Now())
}

// Publish waits until a record is saved, or will not be.
func (d *Driver) Publish(ctx context.Context, in dht.Intent) dht.Result {
	asked, _ := Asked(ctx).Value(askedAt{}).(time.Time)
	start := func(now time.Time) dht.Call { return d.core.PublishLate(now, time.Since(asked), in) }
	result := d.call(ctx, make(chan dht.Result, 1), nil, start)
	// A stop undoes a call for once by a write, which only the end of closing makes durable.
	if in.Once() && errors.Is(result.Err, dht.ErrStopped) && d.close() != nil {
		result.Err = fmt.Errorf("%w; %w", result.Err, publish.ErrUndoUnwritten)
	}
	return result
}

// Entrust waits until intents are on disk, to be published in the background.
func (d *Driver) Entrust(ctx context.Context, intents []dht.Intent) error {
	return d.call(ctx, make(chan dht.Result, 1), nil, func(now time.Time) dht.Call { return d.core.Entrust(now, intents) }).Err
}

// Returnable drops the records that have expired, and updates those that another
// call has outdated, since the core gave them out.
func (d *Driver) Returnable(records []record.Record) []record.Record {
	if len(records) == 0 {
		return records
	}
	floored := false
	d.Inspect(func(p *dht.Peer, now time.Time) {
		if floored = p.Floored(records); !floored {
			records = p.Returnable(now, records)
		}
	})
	if floored {
		return d.call(context.Background(), make(chan dht.Result, 1), nil, func(now time.Time) dht.Call { return d.core.Rejudge(now, records) }).Records
	}
	return records
}

// A call is one that a goroutine waits for.
type call struct {
	d       *Driver
	start   func(time.Time) dht.Call
	results chan dht.Result
	// These are under the lock. id is 0 until the core has it.
	id        dht.Call
	abandoned bool
}

func (d *Driver) call(ctx context.Context, results chan dht.Result, early func(record.Record), start func(time.Time) dht.Call) dht.Result {
	if ctx.Err() != nil {
		return abandoned(ctx)
	}
	c := &call{d: d, start: start, results: results}
	d.step(c.begin)
	return c.await(ctx, early)
}

// callInTurn is call for a lookup. That goes through the queue.
func (d *Driver) callInTurn(
	ctx context.Context, results chan dht.Result, early func(record.Record), start func(time.Time) dht.Call,
) dht.Result {
	if ctx.Err() != nil {
		return abandoned(ctx)
	}
	c := &call{d: d, start: start, results: results}
	d.queued.Add(1)
	d.post(c)
	return c.await(ctx, early)
}

// IsFull reports whether a lookup would be refused. It takes no lock.
func (d *Driver) IsFull() bool {
	select {
	case <-d.ended:
		return false
	default:
		return d.queued.Load() >= d.room.Load()
	}
}

func (c *call) run(now time.Time) {
	if !c.abandoned {
		c.begin(now)
	}
	c.d.room.Store(int64(c.d.core.Room()))
	c.d.queued.Add(-1)
}

func (c *call) begin(now time.Time) {
	c.id = c.start(now)
	c.d.calls[c.id] = c.results
}

func (c *call) await(ctx context.Context, early func(record.Record)) dht.Result {
	for {
		select {
		case result := <-c.results:
			if !result.Early {
				return result
			}
			for _, r := range result.Records {
				if slices.Contains(c.d.Returnable([]record.Record{r}), r) {
					early(r)
				}
			}
		case <-c.d.ended:
			return c.resultOr(dht.Result{Err: dht.ErrStopped})
		case <-ctx.Done():
			return c.abandon(abandoned(ctx))
		}
	}
}

// abandon ends a call whose caller waits no longer. It returns the call's own result if that has one by then.
func (c *call) abandon(otherwise dht.Result) dht.Result {
	d := c.d
	d.step(func(time.Time) {
		c.abandoned = true
		d.core.Abort(c.id, otherwise.Err)
	})
	d.step(func(time.Time) {
		delete(d.calls, c.id)
		d.core.Cancel(c.id)
	})
	return c.resultOr(otherwise)
}

func (c *call) resultOr(otherwise dht.Result) dht.Result {
	for len(c.results) > 0 {
		if result := <-c.results; !result.Early {
			return result
		}
	}
	return otherwise
}

// deliver never blocks, because it leaves room for the one last result.
func (d *Driver) deliver(r dht.Result) {
	if hint := d.watches[r.Call]; hint != nil {
		hint(r)
		return
	}
	switch results, waiting := d.calls[r.Call]; {
	case !waiting:
	case !r.Early:
		delete(d.calls, r.Call)
		results <- r
	case len(results) < cap(results)-1:
		results <- r
	}
}

func abandoned(ctx context.Context) dht.Result {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return dht.Result{Err: fmt.Errorf("%w: %w", dht.ErrTimedOut, ctx.Err())}
	}
	return dht.Result{Err: ctx.Err()}
}
