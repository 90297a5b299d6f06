package driver

import (
	"context"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// Identify returns the releases of those peers who answer before ctx ends.
func (d *Driver) Identify(ctx context.Context, peers []wire.Contact) map[identity.Key]string {
	start := func(now time.Time) dht.Call { return d.core.Identify(now, peers) }
	return d.call(ctx, make(chan dht.Result, 1), nil, start).Releases
}
