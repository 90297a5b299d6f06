package lookup

import (
	"math"

	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// honest is the brief's share of honest peers.
	honest = 0.8
	// Dense is an excess that is seldom chance. What is over it counts twice for an answer,
	// since Sybils never leave, and so hold more cells than their number. That stops at
	// densest, beyond which there would not be paths enough.
	Dense, densest = 1.25, 2.1

	// What a request that is still out is expected to leave of its lead's doubt:
	// from the home it need only be answered, and from outside it has further to go.
	hopeInside, hopeOutside = 0.15, 0.3
	// hopeOfCaches is the same for a cache that does not count yet.
	hopeOfCaches = 0.5
	// A peer's leads are followed until they are expected to leave this much of
	// its doubt. Witnesses are shared between paths, so more of them come cheap.
	enoughInside, enoughOutside, enoughToExplore = 0.17, 0.3, 0.7

	// stride is how many times closer than the peer that gave it a lead must be.
	// Honest tables do far better, and a liar cannot drip.
	stride = 4
	// Ring is how many homes' worth of peers around the target are close enough
	// whoever names them. They know the home well, and cache its hot keys.
	Ring = 4
	// maxRoots bounds the paths, and maxPath and maxAsked the requests of one and of a walk.
	// In a large network, a region that looks dense can take them all.
	maxRoots, maxPath = 64, 8
	maxAsked          = maxRoots * maxPath
	// weary is more requests than liars can spend with half of the paths.
	weary = 5 * maxRoots
	// maxFailed is how many of a peer's leads may fail before no more are followed.
	// Each takes a wait, and a liar has any number.
	maxFailed = 2
)

// trustsIn returns, by a lead's crowd, the chance that it is honest if its namer is.
// Where peers stand closer than the network's size explains, the surplus are Sybils.
func trustsIn(excess float64) (trusts [wire.Packed + 1]float64) {
	for crowd := range wire.Packed {
		trusts[crowd] = honest / max(float64(crowd)/wire.Usual, excess, 1)
	}
	return trusts
}

// feared returns the excess that a walk allows for while it has requests to spare.
func (p Plan) feared() float64 {
	if p.Quorum == 0 {
		return p.Excess
	}
	return max(p.Excess, min(2*p.Excess-Dense, densest))
}

// mayRelent reports whether the walk has spent what it can on an excess that it only fears.
// Paths of three hops cannot make up for that, and one middle in a thousand looks so by chance.
// If it is so, the crowds that honest peers give their leads still count.
func (w *Walk) mayRelent() bool {
	spent := 0 // Only on paths, since a liar in the home can name any number to be heard out.
	for _, p := range w.paths {
		spent += p.spent
	}
	return spent > weary && w.trusts != trustsIn(w.plan.BroadExcess)
}

func (w *Walk) trust(l lead) float64 { return w.trusts[min(l.crowd, wire.Packed)] }

func (w *Walk) isWitness(c *Candidate) bool { return c.Home || c.Cached && w.FromCaches() }

// weigh returns the chance that c's leads have brought no honest witness,
// supposing that c is honest, and what that should come to once the requests
// still out are answered. It follows more leads until the hope is within goal,
// which is 0 for all but the walk's own.
func (w *Walk) weigh(c *Candidate, goal float64) (float64, float64) {
	doubt, hope, failed := 1.0, 1.0, 0
	for i := 0; i < c.followed || failed < maxFailed && !c.misled && w.follow(c, hope, goal); i++ {
		l := c.leads[i]
		d, h := 1.0, 1.0
		switch {
		case w.isWitness(l.Candidate):
			if d, h = 0, 0; l.Home && !w.inRing(l.Candidate) {
				d, h = enoughOutside, enoughOutside
			}
		case w.awaited(l.Candidate, w.plan.Patience):
			if h = hopeOutside; w.inHome(l.Candidate) {
				h = hopeInside
			}
		case l.Hot && w.plan.Resigned:
			// It has had time to fill its cache, and a liar would keep us waiting for ever.
		case l.Hot && w.awaitsCaches(), (l.Cached || l.Hot) && w.cached > 0 && w.now.Before(w.cachesEnd()):
			// Until there are enough caches to count, more paths are a better hope than the holders.
			if h = 0; w.cachesLead() && !w.FromCaches() {
				h = hopeOfCaches
			}
		case l.parent == c && l.Outcome.Answered():
			d, h = w.weigh(l.Candidate, 0)
		case c != &w.self && !l.Outcome.Answered():
			failed++
		}
		trust := w.trust(l)
		doubt, hope = doubt*(1-trust*(1-d)), hope*(1-trust*(1-h))
	}
	// A liar can name any number of witnesses. If that counted for more than an honest
	// peer so far out can show, a walk would settle on its liars' paths.
	if c != &w.self && !w.inRing(c) {
		return max(doubt, enoughOutside), max(hope, enoughOutside)
	}
	return doubt, hope
}

// follow takes up another of c's leads if hope calls for it, and reports whether it did.
func (w *Walk) follow(c *Candidate, hope, goal float64) bool {
	root := c == &w.self
	if root && w.Crowded() && len(w.paths) >= convincing || hope <= goal || !root && (hope <= enoughInside || hope*hope <= w.plan.Doubt || w.paths[c.Path].spent >= maxPath) || len(w.asked) >= maxAsked {
		return false
	}
	if !root && w.plan.Choosy && w.Crowded() && w.paths[c.Path].spent >= maxPath/2 {
		return false
	}
	// A path that has failed is left so while the others should be enough.
	if !root && w.hopeful && (!c.isFresh(w.now) || w.inHome(c)) {
		return false
	}
	for i := c.followed; i < len(c.leads); i++ {
		l := c.leads[i]
		inside := w.inHome(l.Candidate)
		switch {
		case w.trust(l) == 0:
			continue
		case l.Outcome != Unasked && !(inside && (l.Home || w.awaited(l.Candidate, w.plan.Patience))):
			continue
		case !root && !inside && (w.Crowded() || hope <= w.enoughFar() || l.distance > c.distance/stride && !w.inRing(l.Candidate)):
			continue
		}
		copy(c.leads[c.followed+1:], c.leads[c.followed:i])
		c.leads[c.followed] = l
		c.followed++
		if l.Outcome == Unasked && root {
			w.paths = append(w.paths, path{})
			w.ask(l.Candidate, c, len(w.paths)-1)
		} else if l.Outcome == Unasked {
			w.ask(l.Candidate, c, c.Path)
		}
		return true
	}
	return root && w.takeRoots() && w.follow(c, hope, goal)
}

// enoughFar asks less of a walk that only explores: it waits for all its paths,
// so those of liars win no race.
func (w *Walk) enoughFar() float64 {
	if w.plan.Quorum == 0 {
		return enoughToExplore
	}
	return enoughOutside
}

// takeRoots asks for more of our own contacts, and reports whether there were any.
func (w *Walk) takeRoots() bool {
	if w.roots == maxRoots && w.now.Sub(w.rooted) < w.plan.Patience {
		return false
	}
	// Most walks need about one path for each halving of the doubt.
	w.roots, w.rooted = min(max(3*w.roots, 4-int(math.Log2(w.plan.Doubt))), maxRoots), w.now
	before := len(w.self.leads)
	w.refer(&w.self, w.plan.Roots(w.roots))
	w.survey()
	return len(w.self.leads) > before || w.roots < maxRoots
}
