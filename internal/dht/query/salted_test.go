package query

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/testseed"
)

// sample runs a sampler to its end, with visits that end in random order.
func sample(dice *rand.Rand, crowded func(record.Home) bool) (visited, clean []record.Home) {
	s := sampler{rand: dice}
	for out := []record.Home(nil); ; {
		for home, ok := s.next(); ok; home, ok = s.next() {
			out, visited = append(out, home), append(visited, home)
		}
		if len(out) == 0 {
			return visited, clean
		}
		i := dice.IntN(len(out))
		if s.found(!crowded(out[i])); !crowded(out[i]) {
			clean = append(clean, out[i])
		}
		out = slices.Delete(out, i, i+1)
	}
}

func TestAReaderTakesTheWordOnlyOfHomesThatTheWriterFilled(t *testing.T) {
	dice := rand.New(rand.NewPCG(testseed.Mix(1), 2))
	for last := 1; last <= record.Levels; last++ {
		// The attacker has every level below the writer's last, and as much of that as lets the writer stop there.
		homes := record.Level(last)
		crowded := func(home record.Home) bool { return home < homes[len(homes)/4] }
		for range 1000 {
			visited, clean := sample(dice, crowded)
			if len(clean) == 0 || record.LevelOf(slices.Max(visited)) > last || len(visited) > 2*proof+proof*(last-1) {
				t.Fatalf("the writer stopped at level %d, and the reader visited %v", last, visited)
			}
		}
	}
}

func TestTwoVisitsAreEnoughWhereNothingIsCrowded(t *testing.T) {
	if visited, _ := sample(rand.New(rand.NewPCG(testseed.Mix(1), 2)), func(record.Home) bool { return false }); len(visited) != cleanHomes {
		t.Errorf("it visited %v", visited)
	}
}

func TestASamplerEndsAndRepeatsNoHomeThoughAllAreCrowded(t *testing.T) {
	visited, _ := sample(rand.New(rand.NewPCG(testseed.Mix(1), 2)), func(record.Home) bool { return true })
	if n := len(visited); len(slices.Compact(slices.Sorted(slices.Values(visited)))) != n || n > int(record.MaxHome) {
		t.Errorf("it visited %v", visited)
	}
}
