package census

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/keyspace"
)

// gap draws the distance from a random point to the nearest of n peers, who are
// placed afresh each time.
func gap(dice *rand.Rand, n float64) keyspace.Distance {
	return keyspace.Distance((1 - math.Pow(dice.Float64(), 1/n)) * (1 << 64))
}

// worst returns the lowest and highest of many estimates, as shares of size.
func worst(size float64, samples int, draw func(*rand.Rand) keyspace.Distance) (low, high float64) {
	dice, low := rand.New(rand.NewPCG(1, 2)), math.Inf(1)
	for range 100 {
		var c Census
		for range samples {
			c.Add(draw(dice))
		}
		low, high = min(low, c.Size()/size), max(high, c.Size()/size)
	}
	return low, high
}

func TestTheEstimateHoldsFromTenPeersToTwoMillion(t *testing.T) {
	for _, size := range []float64{10, 100, 1000, 50_000, 2_000_000} {
		low, high := worst(size, samples, func(dice *rand.Rand) keyspace.Distance { return gap(dice, size-1) })
		if low < 0.75 || high > 1.3 {
			t.Errorf("%.0f peers were estimated at %.2f to %.2f of that", size, low, high)
		}
	}
}

func TestLiarsBendTheEstimateOnlySoFar(t *testing.T) {
	const size = 100_000
	for name, c := range map[string]struct {
		share     float64
		lie       keyspace.Distance
		low, high float64
	}{
		"a fifth of the searches led far astray":  {0.2, keyspace.Everywhere, 0.45, 1},
		"a twentieth led far astray":              {0.05, keyspace.Everywhere, 0.65, 1.2},
		"a Sybil right at a tenth of the points":  {0.1, 0, 0.85, 1.55},
		"a Sybil right at a fiftieth of them all": {0.02, 0, 0.75, 1.35},
	} {
		low, high := worst(size, samples, func(dice *rand.Rand) keyspace.Distance {
			if dice.Float64() < c.share {
				return c.lie
			}
			return gap(dice, size)
		})
		if t.Logf("%s: %.2f to %.2f", name, low, high); low < c.low || high > c.high {
			t.Errorf("with %s, the estimate was %.2f to %.2f of the truth", name, low, high)
		}
	}
}

func TestOldSamplesAreForgotten(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	var c Census
	if c.Size() != 0 {
		t.Error("an estimate without samples")
	}
	add := func(n int, size float64) {
		for range n {
			c.Add(gap(dice, size))
		}
	}
	add(2*samples, 100)
	if add(samples, 10_000); c.Size() < 7_500 {
		t.Errorf("a network that grew to 10,000 was estimated at %.0f", c.Size())
	}
	add(32, 100)
	if c.Recount(32); c.Size() > 200 {
		t.Errorf("a network that shrank to 100 was estimated at %.0f", c.Size())
	}
}

func TestMedianIsTheSameAsSorting(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	var gaps []float32
	for range samples {
		gaps = append(gaps, float32(math.Ldexp(float64(1+dice.IntN(40))/41, -dice.IntN(4))))
		if got, want := median(gaps), slices.Sorted(slices.Values(gaps))[len(gaps)/2]; got != want {
			t.Fatalf("the median of %d gaps is %v, and not %v", len(gaps), want, got)
		}
	}
}
