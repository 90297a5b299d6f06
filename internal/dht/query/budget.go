package query

import (
	"time"
)

// This file decides how long a follow-up is waited for. Any liar can pose as the only honest holder of a key with many
// owners, and only a second request tells them apart. So the time that a witness may take over both is what a liar can
// add to a reading, and it is no longer than it takes for some honest holder to get through.

// unawaited is the time of a follow-up whose answer counts only if it comes while the reading waits for others.
const unawaited = time.Nanosecond

// followUpTimes returns how long each follow-up that is sent now is waited for.
func (g *Reading) followUpTimes() func(*followUp) time.Duration {
	each, budgeted := g.budget()
	patience := g.Finder.Endpoint.Gauge.Patience()
	return func(f *followUp) time.Duration {
		switch {
		case budgeted && f.to.RoundTrip > each:
			return unawaited
		case budgeted:
			return each
		}
		// The witness has answered once, which shows how long it may need.
		wait := max(patience, min(f.to.RoundTrip*5/4, 2*patience))
		if f.relayed() {
			wait += patience
		}
		return wait
	}
}

// budget is that of home 0, unless the slow may be needed. They may be once a round has gone wrong, where many readers
// compete for the same peers, and before a key is said to have no records.
func (g *Reading) budget() (each time.Duration, applies bool) {
	wentWrong := g.repeated || !g.insisting.IsZero()
	contended := g.tally.hot || g.tally.cached
	if wentWrong || contended || !g.tally.anyLive(g.env.Now()) {
		return 0, false
	}
	return g.home.Budget()
}

func (t *tally) anyLive(now time.Time) bool {
	for _, o := range t.owners {
		if o.live(now) {
			return true
		}
	}
	return false
}
