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
	results := make(chan dht.Result, 1)
	if q.Early {
		results = make(chan dht.Result, 1+maxEarly)
	}
	lookUp := d.core.Lookup
	if ctx.Value(inBulk{}) != nil {
		lookUp = d.core.LookupInBulk
	}
	return d.call(ctx, results, early, func(now time.Time) dht.Call { return lookUp(now, q) })
}

type inBulk struct{}

// InBulk returns a context whose lookups are those of a long list. See dht.Peer.LookupInBulk.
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

func (d *Driver) call(ctx context.Context, results chan dht.Result, early func(record.Record), start func(time.Time) dht.Call) dht.Result {
	if ctx.Err() != nil {
		return abandoned(ctx)
	}
	var id dht.Call
	if !d.step(func(now time.Time) {
		id = start(now)
		d.calls[id] = results
	}) {
		return dht.Result{Err: dht.ErrStopped}
	}
	for {
		select {
		case result := <-results:
			if !result.Early {
				return result
			}
			for _, r := range result.Records {
				if slices.Contains(d.Returnable([]record.Record{r}), r) {
					early(r)
				}
			}
		case <-ctx.Done():
			d.step(func(time.Time) {
				delete(d.calls, id)
				d.core.Cancel(id)
			})
			return abandoned(ctx)
		}
	}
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
