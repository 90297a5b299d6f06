package attack

import (
	"cmp"
	"sync"

	"github.com/lanternway/lanternway/internal/keyspace"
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

// A site is where one target's IDs are to stand.
type site struct {
	plan   *plan.Plan
	honest roster
	key    record.Key
}

// A layout returns the positions of so many IDs, about density to a share.
type layout func(s site, ids int, density float64) []keyspace.Point

func (s site) lay(a *plan.Attack, ids int) []keyspace.Point {
	if a.Shape == scenario.Adaptive {
		return s.blend(ids, cmp.Or(a.Density, 1.6))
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

func (s site) home(home record.Home) keyspace.Point { return s.key.Point(s.plan.Rules().ID(), home) }

// shares returns the distance within which n peers would stand without an eclipse.
func shares(p *plan.Plan, n float64) keyspace.Distance {
	return keyspace.Radius(n, float64(p.Scenario.Network.Nodes))
}

func keyOf(p *plan.Plan, key plan.KeyID) record.Key { return record.ProvidersOf(p.Multihash(key)) }
