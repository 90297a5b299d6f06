package driver

import (
	"context"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/intro"
)

// maxArrivals is how many introductions may wait for a slow listener. Any more would be too late to be of use.
const maxArrivals = 64

// Introduce waits until a peer has been told of a request, or will not be.
func (d *Driver) Introduce(ctx context.Context, r intro.Request) error {
	start := func(now time.Time) dht.Call { return d.core.Introduce(now, r) }
	return d.call(ctx, make(chan dht.Result, 1), nil, start).Err
}

// Arrivals returns the introductions to this peer from now on. The channel is closed when ctx ends or the Driver stops.
func (d *Driver) Arrivals(ctx context.Context) <-chan intro.Arrival {
	arrivals := make(chan intro.Arrival, maxArrivals)
	if !d.step(func(time.Time) { d.listeners[arrivals] = true }) {
		close(arrivals)
	}
	context.AfterFunc(ctx, func() {
		d.step(func(time.Time) {
			delete(d.listeners, arrivals)
			close(arrivals)
		})
	})
	return arrivals
}

// tellListeners never blocks.
func (d *Driver) tellListeners() {
	if len(d.out.Arrivals) == 0 && !d.stopped {
		return
	}
	for listener := range d.listeners {
		for _, a := range d.out.Arrivals {
			select {
			case listener <- a:
			default:
			}
		}
		if d.stopped {
			close(listener)
		}
	}
}
