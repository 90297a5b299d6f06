package egress

import (
	"context"
	"time"
)

// Publishes reports whether a source from [Rule.Admit] passes, by the routes of this moment. It waits some seconds for
// one that is being checked. Whatever else would tie a program to the node's address must ask this first.
func (r *Rule) Publishes(ctx context.Context, source string) bool {
	var standing Standing
	r.awaitCheck(ctx, func() bool {
		standing = r.verdicts[source].standing
		return standing == Checking
	})
	return standing == Published
}

// awaitCheck gives the node some seconds to hear where it is seen. waits is asked after each review, under the lock.
func (r *Rule) awaitCheck(ctx context.Context, waits func() bool) {
	ctx, cancel := context.WithTimeout(ctx, checkTime)
	defer cancel()
	for {
		r.mu.Lock()
		r.review()
		isOver := !waits()
		r.mu.Unlock()
		if isOver {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(checkPeriod):
		}
	}
}
