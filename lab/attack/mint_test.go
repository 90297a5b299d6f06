package attack

import (
	"testing"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/lab/plan"
)

func TestMintedIDsPassThePuzzleAndSurroundTheirTargets(t *testing.T) {
	const memoryKiB, eclipses = 8, `{kind = "eclipse", ids = 41, keys = 2, shape = "region"}, {kind = "eclipse", ids = 3}`
	minted, err := Mint(t.Context(), newStage(t, eclipses).plan, memoryKiB, func(int, int) {})
	p := newStage(t, eclipses).plan
	if err != nil || UseMinted(p, memoryKiB, minted) != nil {
		t.Fatalf("minted %v: %v", minted, err)
	}
	keys := map[identity.Key]bool{}
	for n, a := range p.Attacks {
		for i, peer := range a.Peers {
			id := identity.ID{Key: p.Secret(peer).Key(), Position: p.Peers[peer].Position}
			if !p.Rules().Puzzle.Check(id) || keys[id.Key] {
				t.Errorf("ID %d fails the puzzle, or has another's key", peer)
			}
			keys[id.Key] = true
			point := keyOf(p, a.Targets[i%len(a.Targets)]).Point(p.Rules().ID(), 0)
			edge := honestOf(p).nearest(point, 0, keyspace.K, 0)[[]int{keyspace.K - 1, 0}[n]]
			if point.To(id.Position) >= point.To(edge.position) {
				t.Errorf("ID %d stands too far from its target", peer)
			}
		}
	}

	for name, other := range map[string]*plan.Plan{
		"more IDs":      newStage(t, `{kind = "eclipse", ids = 45}`).plan,
		"another shape": newStage(t, `{kind = "eclipse", ids = 44}`).plan,
		"a tactic":      newStage(t, `{kind = "eclipse", ids = 44, shape = "adaptive"}`).plan,
	} {
		if UseMinted(other, memoryKiB, minted) == nil {
			t.Errorf("they were taken for an eclipse with %s", name)
		}
	}
}
