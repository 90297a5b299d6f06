package attack

import (
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/lab/plan"
)

// Mint does for a network with a puzzle what Place does for one without: it tries the plan's candidate keys in turn, until
// every eclipse ID has one within its shape's reach. It returns their numbers, which do not depend on how many cores there are.
func Mint(ctx context.Context, p *plan.Plan, memoryKiB uint32, progress func(found, wanted int)) ([]int32, error) {
	minted := make([]int32, len(p.EclipseIDs()))
	p.UsePuzzle(memoryKiB, minted...) // The honest peers' positions decide the reach.
	stands, err := standsOf(p)
	var tried [1 << 12]keyspace.Point
	for first, found := int32(0), 0; found < len(minted) && err == nil; first += int32(len(tried)) {
		try(p, first, tried[:])
		for n, position := range tried {
			if i := slices.IndexFunc(stands, func(s stand) bool { return len(s.ids) > 0 && s.has(position) }); i >= 0 {
				minted[stands[i].ids[0]], stands[i].ids = first+int32(n), stands[i].ids[1:]
				found++
			}
		}
		if progress(found, len(minted)); first > math.MaxInt32-2*int32(len(tried)) {
			return nil, errors.New("the keys have run out; use the shape region, or fewer IDs")
		}
		err = ctx.Err()
	}
	return minted, err
}

// UseMinted gives a plan a puzzle, and its eclipse IDs the keys that Mint found.
func UseMinted(p *plan.Plan, memoryKiB uint32, minted []int32) error {
	errOther := errors.New("these IDs were minted for another scenario, seed or size; mint them again")
	if !p.UsePuzzle(memoryKiB, minted...) {
		return errOther
	}
	ids := p.EclipseIDs()
	stands, err := standsOf(p)
	for _, s := range stands {
		if slices.ContainsFunc(s.ids, func(i int) bool { return !s.has(p.Peers[ids[i]].Position) }) {
			return errOther
		}
	}
	return err
}

// A stand is where one target's IDs must be. Its ids are indexes into the plan's EclipseIDs.
type stand struct {
	home  keyspace.Point
	reach keyspace.Distance
	ids   []int
}

func (s stand) has(position keyspace.Point) bool { return s.home.To(position) < s.reach }

func standsOf(p *plan.Plan) (stands []stand, err error) {
	honest, before := honestOf(p), 0
	for i := range p.Attacks {
		a := &p.Attacks[i]
		if a.IDs == 0 {
			continue
		}
		if tacticOf(a) != nil {
			return nil, errors.New("only an eclipse of the shape tight or region can be minted")
		}
		for t, key := range a.Targets {
			at := site{plan: p, honest: honest, key: keyOf(p, key)}
			s := stand{home: at.home(0), reach: at.reach(a.Shape)}
			for j := t; j < len(a.Peers); j += len(a.Targets) {
				s.ids = append(s.ids, before+j)
			}
			stands = append(stands, s)
		}
		before += len(a.Peers)
	}
	return stands, nil
}

// try fills positions with those of the candidates from first on.
func try(p *plan.Plan, first int32, positions []keyspace.Point) {
	var group sync.WaitGroup
	puzzle, cores := p.Rules().Puzzle, runtime.GOMAXPROCS(0)
	for core := range cores {
		group.Go(func() {
			for i := core; i < len(positions); i += cores {
				id, _ := puzzle.Try(p.Candidate(first + int32(i)).Key())
				positions[i] = id.Position
			}
		})
	}
	group.Wait()
}
