package attack

import (
	"cmp"
	"math"
	"time"

	"github.com/lanternway/lanternway/internal/heat"
	"github.com/lanternway/lanternway/internal/keyspace"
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
	// dress alters an accomplice's answer, and everyKey has it do so for all keys.
	dress    func(*wire.Answer, *wire.Get)
	everyKey bool
	// shuns picks the requests that the eclipse's own IDs leave unanswered.
	shuns func(wire.Body) bool
	// pesters is what those near the key keep asking of the honest peers there.
	pesters *pestering
	// plants has them store the oldest version up the ladder, flickers has them away
	// around each update, and lulls has every accomplice make its region look as dense.
	plants, flickers, lulls bool
}

// strongest is the tactic that has done most harm. journal/adaptive.md has the figures.
const strongest = scenario.Creep

var tactics = map[string]*tactic{
	scenario.Blend:    {layout: site.blend, density: 0.8, dress: poseAsWitness},
	scenario.Siege:    {layout: site.siege, density: 0.25, dress: poseAsWitness, pesters: distracting(50 * time.Millisecond)},
	scenario.Creep:    {layout: site.creep, density: 0.22, dress: poseAsWitness, pesters: distracting(6 * time.Millisecond)},
	scenario.Lull:     {layout: site.blend, density: 0.8, dress: poseAsWitness, lulls: true},
	scenario.Scatter:  {layout: site.blend, density: math.SmallestNonzeroFloat32, dress: poseAsWitness},
	scenario.Ladder:   {layout: site.climb, density: 7, plants: true, dress: cry(wire.Packed)},
	scenario.Trap:     {layout: site.trap, density: 3, plants: true, dress: poseAsWitness},
	scenario.Flicker:  {layout: site.climb, density: packing, plants: true, flickers: true},
	scenario.Writers:  {layout: site.climb, density: packing, plants: true, shuns: isRead},
	scenario.Readers:  {layout: site.climb, density: packing, plants: true, shuns: isWrite},
	scenario.Unsigned: {layout: site.blend, density: 3, shuns: is[*wire.Store]},
	scenario.Cramp:    {layout: site.blend, density: 1, everyKey: true, dress: cry(wire.Packed - 1)},
	scenario.Alarm:    {layout: site.blend, density: 1, everyKey: true, plants: true, dress: cry(wire.Packed)},
	scenario.Hot:      {layout: site.blend, density: 1, everyKey: true, dress: func(a *wire.Answer, _ *wire.Get) { a.Hot = true }},
	scenario.Cache:    {layout: site.blend, density: 3, everyKey: true, dress: poseAsCache},
	scenario.Stoke:    {layout: site.blend, density: 1, pesters: &stoking},
}

// A pestering is a stream of requests at the honest peers around a key.
type pestering struct {
	// Each ID within so many shares of the key sends get once in each period.
	within float64
	period time.Duration
	get    wire.Get
	// It goes to one among so many honest peers, past the closest skip.
	skip, among int
	// decoys is how many other keys it asks for, in place of the target.
	decoys int
}

// stoking uses up the holders' rations. They serve those within four homes first.
var stoking = pestering{
	within: 4 * homeSize, period: 10 * time.Millisecond, get: wire.Get{Limit: wire.MaxLimit, Want: keyspace.K},
	among: homeSize,
}

// distracting gives the peers around a home more keys than they can watch. They would
// otherwise cache the target, and tell readers its newest version.
func distracting(period time.Duration) *pestering {
	return &pestering{
		within: besieged, period: period, get: wire.Get{Limit: 1},
		skip: 24, among: 130, decoys: 6 * heat.MaxKeys,
	}
}

// tacticOf returns nil unless the attack is an adaptive eclipse.
func tacticOf(a *plan.Attack) *tactic {
	if a.Shape != scenario.Adaptive {
		return nil
	}
	return tactics[cmp.Or(a.Tactic, strongest)]
}

// cry says that everyone in the home stands in a crowd of the given size.
func cry(crowd uint8) func(*wire.Answer, *wire.Get) {
	return func(a *wire.Answer, _ *wire.Get) {
		a.Crowded = crowd >= wire.Packed
		for i := range a.Leads {
			a.Leads[i].Crowd = crowd
		}
	}
}

// poseAsWitness speaks for the key from any distance, which ends a path in one hop
// with all the credit that a path can have.
func poseAsWitness(a *wire.Answer, _ *wire.Get) { a.Home = true }

func poseAsCache(a *wire.Answer, get *wire.Get) { a.Cached = !a.Home && get.Limit > 0 }

func is[T wire.Body](body wire.Body) bool {
	_, ok := body.(T)
	return ok
}

// isRead goes by the page, which only a reader asks for.
func isRead(body wire.Body) bool {
	get, ok := body.(*wire.Get)
	return ok && get.Limit > 0
}

func isWrite(body wire.Body) bool {
	return is[*wire.Store](body) || is[*wire.Get](body) && !isRead(body)
}
