package egress

import (
	"context"
	"time"
)

// Publishes reports whether a source from [Rule.Admit] passes, by the routes of this moment. It waits some seconds for
// one that is being checked. Whatever else would tie a program to the node's address must ask this first.
func (r *Rule) Publishes(ctx context.Context, source string) bool {
	ctx, cancel := context.WithTimeout(ctx, checkTime)
	defer cancel()
	for {
		if standing := r.standingOf(source); standing != Checking {
			return standing == Published
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(checkPeriod):
		}
	}
}

func (r *Rule) standingOf(source string) Standing {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.review()
	return r.verdicts[source].standing
}
