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
	p, goal := &w.plan, w.plan.Doubt
	if w.insists {
		goal = p.Doubt * p.Doubt
	}
	// Falling back is cheaper than a new path, so that is tried first.
	w.hopeful = p.Quorum > 0
	doubt, hope := w.weigh(&w.self, 1)
	if hope > goal || !w.hopeful {
		w.hopeful = false
		doubt, hope = w.weigh(&w.self, goal)
	}
	home := w.countHome()
	wary := (p.Wary || w.isUneasy() || w.FromCaches() || w.warned[Cramped] >= suspicious) && w.isUnderWay()
	switch {
	case w.Crowded():
		if !wary {
			w.end(Crowded)
		}
	case p.Quorum > 0 && home.isQuorum(p.Quorum) && doubt <= p.Doubt && !wary && !(p.Resigned && w.isHot(home)):
		w.end(Settled)
	case p.Choosy && home.isEmpty(p.Quorum) && doubt <= p.Doubt && !wary:
		w.end(Settled)
	case w.isHot(home) && (!w.awaitsAny(p.Patience) || w.hot > len(w.paths)/2 && w.cached > len(w.paths)/2):
		w.end(Hot)
	case w.isHot(home):
	case p.Quorum > 0 && doubt <= math.Sqrt(p.Doubt) && !w.FromCaches() && w.gather(home):
	case doubt > p.Doubt && hope < doubt || wary:
	case !w.insists && home.holders > 0:
		// Few hold the key, which is how it looks when only liars have been heard.
		w.insist()
	case !w.sweep() || doubt > goal && hope < doubt && w.pathsAreYoung():
	case !w.insists && w.near() < p.Usual:
		w.insist()
	case w.Cramped() && doubt > p.Doubt && !p.Cornered:
		w.end(Crowded)
	case doubt <= p.Doubt:
		w.end(Settled)
	case w.awaitsAny(LongWait(p.Patience)):
	case w.mayRelent():
		w.trusts = trustsIn(p.BroadExcess)
		w.advance()
	case w.heardAll():
		w.end(Settled)
	case home.answered+p.Shunned > 0 || !slices.ContainsFunc(w.asked, func(c *Candidate) bool { return c.Outcome == Waiting }):
		w.end(Stuck)
	}
}

func (w *Walk) awaitsAny(limit time.Duration) bool {
	return slices.ContainsFunc(w.asked, func(c *Candidate) bool { return w.awaited(c, limit) })
}

func (w *Walk) insist() {
	w.insists, w.sweepEnd, w.opened = true, time.Time{}, w.now
	w.advance()
}

// isUnderWay reports whether some path is still going as an honest one would. A
// liar's can be kept going on fallbacks, so a walk that is in a hurry ignores those.
func (w *Walk) isUnderWay() bool {
	return w.pathsAreYoung() && slices.ContainsFunc(w.asked, func(c *Candidate) bool {
		if c.parent == nil || !w.awaited(c, w.plan.Patience) {
			return false
		}
		return w.plan.Quorum == 0 || c.parent == &w.self || c.parent.isFresh(c.Asked) && !w.inHome(c.parent)
	})
}

// isFresh reports whether now is when c answered.
func (c *Candidate) isFresh(now time.Time) bool { return c.Asked.Add(c.Took).Equal(now) }

// pathsAreYoung reports whether an honest path could still be under way. After
// that, only a liar's is.
func (w *Walk) pathsAreYoung() bool { return w.now.Before(w.pathsEnd()) }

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
	// awaited may yet answer in good time. missing have not answered, although
	// several peers say that they are there.
	awaited, missing int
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
		if w.awaited(c, w.plan.Patience) {
			n.awaited++
		}
		if c.Outcome <= Silent && c.named > 1 {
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

// gather asks more of the home until a quorum is likely, and reports whether it
// is. The longer that takes, the more it asks at once.
func (w *Walk) gather(n count) bool {
	if w.gathering.IsZero() {
		w.gathering = w.now
	}
	spare := 4 * int(w.now.Sub(w.gathering)) / int(w.plan.Patience)
	if w.insists || !w.sweepEnd.IsZero() {
		return false
	}
	for ; 3*n.holders+2*n.awaited < 3*(w.plan.Quorum+spare) && spare <= 8; n.awaited++ {
		var best *Candidate
		for _, c := range w.all {
			if c.Outcome == Unasked && w.inHome(c) && c.Crowd < wire.Packed && (best == nil || c.promise() > best.promise()) {
				best = c
			}
		}
		if best == nil || len(w.asked) >= maxAsked {
			break
		}
		w.ask(best, best.Namers[1], -1)
	}
	return n.holders+n.awaited >= w.plan.Quorum && n.awaited > 0
}

// promise ranks candidates by their chance of holding the key. Liars name each
// other, and what one of them makes up, nobody else names.
func (c *Candidate) promise() int32 { return min(c.named, 2) + c.favoured }

// sweep hears out the closest peers, and the whole home if there was to be a
// quorum, and reports whether that is done. It has a deadline, since a liar can
// always name one more.
func (w *Walk) sweep() bool {
	wait := LongWait(w.plan.Patience)
	if w.sweepEnd.IsZero() {
		w.sweepEnd = w.now.Add(2 * wait)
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
		done = done && !w.awaited(c, w.plan.Patience) && (c.named == 1 || !w.awaited(c, wait))
		if c.Outcome.Answered() || w.awaited(c, w.plan.Patience) {
			live++
		}
	}
	return done
}

// heardAll reports whether the network is too small to prove more than it has.
// That takes half of its peers, since where packets are lost the few who answer
// may all be liars, or else a reason to believe that the others are gone.
func (w *Walk) heardAll() bool {
	p, answered, witnesses, unready := &w.plan, 0, 0, 0
	for _, c := range w.asked {
		switch {
		case !c.Outcome.Answered():
			continue
		case c.Home:
			witnesses++
		case w.inHome(c):
			unready++
		}
		answered++
	}
	// A home that is mostly catching up will soon have more to say.
	witnessed := witnesses > 0 && witnesses >= unready
	switch {
	case p.Quorum == 0:
		return witnesses > 0 && p.Radius == keyspace.Everywhere
	case p.Resigned && (p.Size < maxRoots || len(w.self.leads) < maxRoots && !p.Wary):
		// By now those who do not speak for the key may be Sybils who never will.
		return witnessed || w.Holders() > 0 || p.Holds && unready == 0
	}
	return witnessed && float64(2*answered+1+p.Shunned) >= p.Size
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

// near returns how many peers within Plan.Near have answered.
func (w *Walk) near() (n int) {
	for _, c := range w.asked {
		if c.Outcome.Answered() && c.distance < w.plan.Near {
			n++
		}
	}
	return n
}
