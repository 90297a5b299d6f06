package tracker

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/door"
)

// libtorrent gives up on a tracker after ten seconds. So a request is answered with what is known by then, and
// whatever it has to change goes on without the client. All three times count from the request's arrival.
const (
	// The lookup begins once the lease is on disk, since only a published client is introduced, or else at leaseBy.
	leaseBy = 4500 * time.Millisecond
	// lookupBy leaves a moment to make an answer of what the lookup has found.
	lookupBy = 7 * time.Second
	answerBy = 7700 * time.Millisecond
)

// changeTime is how long a change may go on in all.
const changeTime = time.Minute

var errUnfinished = errors.New("the node is slow, and is still at work on this announce")

// A timed request is one whose time counts from its arrival.
type timed struct {
	context.Context
	arrived time.Time
}

func timeOf(r *http.Request) timed { return timed{r.Context(), time.Now().Add(-door.AgeOf(r))} }

// by returns a context that ends so long after the arrival.
func (t timed) by(limit time.Duration) (context.Context, context.CancelFunc) {
	return context.WithDeadline(t.Context, t.arrived.Add(limit))
}

// A change is the part of an announce that writes. It outlives the request if it has to.
type change struct {
	done     chan struct{}
	interval time.Duration
	err      error
}

func beginChange(ctx context.Context, work func(context.Context) (interval time.Duration, err error)) *change {
	c := &change{done: make(chan struct{})}
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), changeTime)
		defer cancel()
		defer close(c.done)
		c.interval, c.err = work(ctx)
	}()
	return c
}

// await returns the outcome, or errUnfinished if there is none so long after request's arrival.
func (c *change) await(request timed, limit time.Duration) (interval time.Duration, err error) {
	select {
	case <-c.done:
	case <-time.After(limit - time.Since(request.arrived)):
	}
	select {
	case <-c.done:
		return c.interval, c.err
	default:
		return minInterval, errUnfinished
	}
}
