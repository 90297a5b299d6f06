package libp2prouter

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
)

// The record under a host's ID lasts a day. It is asked for again after renewPeriod, or after retryPeriod if that
// fails.
const renewPeriod, retryPeriod = 6 * time.Hour, time.Minute

// keepAnnounced starts over at each move. It must take those at once, since the host waits for its subscribers.
func (r *Router) keepAnnounced(ctx context.Context, moves <-chan any) {
	for ctx.Err() == nil {
		here, leave := context.WithCancel(ctx)
		var announcer sync.WaitGroup
		announcer.Go(func() { r.announce(here) })
		select {
		case <-ctx.Done():
		case <-moves:
		}
		leave()
		announcer.Wait()
	}
}

func (r *Router) announce(ctx context.Context) {
	if len(r.host.Addrs()) == 0 {
		return // It has yet to listen.
	}
	for {
		wait := renewPeriod
		switch err := r.provide(ctx, nil); {
		case errors.Is(err, lanternway.ErrClosed):
			return
		case err != nil:
			wait = retryPeriod
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
	}
}
