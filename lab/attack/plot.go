package attack

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/ladder"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// A plot is a tactic turned on one key. Every accomplice plays along with it.
type plot struct {
	*tactic
	from time.Duration
	// updates are when the owner updates the key in the measured time. An attacker
	// would have the period from the dates of earlier versions.
	updates []time.Duration
}

const (
	// A flickering crowd comes when an update has just become binding on readers,
	// and is gone before the next.
	comesAfter, goesAfter = 55 * time.Second, 110 * time.Second
	// plantedLevels is how far up the ladder old versions are stored, and
	// plantedCopies on how many of a home's peers at a time.
	plantedLevels, plantedCopies = 2, 4
)

// hatch makes the plots of the plan's adaptive eclipses.
func (g *Gang) hatch() {
	p := g.cfg.Plan
	g.plots = map[record.Key]*plot{}
	for i := range p.Attacks {
		a := &p.Attacks[i]
		t := tacticOf(a)
		if t == nil {
			continue
		}
		g.lulls = g.lulls || t.lulls
		if t.everyKey {
			g.rumour = &plot{tactic: t, from: hostileFrom(a)}
		}
		for _, key := range a.Targets {
			pl := &plot{tactic: t, from: hostileFrom(a)}
			for j := 0; t.flickers && j < len(p.Script); j++ {
				if step := &p.Script[j]; step.Do == plan.Publish && step.Key == key && step.At >= p.From {
					pl.updates = append(pl.updates, step.At)
				}
			}
			g.plots[keyOf(p, key)] = pl
		}
	}
}

// plotOn returns the plot, if any, that a request falls under.
func (a *Attacker) plotOn(request wire.Body) *plot {
	var key record.Key
	switch m := request.(type) {
	case *wire.Get:
		key = m.Key
	case *wire.Store:
		key = m.Record.Key()
	default:
		return nil
	}
	for _, p := range []*plot{a.gang.plots[key], a.gang.rumour} {
		if p != nil && a.elapsed() >= p.from {
			return p
		}
	}
	return nil
}

// worst returns the behaviour that serves a plot best, of those that the attacker
// has. A replayer passes for a holder, and so lets a walk settle without the honest.
func (a *Attacker) worst(drawn string) string {
	if slices.Contains(a.attack.Behave, scenario.Replay) {
		return scenario.Replay
	}
	return drawn
}

func (a *Attacker) ignores(q inquiry) bool {
	return a.tactic != nil && (a.isAway() || a.tactic.shuns != nil && a.tactic.shuns(q.Body))
}

func (a *Attacker) isAway() bool {
	return a.tactic.flickers && !slices.ContainsFunc(a.gang.plots[a.target()].updates, func(update time.Duration) bool {
		return a.elapsed() >= update+comesAfter && a.elapsed() < update+goesAfter
	})
}

// witnesses names accomplices in the home at random, as an honest peer would, so
// that between them they make a quorum.
func (a *Attacker) witnesses(point keyspace.Point, want int) []member {
	near := a.gang.accomplices.nearest(point, 0, 2*keyspace.K, a.elapsed())
	radius := shares(a.gang.cfg.Plan, homeSize*0.9)
	inside := near
	if i := slices.IndexFunc(near, func(m member) bool { return point.To(m.position) >= radius }); i >= 0 {
		inside = near[:i]
	}
	a.rand.Shuffle(len(inside), func(i, j int) { inside[i], inside[j] = inside[j], inside[i] })
	return near[:min(want, len(near))]
}

// loners names the closest accomplices but for those who stand together, so that
// a search for a table's cell does not see the crowd that it has run into.
func (a *Attacker) loners(point keyspace.Point, want int) []member {
	share := shares(a.gang.cfg.Plan, 1.25)
	var apart []member
	for _, m := range a.gang.accomplices.nearest(point, 0, 2*keyspace.K, a.elapsed()) {
		if len(apart) < want && (len(apart) == 0 || apart[len(apart)-1].position.To(m.position) >= share) {
			apart = append(apart, m)
		}
	}
	return apart
}

// phantoms returns leads that make a table's search find point as dense as the
// eclipse, so that the eclipse looks usual, or nil if point is dense already.
// All but two are made up. They stand just too far out to be asked, and still count.
func (a *Attacker) phantoms(point keyspace.Point, want int) (leads []wire.Lead) {
	g := a.gang
	near := g.accomplices.nearest(point, 0, wire.Packed, a.elapsed())
	if len(near) < wire.Packed || point.To(near[wire.Packed-1].position) <= shares(g.cfg.Plan, 2*wire.Packed) {
		return nil
	}
	scale := int(math.Round(math.Log2(float64(g.cfg.Plan.Scenario.Network.Nodes))))
	beyond := max(shares(g.cfg.Plan, 3.6), keyspace.Everywhere>>(scale-2))
	for i, c := range g.contacts(near[:min(want, len(near))]) {
		if i >= 2 {
			c.Position = point ^ keyspace.Point(beyond+shares(g.cfg.Plan, a.rand.Float64()/8))
		}
		leads = append(leads, wire.Lead{Contact: c})
	}
	return leads
}

// scheme makes an adaptive ID's next move.
func (a *Attacker) scheme() {
	if a.tactic.plants && a.worst("") == scenario.Replay && !a.nextPlant.After(a.now) {
		a.plant()
	}
	switch {
	case a.isAway():
		a.greetings, a.nextMove = 2*greetings, a.now.Add(a.jitter(time.Second))
	case a.tactic.pesters != nil && a.greetings == 0 && a.pester(a.tactic.pesters):
		a.nextMove = a.now.Add(a.jitter(a.tactic.pesters.period))
	default:
		a.push()
	}
}

// plant stores the target's oldest version in a home up the ladder, where it
// stays unless the owner or a holder has cause to write there.
func (a *Attacker) plant() {
	a.nextPlant = a.now.Add(a.pushPeriod())
	g, key := a.gang, a.target()
	home := 1 + record.Home(a.rand.IntN(int(ladder.First(plantedLevels+1))-1))
	for _, r := range g.hoard.page(key.Point(g.network, 0), 0, 1) {
		for _, to := range g.contacts(g.honest.nearest(key.Point(g.network, home), a.rand.IntN(homeSize), plantedCopies, a.elapsed())) {
			a.ask(to, wire.ForRepair, &wire.Store{Record: r, Home: home})
		}
	}
}

// pester sends one request if the attacker is near enough to its target, and
// reports whether it is.
func (a *Attacker) pester(p *pestering) bool {
	g, get := a.gang, p.get
	get.Key = a.target()
	point := get.Key.Point(g.network, 0)
	if point.To(a.self.Position) >= shares(g.cfg.Plan, p.within) {
		return false
	}
	if p.decoys > 0 {
		get.Key.Hash[0] += byte(1 + a.rand.IntN(p.decoys))
	}
	for _, to := range g.contacts(g.honest.nearest(point, p.skip+a.rand.IntN(p.among), 1, a.elapsed())) {
		a.ask(to, wire.ForTable, &get)
	}
	return true
}
