package lanternway

import (
	"cmp"
	"math"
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
	page, err := n.HeldSoonest(1, "")
	if check(t, err); page.Total != len(n.Held()) || len(page.Records) != 1 || !page.Records[0].Provides(keyNamed(10)) {
		t.Errorf("held %v of %d", page.Records, page.Total)
	}
	if all, _ := n.HeldSoonest(math.MaxInt, ""); len(all.Records) != all.Total {
		t.Errorf("without a limit there are %d of %d", len(all.Records), all.Total)
	}
	held := page.Records
	for page.Next != "" {
		page, err = n.HeldSoonest(2, page.Next)
		check(t, err)
		held = append(held, page.Records...)
	}
	for i, minutes := range []int{10, 20, 30, 40} {
		if len(held) <= i || !held[i].Provides(keyNamed(minutes)) {
			t.Fatalf("the pages had %v", held)
		}
	}
}

func TestLeastOfAnArchive(t *testing.T) {
	all := rand.New(rand.NewPCG(1, 2)).Perm(100_000)
	sorted := slices.Sorted(slices.Values(all))
	for _, limit := range []int{0, 1, 20, MaxLimit, len(all) + 1} {
		kept, total := least(slices.Values(all), limit, cmp.Compare)
		if total != len(all) || !slices.Equal(kept, sorted[:min(limit, total)]) || cap(kept) > 4*limit {
			t.Errorf("a limit of %d kept %d of %d, in room for %d", limit, len(kept), total, cap(kept))
		}
	}
}
