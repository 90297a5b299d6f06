// Package lookup decides whom a search asks next, and when it has heard enough.
//
// A Walk finds the peers around a point. A Tally weighs what they say about a
// key. Neither sends anything: the caller asks, and reports what came back.
package lookup

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Plan says where a walk goes and what will satisfy it.
type Plan struct {
	Target keyspace.Point
	// Draw, if set, stands in for the distance from Target. Its point is Target.
	Draw keyspace.Draw
	Self identity.Key
	// Roots returns the first n peers of our own to start from.
	Roots func(n int) []wire.Lead
	// Size is the network's, or 0 if that is not known yet.
	Size float64
	// Radius bounds the target's home.
	Radius keyspace.Distance
	// Patience is how long a peer may be silent before others are asked instead.
	// Its answer is still taken when it comes.
	Patience time.Duration

	// Paths is how many disjoint paths it opens, all at once.
	Paths int
	// Floor is how long honest paths are given, however soon a quorum answers. Liars can
	// name the target's neighbours at once, so they would win any race.
	Floor time.Duration
	// Choosy has it give up on a home that is only cramped, since there are others.
	Choosy bool
	// Quorum is how many holders in the home end the walk once most paths have arrived.
	// Without them it hears out everyone in the home. Zero means neither.
	Quorum int
	// Closest is how many of the closest peers it hears out, short of a quorum.
	Closest int

	// Resigned says that walks before this one were stuck, so that silence is no accident.
	Resigned bool
	// Cornered says that the key has no other home, so a pack must be asked too. It may
	// be all that is left of the network.
	Cornered bool
}

// A Walk is an iterative lookup over disjoint paths.
//
// Each of a fixed number of paths starts from a contact of our own table and follows
// only its own referrals, and no peer outside the home serves on two. Whoever any path
// names in the home is asked, so one honest path is enough. A liar can spoil its own
// path, within that path's budget, or pass for a good one, and either way has one vote.
type Walk struct {
	plan  Plan
	now   time.Time
	state State
	// self refers the walk to its first peers.
	self  Candidate
	known map[keyspace.Point]*Candidate
	// all are in order of discovery, and asked in order of asking. From sent on
	// they are yet to be returned by Next.
	all, asked []*Candidate
	sent       int
	// sorted are those that Closest has put in order of distance so far.
	sorted []*Candidate
	paths  []path
	// These count the paths of which path's fields of the same names are true.
	answered, cached int
	// hot counts the peers that have said so.
	hot int

	opened, sweepEnd time.Time
}

// A State is how far a walk has come.
type State uint8

// The states.
const (
	Walking State = iota
	Settled       // it has what its plan asked for
	Crowded       // the home is too crowded to say
	Hot           // its caches are being filled
	Stuck         // it has nobody left to ask
)

// A Candidate is a peer that a walk has heard of.
type Candidate struct {
	Step
	Report
	// Crowd is the largest that any of its namers gave it.
	Crowd  uint8
	holder bool
	// misled says that a peer whom only it had named turned out to be someone else.
	misled bool

	distance keyspace.Distance
	leads    []lead

	// Namers are the first and the latest peer to have named it, or nil.
	Namers [2]*Candidate
	// named counts its namers.
	named int32
	index int // in Walk.asked
	twin  *Candidate
}

// A Report is what a peer said of itself and the target, as in wire.Answer.
type Report struct {
	Home, Crowded, Cached, Hot bool
	Age                        int
}

type lead struct {
	*Candidate
	crowd uint8
}

// NewWalk returns a walk that has yet to ask anyone.
func NewWalk(plan Plan) *Walk {
	plan.Draw.Point = plan.Target
	w := &Walk{plan: plan, known: map[keyspace.Point]*Candidate{}}
	w.self = Candidate{Step: Step{Path: -1}, index: -1, distance: keyspace.Everywhere}
	return w
}

// Next returns a peer to ask now, or nil. Call it until it returns nil.
func (w *Walk) Next(now time.Time) *Candidate {
	if w.sent == len(w.asked) && w.state == Walking {
		if w.now = now; w.opened.IsZero() {
			w.opened = now
			w.refer(&w.self, w.plan.Roots(2*w.plan.Paths)) // Half are to stand in for the silent.
			w.paths = make([]path, min(w.plan.Paths, len(w.self.leads)))
		}
		w.advance()
	}
	if w.sent == len(w.asked) {
		return nil
	}
	w.sent++
	return w.asked[w.sent-1]
}

// Heard reports what came of asking c.
func (w *Walk) Heard(now time.Time, c *Candidate, outcome Outcome, report Report, leads []wire.Lead) {
	for twin := w.known[c.Contact.Position]; twin != nil; twin = twin.twin {
		if outcome.Answered() && twin.Outcome.Answered() && twin.Contact.Key == c.Contact.Key {
			outcome = Impostor // One peer at two addresses has one voice.
		}
	}
	if c.Outcome = outcome; outcome != Silent {
		c.Took = now.Sub(c.Asked)
	}
	if outcome == Impostor && c.named == 1 && c.Namers[0] != &w.self {
		c.Namers[0].misled = true
	}
	if outcome.Answered() {
		c.Named, c.Report, c.holder = len(leads), report, report.Home && outcome > Routed
		w.refer(c, leads[:min(len(leads), keyspace.K)])
		w.note(c)
	}
}

// State returns how far the walk has come. It is valid once Next has returned nil.
func (w *Walk) State() State { return w.state }

// Deadline returns when Next may have more to say although nothing was heard,
// or zero. It is valid once Next has returned nil.
func (w *Walk) Deadline() (deadline time.Time) {
	if w.state != Walking {
		return deadline
	}
	sooner := func(t time.Time) {
		if t.After(w.now) && (deadline.IsZero() || t.Before(deadline)) {
			deadline = t
		}
	}
	for _, limit := range [...]time.Duration{w.plan.Patience, LongWait(w.plan.Patience)} {
		if first := slices.IndexFunc(w.asked, func(c *Candidate) bool { return w.awaited(c, limit) }); first >= 0 {
			sooner(w.asked[first].Asked.Add(limit))
		}
	}
	sooner(w.sweepEnd)
	sooner(w.opened.Add(w.plan.Floor))
	sooner(w.stragglersEnd())
	sooner(w.pathsEnd())
	if w.cached > 0 {
		sooner(w.cachesEnd())
	}
	return deadline
}

// LongWait returns how long to wait for a peer that others cannot stand in for.
func LongWait(patience time.Duration) time.Duration { return max(patience*5/2, 400*time.Millisecond) }

// Closest returns every peer heard of that is not a proven liar, the closest first.
func (w *Walk) Closest() []*Candidate {
	for _, c := range w.all[len(w.sorted):] {
		i := sort.Search(len(w.sorted), func(i int) bool { return w.sorted[i].distance > c.distance })
		w.sorted = slices.Insert(w.sorted, i, c)
	}
	return slices.DeleteFunc(slices.Clone(w.sorted), func(c *Candidate) bool { return c.Outcome == Impostor || c.Outcome == Lied })
}

// Span returns how far from the target it takes to have wire.Packed peers. Names
// are free, so a span that would count as a crowd goes by those who have answered.
func (w *Walk) Span() keyspace.Distance {
	answered := w.spanOf(func(c *Candidate) bool { return c.Outcome.Answered() })
	return min(max(w.spanOf(w.mayAnswer), min(answered, w.crowdedSpan())), w.reputedSpan())
}

// reputedSpan returns the span that most of our own contacts give the region, if they
// call it dense. They are mostly honest even where the peers that they lead to are not.
func (w *Walk) reputedSpan() keyspace.Distance {
	var crowds []uint8
	for _, root := range w.self.leads {
		if len(root.leads) > 0 {
			crowds = append(crowds, slices.MinFunc(root.leads, func(a, b lead) int { return cmp.Compare(a.crowd, b.crowd) }).crowd)
		}
	}
	if slices.Sort(crowds); len(crowds) < 2 || crowds[(len(crowds)-1)/2] <= wire.Usual {
		return keyspace.Everywhere
	}
	return w.spacing() * (wire.Packed - 1) * wire.Usual / (wire.Usual + 1)
}

func (w *Walk) spanOf(counts func(*Candidate) bool) keyspace.Distance {
	distances := make([]keyspace.Distance, 0, 64)
	for _, c := range w.all {
		if counts(c) {
			distances = append(distances, w.plan.Target.To(c.Contact.Position))
		}
	}
	if slices.Sort(distances); len(distances) < wire.Packed {
		return keyspace.Everywhere
	}
	return distances[wire.Packed-1]
}

// crowdedSpan returns the longest span that makes a crowd of twice the usual.
func (w *Walk) crowdedSpan() keyspace.Distance { return w.spacing() / 2 * (wire.Packed - 1) }

// mayAnswer reports whether c has answered, or nothing speaks against it. Whoever
// has made up one peer is not believed about the others.
func (w *Walk) mayAnswer(c *Candidate) bool {
	return c.Outcome.Answered() || w.awaited(c, w.plan.Patience) || c.Outcome == Unasked && (c.named > 1 || !c.Namers[0].misled)
}

// Asked returns the peers asked so far, in order.
func (w *Walk) Asked() []*Candidate { return w.asked }

// Thorough reports whether the walk has had to hear the whole home out, and
// can use all the leads that it can get.
func (w *Walk) Thorough() bool { return !w.sweepEnd.IsZero() }

func (w *Walk) refer(by *Candidate, leads []wire.Lead) {
	by.leads = slices.Grow(by.leads, len(leads))
	for i := range leads {
		l := &leads[i]
		if l.Key == w.plan.Self || l.Key == by.Contact.Key {
			continue
		}
		c := w.candidate(l.Contact)
		if c.Namers[1] == by || by == &w.self && slices.ContainsFunc(by.leads, func(l lead) bool { return l.Candidate == c }) {
			continue
		}
		if c.Namers[1], c.named = by, c.named+1; c.named == 1 {
			c.Namers[0] = by
		}
		if w.plan.Cornered {
			l.Crowd = min(l.Crowd, wire.Packed-1)
		}
		c.Crowd = max(c.Crowd, l.Crowd)
		by.leads = append(by.leads, lead{c, l.Crowd})
	}
}

// candidate returns the one for contact. A peer that is named at two addresses
// is two candidates, or a liar could have an honest one written off as silent.
func (w *Walk) candidate(contact wire.Contact) *Candidate {
	first := w.known[contact.Position]
	for c := first; c != nil; c = c.twin {
		if c.Contact == contact {
			return c
		}
	}
	c := &Candidate{Step: Step{Contact: contact}, distance: w.plan.Draw.To(contact.Position), twin: first}
	w.known[contact.Position], w.all = c, append(w.all, c)
	return c
}

// ask sends for c on parent's word, on a path or -1 for none.
func (w *Walk) ask(c, parent *Candidate, path int) {
	c.Outcome, c.Asked, c.Path, c.By = Waiting, w.now, path, parent.index
	c.index, w.asked = len(w.asked), append(w.asked, c)
	if path >= 0 {
		w.paths[path].members = append(w.paths[path].members, c)
	}
}

func (w *Walk) inHome(c *Candidate) bool { return c.distance < w.plan.Radius }

func (w *Walk) inRing(c *Candidate) bool { return c.distance/Ring <= w.plan.Radius }

// awaited reports whether c was asked less than limit ago, and has not answered.
func (w *Walk) awaited(c *Candidate, limit time.Duration) bool {
	return c.Outcome == Waiting && w.now.Sub(c.Asked) < limit
}
