package driver

import (
	"context"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/identity"
)

// Forget waits until the word that a member is gone for good is on disk.
func (d *Driver) Forget(ctx context.Context, member identity.Key) error {
	start := func(now time.Time) dht.Call { return d.core.Forget(now, member) }
	return d.call(ctx, make(chan dht.Result, 1), nil, start).Err
}
