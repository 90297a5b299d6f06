package lookup

import "slices"

const (
	// stride is how many times closer than the peer that gave it a lead must be.
	// Honest tables do far better, and a liar cannot drip.
	stride = 4
	// Ring is how many homes' worth of peers around the target are close enough
	// whoever names them. They know the home well, and cache its hot keys.
	Ring = 4
	// maxPath bounds the requests of one path, so a liar spends only its own path's share.
	maxPath = 10
	// maxAsked bounds the requests of a walk.
	maxAsked = 512
)

// A path is one chain of referrals, from a contact of our own to the home.
type path struct {
	// members are the peers that it has asked, in order.
	members []*Candidate
	// answered says that one of them has, and cached that one had a cache or was filling it.
	answered, cached bool
	// voted says that it has had leads into the home, and crowd is what those said of it.
	voted bool
	crowd uint8
}

// arrived reports whether p has led to a peer that speaks for the target.
func (w *Walk) arrived(p *path) bool {
	fromCaches := w.FromCaches()
	return w.leadsTo(p, func(c *Candidate) bool { return c.Home || c.Cached && fromCaches })
}

// leadsTo reports whether is holds for a member of p, or for a peer in the home that
// one has named. All paths end in the home, so they may share the peers there.
func (w *Walk) leadsTo(p *path, is func(*Candidate) bool) bool {
	return slices.ContainsFunc(p.members, func(m *Candidate) bool {
		return is(m) || slices.ContainsFunc(m.leads, func(l lead) bool { return w.inHome(l.Candidate) && is(l.Candidate) })
	})
}

// extend asks whomever path i needs now: everyone in the home whom it has heard of,
// and one more peer on the way if it has neither arrived nor anyone to wait for.
func (w *Walk) extend(i int) {
	p := &w.paths[i]
	if p.cached && w.now.Before(w.cachesEnd()) {
		return // If most paths find a cache, the home is spared.
	}
	if w.plan.Quorum > 0 && !w.cachesLead() {
		for _, m := range p.members {
			for _, l := range m.leads {
				if l.Outcome == Unasked && w.inHome(l.Candidate) && !w.isPacked(l) && len(p.members) < maxPath {
					w.ask(l.Candidate, m, i)
				}
			}
		}
	}
	waiting := func(c *Candidate) bool { return w.awaited(c, w.plan.Patience) }
	if len(p.members) >= maxPath || w.arrived(p) || w.leadsTo(p, waiting) || !w.now.Before(w.pathsEnd()) {
		return
	}
	if next, by := w.nextHop(p); next != nil {
		w.ask(next, by, i)
	}
}

// nextHop returns the first usable lead of p's latest member that has one, or else a
// contact of our own to start again from.
func (w *Walk) nextHop(p *path) (next, by *Candidate) {
	for _, m := range slices.Backward(p.members) {
		for _, l := range m.leads {
			if l.Outcome == Unasked && !m.misled && !w.isPacked(l) && (l.distance <= m.distance/stride || w.inRing(l.Candidate)) {
				return l.Candidate, m
			}
		}
	}
	for _, l := range w.self.leads {
		if l.Outcome == Unasked && !w.isPacked(l) {
			return l.Candidate, &w.self
		}
	}
	return nil, nil
}

// countPaths returns how many paths is holds for.
func (w *Walk) countPaths(is func(*path) bool) (n int) {
	for i := range w.paths {
		if is(&w.paths[i]) {
			n++
		}
	}
	return n
}
