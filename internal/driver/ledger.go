package driver

import (
	"context"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/record"
)

// A Ledger has a node's ledger, and publishes what that calls for. It is safe for concurrent use.
type Ledger interface {
	// Use lends the ledger, and holds up the node meanwhile. It fails only if the node has stopped.
	Use(func(ledger.Book)) error
	// Sync waits until all changes are on disk.
	Sync(context.Context) error
	// Await waits until the record under key is saved as the ledger now has it, or an attempt at that has failed.
	Await(ctx context.Context, key record.Key) error
}

// Ledger returns the core's, for the gateways.
func (d *Driver) Ledger() Ledger { return keeper{d} }

type keeper struct{ d *Driver }

func (k keeper) Use(use func(ledger.Book)) error {
	if !k.d.step(func(now time.Time) { k.d.core.UseLedger(now, use) }) {
		return dht.ErrStopped
	}
	return nil
}

func (k keeper) Sync(ctx context.Context) error {
	return k.d.call(ctx, make(chan dht.Result, 1), nil, k.d.core.Sync).Err
}

func (k keeper) Await(ctx context.Context, key record.Key) error {
	await := func(now time.Time) dht.Call { return k.d.core.Await(now, key) }
	return k.d.call(ctx, make(chan dht.Result, 1), nil, await).Err
}
