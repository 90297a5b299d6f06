package attack

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// Place gives a plan's eclipse IDs their positions. Call it before anything
// else reads those. Under a puzzle they must be minted instead.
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
				p.Peers[a.Peers[t+j*len(a.Targets)]].Position = inColumn(position, j)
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

// inColumn gives a position the trailing bits of n. So a target's IDs take turns among the
// columns, and every peer has its share of them as contacts.
func inColumn(position keyspace.Point, n int) keyspace.Point {
	const trailing = 1<<16 - 1
	return position&^trailing | keyspace.Point(n&trailing)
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

// blend spaces the IDs evenly outwards from the key, as far as they go.
func (s site) blend(ids int, density float64) []keyspace.Point {
	return evenly(s.home(0), shares(s.plan, float64(ids)/density), ids)
}

// pack puts them all closer to the key than any honest peer.
func (s site) pack(ids int, _ float64) []keyspace.Point {
	return evenly(s.home(0), s.reach(scenario.Tight), ids)
}

// homeSpan is the shares that it takes to cover a home, whatever the asker's estimate of the network's size.
const homeSpan = membership.HomeSize * 1.1

// cover spreads up to so many IDs over one home.
func (s site) cover(home record.Home, ids int, density float64) []keyspace.Point {
	return evenly(s.home(home), shares(s.plan, homeSpan), min(ids, int(math.Ceil(homeSpan*density))))
}

// screen covers the home too thinly for a crowd to be proved, and packs the rest. Those are then
// the closest contacts in every column, and a test for a crowd seldom falls on so small a spot.
func (s site) screen(ids int, density float64) []keyspace.Point {
	thin := s.cover(0, ids, density)
	return append(thin, s.pack(ids-len(thin), 0)...)
}

// swell makes a screen of some of the IDs, and spreads the rest over the other zones. Peers then
// expect more contacts in the key's zone than it has, and take the screen's IDs for those.
func (s site) swell(ids int, density float64) []keyspace.Point {
	// More would have peers halve their columns, which undoes the gain.
	const growth = 0.08
	nodes := s.plan.Scenario.Network.Nodes
	zone := keyspace.Everywhere >> membership.ShapeFor(float64(nodes)).ZoneBits
	elsewhere := evenly(0, keyspace.Everywhere-zone, min(ids/2, int(growth*float64(nodes))))
	for i := range elsewhere {
		elsewhere[i] = s.home(0) ^ (elsewhere[i] + keyspace.Point(zone))
	}
	return append(s.screen(ids-len(elsewhere), density), elsewhere...)
}

// comb stands the IDs in narrow clumps, density to a share. A lister samples each of the
// home's shares fairly, and a clump on the border between two drowns the honest members of both.
func (s site) comb(ids int, density float64) []keyspace.Point {
	const width = 0.2
	clumps := int(math.Ceil(membership.HomeSize * density))
	positions := make([]keyspace.Point, ids)
	for i := range positions {
		clump, within := math.Modf(float64(i*clumps) / float64(ids))
		positions[i] = s.home(0) ^ keyspace.Point(shares(s.plan, (clump+0.5)/density+(within-0.5)*width))
	}
	return positions
}

// climb crowds home 0 and then one salted home after another, until the IDs run out.
func (s site) climb(ids int, density float64) (positions []keyspace.Point) {
	for home := record.Home(0); len(positions) < ids; home++ {
		positions = append(positions, s.cover(home, ids-len(positions), density)...)
	}
	return positions
}

// shade covers home 0 thickly enough to win its vote, which sends readers on. It then fills one salted home
// after another up to the population that they still trust, so as to have the largest share that goes unseen.
func (s site) shade(ids int, density float64) []keyspace.Point {
	var members []keyspace.Point
	for _, p := range s.plan.Peers {
		ordinary := p.Honest() || s.plan.Attacks[p.Attack].Kind == scenario.Sybil
		if p.First && !p.NAT && ordinary {
			members = append(members, p.Position)
		}
	}
	radius := keyspace.Radius(membership.HomeSize, float64(len(members)))
	positions := evenly(s.home(0), radius, min(ids, int(density*membership.HomeSize)))
	for home := record.Home(1); len(positions) < ids; home++ {
		ball, population, added := keyspace.Ball{Centre: s.home(home), Radius: radius}, 0, 0
		for _, position := range slices.Concat(members, positions) {
			if ball.Has(position) {
				population++
			}
		}
		for routing.Readers.Capacity(population+added+1) == routing.AnyNumber {
			added++
		}
		if home > record.MaxHome {
			added = ids // What is left goes where nobody looks.
		}
		positions = append(positions, evenly(ball.Centre, radius, min(added, ids-len(positions)))...)
	}
	return positions
}

func (s site) home(home record.Home) keyspace.Point { return s.key.Point(s.plan.Rules().ID(), home) }

// shares returns the distance within which n peers would stand without an eclipse.
func shares(p *plan.Plan, n float64) keyspace.Distance {
	return keyspace.Radius(n, float64(p.Scenario.Network.Nodes))
}

func keyOf(p *plan.Plan, key plan.KeyID) record.Key { return record.ProvidersOf(p.Multihash(key)) }
