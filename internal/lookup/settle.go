package lookup

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
)

// advance asks whomever the walk needs now, or ends it.
func (w *Walk) advance() {
	p, goal := &w.plan, w.plan.Doubt
	if w.insists {
		goal *= goal
	}
	doubt, hope := w.weigh(&w.self, goal)
	home := w.countHome()
	wary := p.Wary && hope < doubt && w.pathsAreYoung()
	switch {
	case p.Quorum > 0 && home.isQuorum(p.Quorum) && doubt <= p.Doubt && !wary:
		w.end(Settled)
	case p.Quorum > 0 && doubt <= math.Sqrt(p.Doubt) && w.gather(home):
	case doubt > p.Doubt && hope < doubt || wary:
	case !w.insists && home.holders > 0:
		// Few hold the key, which is how it looks when only liars have been heard.
		w.insist()
	case !w.sweep() || doubt > goal && hope < doubt && w.pathsAreYoung():
	case !w.insists && w.near() < p.Usual:
		w.insist()
	case doubt <= p.Doubt:
		w.end(Settled)
	case slices.ContainsFunc(w.asked, func(c *Candidate) bool { return w.awaited(c, LongWait(p.Patience)) }):
	case w.heardAll():
		w.end(Settled)
	case home.answered > 0 || !slices.ContainsFunc(w.asked, func(c *Candidate) bool { return c.Outcome == Waiting }):
		w.end(Stuck)
	}
}

func (w *Walk) insist() {
	w.insists, w.sweepEnd, w.opened = true, time.Time{}, w.now
	w.advance()
}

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
	answered, holders int
	// awaited may yet answer in good time. missing have not answered, although
	// several peers say that they are there.
	awaited, missing int
}

func (w *Walk) countHome() (n count) {
	for _, c := range w.asked {
		if !w.inHome(c) {
			continue
		}
		if c.Outcome.Answered() {
			n.answered++
		}
		if c.holder {
			n.holders++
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
			if c.Outcome == Unasked && w.inHome(c) && (best == nil || c.promise() > best.promise()) {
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
func (c *Candidate) promise() int { return min(c.named, 2) + c.favoured }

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
	done, live := true, 0
	for _, c := range w.Closest() {
		if live >= w.plan.Closest && (w.plan.Quorum == 0 || !w.inHome(c)) {
			break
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
		case c.witness:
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
	case p.Resigned && p.Size < maxRoots:
		return witnessed || p.Holds && unready == 0
	}
	return witnessed && float64(2*answered+1) >= p.Size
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
