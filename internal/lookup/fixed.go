package lookup

import "math"

// A walk to a home runs one path with three requests out, as in Kademlia.
const (
	fixedPaths, alpha = 1, 3
	// needed is how many paths must reach a witness, if the others have not ended.
	needed = 1
	// budget bounds the requests of one path, so that a liar cannot lead it on for ever.
	budget = 64
)

// drive moves every path on, and returns what weigh would: no doubt once the paths
// are done, and little enough to start gathering once the first has arrived.
func (w *Walk) drive() (doubt, hope float64) {
	if len(w.paths) == 0 {
		w.paths = make([]path, fixedPaths)
		w.takeRoots()
	}
	arrived, going := 0, 0
	for i := range w.paths {
		if there, out := w.step(i); there {
			arrived++
		} else if out > 0 {
			going++
		}
	}
	switch {
	case arrived >= needed || arrived > 0 && going == 0:
		return 0, 0
	case arrived > 0:
		return math.Sqrt(w.plan.Doubt), 0
	case going > 0:
		return 1, 0
	}
	return 1, 1
}

// step asks a path's closest leads that no other path has used. It reports whether
// the path has reached a witness, and how many of its requests are not yet overdue.
func (w *Walk) step(path int) (arrived bool, out int) {
	for {
		var best, by *Candidate
		consider := func(l lead, namer *Candidate) {
			if (l.Outcome == Unasked || l.Path < 0) && l.trust() > 0 && (best == nil || l.distance < best.distance) {
				best, by = l.Candidate, namer
			}
		}
		for i := path; i < len(w.self.leads); i += fixedPaths {
			consider(w.self.leads[i], &w.self)
		}
		out = 0
		for _, c := range w.asked {
			if c.Path != path {
				continue
			}
			if w.isWitness(c) {
				return true, 0
			}
			if w.awaited(c, w.plan.Patience) {
				out++
			}
			for _, l := range c.leads {
				consider(l, c)
			}
		}
		switch {
		case out >= alpha || best == nil || w.paths[path].spent >= budget:
			return false, out
		case best.Outcome == Unasked:
			w.ask(best, by, path)
		default:
			// It was asked for the quorum's sake, and need not be asked twice.
			best.Path, best.parent = path, by
		}
	}
}
