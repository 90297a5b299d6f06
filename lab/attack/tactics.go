package attack

import (
	"cmp"
	"math"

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
	// plants has them store the oldest version up the ladder, flickers has them
	// away around each update, and stokes has them use up the holders' rations.
	plants, flickers, stokes bool
}

// strongest is the tactic that has done most harm. journal/adaptive.md has the figures.
const strongest = scenario.Shadow

var tactics = map[string]*tactic{
	scenario.Blend:    {layout: site.blend, density: 2},
	scenario.Shadow:   {layout: site.shadow, density: 0.8},
	scenario.Scatter:  {layout: site.shadow, density: math.SmallestNonzeroFloat32},
	scenario.Ladder:   {layout: site.climb, density: 7, plants: true, dress: cry(wire.Packed)},
	scenario.Trap:     {layout: site.trap, density: 3, plants: true},
	scenario.Flicker:  {layout: site.climb, density: packing, plants: true, flickers: true},
	scenario.Writers:  {layout: site.climb, density: packing, plants: true, shuns: isRead},
	scenario.Readers:  {layout: site.climb, density: packing, plants: true, shuns: isWrite},
	scenario.Unsigned: {layout: site.blend, density: 3, shuns: is[*wire.Store]},
	scenario.Cramp:    {layout: site.blend, density: 1, everyKey: true, dress: cry(wire.Packed - 1)},
	scenario.Alarm:    {layout: site.blend, density: 1, everyKey: true, plants: true, dress: cry(wire.Packed)},
	scenario.Hot:      {layout: site.blend, density: 1, everyKey: true, dress: func(a *wire.Answer, _ *wire.Get) { a.Hot = true }},
	scenario.Cache:    {layout: site.shadow, density: 3, everyKey: true, dress: poseAsCache},
	scenario.Stoke:    {layout: site.blend, density: 1, stokes: true},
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
