// Package lookup decides whom a search asks next, and when it has heard enough.
//
// A Walk finds the peers around a point. A Tally weighs what they say about a
// key. Neither sends anything: the caller asks, and reports what came back.
package lookup

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// Patience is how long a peer may be silent before a lookup goes on without it.
const Patience = time.Second

// A Walk is S/Kademlia's iterative lookup. The closest known contacts are
// dealt out to paths, each path follows only its own referrals, and no peer
// serves on two, so a liar can lead only one path astray.
type Walk struct {
	target  keyspace.Point
	self    identity.Key
	horizon int // how many of its closest live candidates a path asks
	paths   []path
	known   map[wire.Contact]*Candidate
	asked   []*Candidate
}

// A Candidate is a peer that a walk has heard of.
type Candidate struct {
	Step
	index int // in Walk.asked
}

type path struct {
	candidates []referral // closest first
	waiting    *Candidate
}

type referral struct {
	*Candidate
	by int
}

// NewWalk starts a walk by self towards target, from seeds, the closest first.
func NewWalk(target keyspace.Point, self identity.Key, seeds []wire.Contact, paths int) *Walk {
	w := &Walk{
		target: target, self: self, horizon: (keyspace.K + paths - 1) / paths,
		paths: make([]path, paths), known: map[wire.Contact]*Candidate{},
	}
	for i, c := range seeds {
		w.refer(&w.paths[i%paths], c, -1)
	}
	return w
}

// Next returns a peer to ask now, or nil. Call it until it returns nil.
func (w *Walk) Next(now time.Time) *Candidate {
	for i := range w.paths {
		p := &w.paths[i]
		if c := p.waiting; c != nil {
			if c.Outcome == Waiting && now.Sub(c.Asked) < Patience {
				continue
			}
			if p.waiting = nil; c.Outcome == Waiting {
				c.Outcome = Silent
			}
		}
		live := 0
		for _, c := range p.candidates {
			if c.Outcome == Unasked {
				c.Outcome, c.Path, c.By, c.Asked, c.index = Waiting, i, c.by, now, len(w.asked)
				p.waiting, w.asked = c.Candidate, append(w.asked, c.Candidate)
				return c.Candidate
			}
			if c.Path == i && c.Outcome.Answered() {
				if live++; live == w.horizon {
					break
				}
			}
		}
	}
	return nil
}

// Heard reports what came of asking c, and whom it named.
func (w *Walk) Heard(now time.Time, c *Candidate, outcome Outcome, named []wire.Contact) {
	if c.Outcome = outcome; outcome == Silent {
		return
	}
	c.Took, c.Named = now.Sub(c.Asked), len(named)
	for _, contact := range named[:min(len(named), keyspace.K)] {
		w.refer(&w.paths[c.Path], contact, c.index)
	}
}

// Deadline returns when Next may have more to say, or zero if the walk is over.
// It is valid once Next has returned nil.
func (w *Walk) Deadline() (deadline time.Time) {
	for _, p := range w.paths {
		if c := p.waiting; c != nil && (deadline.IsZero() || c.Asked.Add(Patience).Before(deadline)) {
			deadline = c.Asked.Add(Patience)
		}
	}
	return deadline
}

// Closest returns every peer heard of that is not known to have failed us, the
// closest first.
func (w *Walk) Closest() (closest []wire.Contact) {
	for _, p := range w.paths {
		for _, c := range p.candidates {
			if c.Outcome <= Waiting || c.Outcome.Answered() {
				closest = append(closest, c.Contact)
			}
		}
	}
	slices.SortStableFunc(closest, func(a, b wire.Contact) int { return w.target.Compare(a.Position, b.Position) })
	return slices.CompactFunc(closest, func(a, b wire.Contact) bool { return a.Key == b.Key })
}

// Steps returns the peers asked so far, in order.
func (w *Walk) Steps() []Step {
	steps := make([]Step, len(w.asked))
	for i, c := range w.asked {
		steps[i] = c.Step
	}
	return steps
}

func (w *Walk) refer(p *path, contact wire.Contact, by int) {
	if contact.Key == w.self {
		return
	}
	c := w.known[contact]
	if c == nil {
		c = &Candidate{Step: Step{Contact: contact}}
		w.known[contact] = c
	}
	if slices.ContainsFunc(p.candidates, func(r referral) bool { return r.Candidate == c }) {
		return
	}
	i, _ := slices.BinarySearchFunc(p.candidates, contact.Position, func(r referral, at keyspace.Point) int {
		return w.target.Compare(r.Contact.Position, at)
	})
	p.candidates = slices.Insert(p.candidates, i, referral{c, by})
}
