package lookup

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// advance asks whomever the walk needs now, or ends it.
func (w *Walk) advance() {
	for i := range w.paths {
		w.extend(i)
	}
	p, home, arrived := &w.plan, w.countHome(), w.countPaths(w.arrived)
	most := 2*arrived > len(w.paths)
	enough := p.Quorum > 0 && home.isQuorum(p.Quorum) || p.Choosy && home.isEmpty(p.Quorum)
	switch {
	case w.now.Sub(w.opened) < p.Floor && w.awaitsAny(p.Floor):
	case w.Crowded():
		w.end(Crowded)
	case most && enough:
		w.end(Settled)
	case w.isHot(home):
		if !w.awaitsAny(p.Patience) {
			w.end(Hot)
		}
	case most && p.Quorum > 0:
		// Few hold the key, which is how it looks when only liars have been heard. So
		// the home is heard out, and the other paths are given longer.
		if w.sweep() && (!w.isUnderWay() || !w.now.Before(w.stragglersEnd())) {
			w.end(Settled)
		}
	case w.isUnderWay() || !w.sweep():
	case most:
		w.end(Settled)
	case w.awaitsAny(LongWait(p.Patience)):
	case arrived > 0 && (p.Quorum == 0 || p.Resigned):
		w.end(Settled)
	case home.answered > 0 || !w.awaitsAny(math.MaxInt64):
		w.end(Stuck)
	}
}

func (w *Walk) awaitsAny(limit time.Duration) bool {
	return slices.ContainsFunc(w.asked, func(c *Candidate) bool { return w.awaited(c, limit) })
}

// isUnderWay reports whether some path may yet arrive in good time.
func (w *Walk) isUnderWay() bool {
	waiting := func(c *Candidate) bool { return w.awaited(c, w.plan.Patience) }
	going := func(p *path) bool {
		return !w.arrived(p) && (w.leadsTo(p, waiting) || p.cached && w.now.Before(w.cachesEnd()))
	}
	return w.now.Before(w.pathsEnd()) && w.countPaths(going) > 0
}

// stragglersEnd is when a walk whose paths have mostly arrived stops waiting for the rest.
func (w *Walk) stragglersEnd() time.Time { return w.opened.Add(3 * w.plan.Patience) }

// pathsEnd is the one deadline of all paths, after which none takes another hop.
func (w *Walk) pathsEnd() time.Time { return w.opened.Add(4 * w.plan.Patience) }

// end takes back the requests that were about to go out.
func (w *Walk) end(state State) {
	for _, c := range w.asked[w.sent:] {
		c.Outcome = Unasked
	}
	w.state, w.asked = state, w.asked[:w.sent]
}

// A count says what has come of the requests to the home.
type count struct {
	// bare speak for the key and hold nothing.
	answered, holders, bare int
	// missing have not answered, although several peers say that they are there.
	missing int
}

func (w *Walk) countHome() (n count) {
	for _, c := range w.asked {
		if c.Cached && w.FromCaches() {
			n.answered, n.holders = n.answered+1, n.holders+1
		}
		if !w.inHome(c) || c.Cached {
			continue
		}
		if c.Outcome.Answered() {
			n.answered++
		}
		if c.holder {
			n.holders++
		} else if c.Home {
			n.bare++
		}
		if c.Outcome <= Silent && c.named > 1 && !w.awaited(c, w.plan.Patience) {
			n.missing++
		}
	}
	return n
}

// isQuorum allows for the missing: where the honest have died together, those
// who are left are the Sybils, however many.
func (n count) isQuorum(quorum int) bool { return n.holders >= quorum && 2*n.answered > 3*n.missing }

// isEmpty will do for one home among several. Liars pass for holders of any key.
func (n count) isEmpty(quorum int) bool { return n.bare >= quorum && n.bare > 2*n.holders }

// sweep hears out the closest peers, and the whole home if there was to be a
// quorum, and reports whether that is done. It has a deadline, since a liar can
// always name one more.
func (w *Walk) sweep() bool {
	if w.sweepEnd.IsZero() {
		w.sweepEnd = w.now.Add(LongWait(w.plan.Patience))
	}
	if !w.now.Before(w.sweepEnd) {
		return true
	}
	done, live, together := true, 0, 0
	var first *Candidate
	span := keyspace.Distance(0)
	if w.plan.Quorum == 0 {
		span = w.spanOf(w.mayAnswer)
	}
	for _, c := range w.Closest() {
		if live >= w.plan.Closest && !w.mustHear(c, span) {
			continue
		}
		if first == nil || first.Contact.Position.To(c.Contact.Position) >= w.spacing() {
			first, together = c, 0
		}
		// A pack can be heard out for ever, and tells no more than a few of it do.
		if c.Outcome.Answered() || w.awaited(c, w.plan.Patience) || c.Outcome == Unasked {
			together++
		}
		if c.Outcome == Unasked && (together > wire.Packed || c.Crowd >= wire.Packed && w.plan.Quorum > 0) {
			continue
		}
		if c.Outcome == Unasked && len(w.asked) < maxAsked {
			w.ask(c, c.Namers[0], -1)
		}
		done = done && !w.awaited(c, w.plan.Patience)
		if c.Outcome.Answered() || w.awaited(c, w.plan.Patience) {
			live++
		}
	}
	return done
}

// mustHear reports whether a sweep goes on to c after the closest: through the
// whole home for a quorum, or else through a span that looks crowded.
func (w *Walk) mustHear(c *Candidate, span keyspace.Distance) bool {
	if w.plan.Quorum > 0 {
		return w.inHome(c)
	}
	return span < w.crowdedSpan() && w.plan.Target.To(c.Contact.Position) <= span && w.mayAnswer(c)
}

// spacing returns one peer's share of the key space, or 0 if that is not known.
func (w *Walk) spacing() keyspace.Distance {
	if w.plan.Size == 0 {
		return 0
	}
	return keyspace.Radius(1, w.plan.Size)
}
