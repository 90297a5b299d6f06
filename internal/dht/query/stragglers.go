package query

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
)

// This file ends a round of follow-ups before everyone has had a whole patience. Any liar can cause a round, by
// answering at the last moment that it holds more than it has listed, and those rounds are the slowest lookups.
// docs/design/lookup.md derives what the shorter wait costs.

const (
	// So many witnesses may be left behind. A cache may have to ask the holders first, so there it is fewMute.
	fewStragglers = 3
	// They have had this share of a patience, in which three honest replies in four come.
	stragglerPercent = 65
)

// awaitsFollowUps reports whether the round must go on. If so, followUp will be called again.
func (g *Reading) awaitsFollowUps() bool {
	if !g.following.Waiting() {
		return false
	}
	if !g.mayHurry() {
		return true
	}
	g.unanswered = slices.DeleteFunc(g.unanswered, g.tally.dropIfMoot)
	few := fewStragglers
	if g.tally.cached {
		few = fewMute
	}
	if g.tally.witnessesOf(g.unanswered) > few {
		return true
	}
	var left time.Duration
	for _, f := range g.unanswered {
		if f.sent.IsZero() || f.recheck {
			return true
		}
		wait := g.Finder.Endpoint.Gauge.FullPatience() * stragglerPercent / 100
		if g.tally.awaitsClaimOf(f) {
			wait = max(wait, f.to.RoundTrip*3/2) // It may be the last holder, on a slow line.
		}
		left = max(left, wait-g.env.Since(f.sent))
	}
	if left > 0 {
		g.env.Reset(&g.stragglers, left)
	}
	return left > 0
}

// mayHurry reports whether all is going as usual, with a quorum heard and no sign of loss or load.
func (g *Reading) mayHurry() bool {
	ep := g.Finder.Endpoint
	loaded := ep.Congested() || g.tally.swamped || slices.ContainsFunc(g.lookups, (*lookup.Lookup).LosesReplies)
	quorate := g.quorate || g.tally.cached
	usual := g.round < len(claimants)-1 && g.search == nil && ep.Backlog() < ep.Gauge.Patience()/10
	return usual && quorate && !loaded
}

// awaitsClaimOf reports whether f asks for a version that nobody has shown yet.
func (t *tally) awaitsClaimOf(f *followUp) bool {
	return slices.ContainsFunc(f.owners, func(o *owner) bool { return f.to.unshown(o) > 0 })
}

// dropIfMoot takes f as no longer out if others have since shown all that it asks for, and reports whether it has.
func (t *tally) dropIfMoot(f *followUp) bool {
	moot := !f.recheck && len(f.claims) == len(f.owners) && !t.awaitsClaimOf(f)
	if moot {
		t.release(f)
	}
	return moot
}
