package lanternway

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestSoonest(t *testing.T) {
	t.Parallel()
	n := testnet(t, 8).Nodes[0]
	for _, minutes := range []int{30, 10, 40, 20} {
		_, err := n.Provide(t.Context(), keyNamed(minutes), Offer{Lifetime: time.Duration(minutes) * time.Minute})
		check(t, err)
	}
	published, total := n.PublishedSoonest(2)
	if total != 4 || len(published) != 2 || published[0].Key != keyNamed(10) || published[1].Key != keyNamed(20) {
		t.Errorf("published %v of %d", published, total)
	}
	// In a network of eight, every node has signed for everything.
	if held, total := n.HeldSoonest(1); total != len(n.Held()) || len(held) != 1 || !held[0].Provides(keyNamed(10)) {
		t.Errorf("held %v of %d", held, total)
	}
}

func TestLeastOfAnArchive(t *testing.T) {
	all := rand.New(rand.NewPCG(1, 2)).Perm(100_000)
	sorted := slices.Sorted(slices.Values(all))
	for _, limit := range []int{0, 1, 20, MaxLimit, len(all) + 1} {
		kept, total := least(slices.Values(all), limit, func(v int) int64 { return int64(v) })
		if total != len(all) || !slices.Equal(kept, sorted[:min(limit, total)]) || cap(kept) > 4*limit {
			t.Errorf("a limit of %d kept %d of %d, in room for %d", limit, len(kept), total, cap(kept))
		}
	}
}
