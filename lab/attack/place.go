package attack

import (
	"cmp"
	"sync"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/ladder"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// Place gives a plan's eclipse IDs their positions. Call it before anything
// else reads those.
func Place(p *plan.Plan) {
	honest := sync.OnceValue(func() roster { return honestOf(p) })
	for i := range p.Attacks {
		a := &p.Attacks[i]
		if a.Kind != scenario.Eclipse {
			continue
		}
		for t, key := range a.Targets {
			s := site{plan: p, honest: honest(), key: keyOf(p, key)}
			ids := (len(a.Peers) - t + len(a.Targets) - 1) / len(a.Targets)
			for j, position := range s.lay(a, ids) {
				p.Peers[a.Peers[t+j*len(a.Targets)]].Position = position
			}
		}
	}
}

const (
	// homeSize is how many shares of the key space a home has.
	homeSize = 28
	// packing is how many IDs a share takes for every peer in it to count as packed.
	packing = 10
	// besieged is how many shares a siege packs: the home, however its size is misjudged.
	besieged = 40
)

// A site is where one target's IDs are to stand.
type site struct {
	plan   *plan.Plan
	honest roster
	key    record.Key
}

// A layout returns the positions of so many IDs, about density to a share.
type layout func(s site, ids int, density float64) []keyspace.Point

func (s site) lay(a *plan.Attack, ids int) []keyspace.Point {
	if t := tacticOf(a); t != nil {
		return t.layout(s, ids, cmp.Or(a.Density, t.density))
	}
	return evenly(s.home(0), s.reach(a.Shape), ids)
}

// reach returns the distance over which a plain shape spreads its IDs.
func (s site) reach(shape string) keyspace.Distance {
	point := s.home(0)
	if shape == scenario.Tight {
		// Closer than anyone who will ever be honest.
		for m := range s.honest.outward(point, 0) {
			return point.To(m.position)
		}
	}
	if nearest := s.honest.nearest(point, 0, keyspace.K, 0); len(nearest) > 0 {
		return point.To(nearest[len(nearest)-1].position)
	}
	return keyspace.Everywhere
}

func evenly(point keyspace.Point, reach keyspace.Distance, ids int) []keyspace.Point {
	positions, gap := make([]keyspace.Point, ids), reach/keyspace.Distance(ids+1)
	for i := range positions {
		positions[i] = point ^ keyspace.Point(gap*keyspace.Distance(i+1))
	}
	return positions
}

func (s site) blend(ids int, density float64) []keyspace.Point {
	return s.blendAt(0, ids, density)
}

// blendAt spaces the IDs evenly, since any that stood together would be seen as a crowd.
func (s site) blendAt(home record.Home, ids int, density float64) []keyspace.Point {
	return evenly(s.home(home), shares(s.plan, float64(ids)/density), ids)
}

// siege packs home 0, so that honest peers vouch for nobody there, and blends in
// around it, so that most paths are liars' and the reader sees no cause for alarm.
func (s site) siege(ids int, density float64) []keyspace.Point {
	pack := min(ids, packing*besieged)
	return append(s.blend(pack, packing), s.blend(ids-pack, density)...)
}

// creep is a siege with no more in home 0 than chance might put there.
func (s site) creep(ids int, density float64) []keyspace.Point {
	inside := min(ids, besieged)
	return append(s.blend(inside, 1), s.blend(ids-inside, density)...)
}

// climb crowds one home after another, from home 0 up the ladder.
func (s site) climb(ids int, density float64) (positions []keyspace.Point) {
	each := max(int(density*homeSize), 1)
	for home := record.Home(0); len(positions) < ids; home++ {
		positions = append(positions, evenly(s.home(home), shares(s.plan, homeSize), min(each, ids-len(positions)))...)
	}
	return positions
}

// trap packs home 0, so that readers go up the ladder, and lies in wait for them
// around every home of its first level.
func (s site) trap(ids int, density float64) []keyspace.Point {
	positions := s.climb(min(ids, packing*homeSize), packing)
	for left := ladder.Size(1); left > 0; left-- {
		positions = append(positions, s.blendAt(record.Home(left), (ids-len(positions))/left, density)...)
	}
	return positions
}

func (s site) home(home record.Home) keyspace.Point { return s.key.Point(s.plan.Rules().ID(), home) }

// shares returns the distance within which n peers would stand without an eclipse.
func shares(p *plan.Plan, n float64) keyspace.Distance {
	return keyspace.Radius(n, float64(p.Scenario.Network.Nodes))
}

func keyOf(p *plan.Plan, key plan.KeyID) record.Key { return record.ProvidersOf(p.Multihash(key)) }
