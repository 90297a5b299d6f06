package membership_test

import (
	"fmt"
	"testing"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/lab/pool"
)

// Those with the same seed are given the same entries, and all meet at the ends of the key space with different ones.
func TestRostersThatShareAPoolLearnNothingFromEachOther(t *testing.T) {
	shared := new(pool.Pool)
	for _, seed := range []uint64{1, 1, 2, 3} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			membership.CompareWithMap(t, shared, seed)
		})
	}
}

func TestRostersThatDisagreeStillShareTheirBlocks(t *testing.T) {
	if blocks := membership.BlocksOfHalves(new(pool.Pool), 1000); blocks > 200 {
		t.Errorf("1,000 different halves of 500 members take %d blocks", blocks)
	}
}
