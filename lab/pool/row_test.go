package pool

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

func TestRowsKeepTheirOwnLeavesAsCatalogsFill(t *testing.T) {
	for _, peers := range []uint64{1, 8} {
		first := make([]leaf, 3)
		origin := new(Pool).Row(first)
		var group sync.WaitGroup
		for peer := range peers {
			group.Go(func() {
				r, model, dice := origin.Clone(), slices.Clone(first), rand.New(rand.NewPCG(peer, 0))
				for step := range 20_000 {
					i, l := dice.IntN(len(model)), leaf{Set: dice.Uint64N(10_000)}
					if step%2000 == 0 {
						r, model = r.Split(i, []leaf{l, {}}), slices.Replace(model, i, i+1, l, leaf{})
					} else {
						r, model[i] = r.Set(i, l), l
					}
					for j, want := range model {
						if r.At(j) != want {
							t.Errorf("after %d steps, leaf %d is %v and not %v", step, j, r.At(j), want)
							return
						}
					}
				}
				if _, shared := r.(*row); peers == 1 && !shared {
					t.Error("a row that kept up has left the catalogs")
				}
			})
		}
		group.Wait()
		late := origin.Clone().Set(1, leaf{Set: 1}).Set(1, leaf{Set: 2}).Set(1, leaf{Set: 3})
		if _, shared := late.(*row); shared || late.At(0).Set != 0 || late.At(1).Set != 3 {
			t.Errorf("a row that fell behind is %v", late)
		}
	}
}
