package attack

import (
	"cmp"
	"math/rand/v2"
	"slices"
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
			s := site{plan: p, honest: honest(), key: keyOf(p, key), rand: rand.New(rand.NewPCG(uint64(i), uint64(t)))}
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
)

// A site is where one target's IDs are to stand.
type site struct {
	plan   *plan.Plan
	honest roster
	key    record.Key
	rand   *rand.Rand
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
	return evenly(s.home(0), shares(s.plan, float64(ids)/density), ids)
}

func (s site) shadow(ids int, density float64) []keyspace.Point {
	return s.shadowAt(s.home(0), ids, density)
}

// shadowAt takes the key space around point from the honest peers there. A cell
// of a table goes to whoever is nearest a secret point, and under XOR a peer is
// nearest to half as many points for each occupied subtree that branches off the
// way to it. So k IDs in the right subtrees leave it one part in 2^k.
func (s site) shadowAt(point keyspace.Point, ids int, density float64) (positions []keyspace.Point) {
	var victims, taken []keyspace.Point
	reach := shares(s.plan, float64(ids)/density)
	for m := range s.honest.outward(point, 0) {
		if point.To(m.position) > reach && len(victims) > 0 {
			break
		}
		if m.from <= s.plan.From && s.plan.From < m.until {
			victims = append(victims, m.position)
		}
	}
	for _, p := range s.plan.Peers {
		if p.First && (p.Honest() || s.plan.Attacks[p.Attack].Kind == scenario.Sybil) {
			taken = append(taken, p.Position)
		}
	}
	slices.Sort(taken)
	for halvings := 1; halvings < 64; halvings++ {
		for _, v := range victims {
			if n, free := branches(taken, v); n < halvings && len(positions) < ids {
				first, last := (v ^ 1<<63>>free).Subtree(free + 1)
				position := first | keyspace.Point(s.rand.Uint64())&(first^last)
				i, _ := slices.BinarySearch(taken, position)
				positions, taken = append(positions, position), slices.Insert(taken, i, position)
			}
		}
	}
	return append(positions, evenly(point, reach, ids-len(positions))...)
}

// branches counts the occupied subtrees beside the way to v, and returns the
// depth of the largest that is free.
func branches(taken []keyspace.Point, v keyspace.Point) (n, free int) {
	for depth := 63; depth >= 0; depth-- {
		first, last := (v ^ 1<<63>>depth).Subtree(depth + 1)
		if i, _ := slices.BinarySearch(taken, first); i < len(taken) && taken[i] <= last {
			n++
		} else {
			free = depth
		}
	}
	return n, free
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
		positions = append(positions, s.shadowAt(s.home(record.Home(left)), (ids-len(positions))/left, density)...)
	}
	return positions
}

func (s site) home(home record.Home) keyspace.Point { return s.key.Point(s.plan.Rules().ID(), home) }

// shares returns the distance within which n peers would stand without an eclipse.
func shares(p *plan.Plan, n float64) keyspace.Distance {
	return keyspace.Radius(n, float64(p.Scenario.Network.Nodes))
}

func keyOf(p *plan.Plan, key plan.KeyID) record.Key { return record.ProvidersOf(p.Multihash(key)) }
