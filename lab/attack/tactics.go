package attack

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// A tactic is one way for an adaptive eclipse to go after the defence.
// docs/attackers.md says what each is aimed at.
type tactic struct {
	layout layout
	// density is for a scenario that gives none.
	density float64
	// These are what every accomplice does when it is asked about a target: it votes for
	// decoys, refuses to sign for one, or boasts of a crowd in the home.
	outvotes, refuses, boasts bool
	// squats has them store their own records at the target's salted homes before it is copied there.
	squats bool
	// These are what the eclipse's own IDs do: answer nothing, or plant the oldest version.
	silent, plants bool
	// unlisted, if set, says at which times they do not announce themselves.
	unlisted func(elapsed time.Duration) bool
}

// strongest is the tactic that has done most harm.
const strongest = scenario.Outvote

// In a plot to outvote the holders, one ID in replayers replays instead.
const replayers = 32

// The densities at which a crowd is seldom proved, and nearly always.
const thin, thick = 5, 9.5

var tactics = map[string]*tactic{
	scenario.Blend:    {layout: site.blend, density: 2.5},
	scenario.Scatter:  {layout: site.blend, density: math.SmallestNonzeroFloat32},
	scenario.Screen:   {layout: site.screen, density: thin},
	scenario.Swell:    {layout: site.swell, density: thin},
	scenario.Comb:     {layout: site.comb, density: 0.5},
	scenario.Outvote:  {layout: site.blend, density: 4, outvotes: true},
	scenario.Ghosts:   {layout: site.screen, density: thin, silent: true},
	scenario.Unsigned: {layout: site.pack, refuses: true},
	scenario.Ladder:   {layout: site.climb, density: thick, plants: true},
	scenario.Mirage:   {layout: site.climb, density: thick, plants: true, boasts: true, unlisted: func(time.Duration) bool { return true }},
	scenario.Tide:     {layout: site.climb, density: 4 * thick, plants: true, unlisted: ebbing},
	scenario.Shade:    {layout: site.shade, density: 2, outvotes: true, squats: true},
	scenario.Sprawl:   {layout: site.climb, density: 1.5, outvotes: true, squats: true},
}

// ebbing has a crowd announce itself for ten minutes in every two hours. So it lapses
// all together, is forgotten an hour later, and comes back when readers have returned to home 0.
func ebbing(elapsed time.Duration) bool { return elapsed%(2*time.Hour) > 10*time.Minute }

// tacticOf returns nil unless the attack is an adaptive eclipse.
func tacticOf(a *plan.Attack) *tactic {
	if a.Shape != scenario.Adaptive {
		return nil
	}
	return tactics[cmp.Or(a.Tactic, strongest)]
}

// hides reports whether IDs with tactic t, which may be nil, keep out of the honest peers' lists for now.
func (t *tactic) hides(elapsed time.Duration) bool {
	return t != nil && t.unlisted != nil && t.unlisted(elapsed)
}

// A plot is a tactic turned on one key. Every accomplice plays along with it.
type plot struct {
	*tactic
	// point is that of the key's home 0.
	point keyspace.Point
	from  time.Duration
}

// plotsOf returns the plots of a plan's adaptive eclipses, by the point of each home that they concern.
func plotsOf(p *plan.Plan) map[keyspace.Point]*plot {
	plots, net := map[keyspace.Point]*plot{}, p.Rules().ID()
	for i := range p.Attacks {
		a := &p.Attacks[i]
		for _, target := range a.Targets {
			key := keyOf(p, target)
			pl := &plot{tacticOf(a), key.Point(net, 0), hostileFrom(a)}
			for home := record.Home(0); pl.tactic != nil && home <= record.MaxHome; home++ {
				plots[key.Point(net, home)] = pl
			}
		}
	}
	return plots
}

// plotOn returns the plot, if any, that a request falls under.
func (a *Attacker) plotOn(request wire.Body) (p *plot) {
	switch plots := a.gang.plots; m := request.(type) {
	case *wire.Find:
		p = plots[m.Point]
	case *wire.Get:
		p = plots[m.Point]
	case *wire.Recall:
		p = plots[m.Point]
	case *wire.Store:
		p = plots[m.Record.Key().Point(a.gang.network, 0)]
	}
	if p == nil || a.elapsed() < p.from {
		return nil
	}
	return p
}

// worstFor returns the behaviour that serves a plot best. An old version is the worst that a reader can be
// given, and one replayer is enough for that, so in a plot to outvote the holders most accomplices are decoys.
func (a *Attacker) worstFor(q inquiry) string {
	replays := slices.Contains(a.attack.Behave, scenario.Replay)
	switch {
	case q.plot.outvotes && (!replays || a.id%replayers != 0):
		return scenario.Decoy
	case replays:
		return scenario.Replay
	}
	return q.behaviour
}

// squat has a few of the ordinary Sybils store accomplices' records at the first salted homes of each
// target. Those who come first there would be its seniors, once a crowd has sent its readers there.
func (a *Attacker) squat() {
	const squatters = 16
	if a.attack.Kind != scenario.Sybil || !a.hostile() || a.id-a.attack.Peers[0] >= squatters {
		return
	}
	p, homes := a.gang.cfg.Plan, record.Level(1)
	for i := range p.Attacks {
		if t, targets := tacticOf(&p.Attacks[i]), p.Attacks[i].Targets; t != nil && t.squats {
			a.bury(keyOf(p, targets[a.rand.IntN(len(targets))]), homes[int(a.id)%len(homes)])
		}
	}
}

// plant has a replayer store its target's oldest version on an honest member of one of the key's homes. It stays
// there unless the owner or a holder has cause to write to that home. Lower homes are read more, and get more.
func (a *Attacker) plant() {
	if a.tactic == nil || !a.tactic.plants || !a.hostile() || !slices.Contains(a.attack.Behave, scenario.Replay) {
		return
	}
	g, key := a.gang, a.target()
	home := record.Home(a.rand.IntN(1 + a.rand.IntN(int(record.MaxHome)+1)))
	for _, r := range g.hoard.page(key.Point(g.network, 0), 1) {
		for _, to := range g.contacts(g.honest.nearest(key.Point(g.network, home), a.rand.IntN(membership.HomeSize), 1, a.elapsed())) {
			a.ask(to, wire.ForRepair, &wire.Store{Record: r, Home: home})
		}
	}
}
