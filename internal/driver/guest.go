package driver

import (
	"context"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/record"
)

type asGuest struct{}

// AsGuest returns a context whose lookups are a stranger's. See query.Query.Guest.
func AsGuest(ctx context.Context) context.Context { return context.WithValue(ctx, asGuest{}, true) }

// IsGuest reports whether ctx comes from AsGuest.
func IsGuest(ctx context.Context) bool { return ctx.Value(asGuest{}) != nil }

// IsInBulk reports whether ctx comes from InBulk.
func IsInBulk(ctx context.Context) bool { return ctx.Value(inBulk{}) != nil }

// OnOutdated is dht.Peer.OnOutdated.
func (d *Driver) OnOutdated(tell func(record.Key)) {
	d.Inspect(func(p *dht.Peer, _ time.Time) { p.OnOutdated(tell) })
}

// Accept is dht.Peer.Accept. It returns the records that a caller may see.
func (d *Driver) Accept(ctx context.Context, records []record.Record) ([]record.Record, error) {
	start := func(now time.Time) dht.Call { return d.core.Accept(now, records) }
	result := d.call(ctx, make(chan dht.Result, 1), nil, start)
	return result.Records, result.Err
}
