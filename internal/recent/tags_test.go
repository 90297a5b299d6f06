package recent

import (
	"math/rand/v2"
	"testing"
)

func TestTagsRememberAndForgetJustWhatAMapDoes(t *testing.T) {
	for _, n := range []int{1, 2, 10, 1000} {
		dice, tags, model := rand.New(rand.NewPCG(1, 2)), NewTags(n), New[uint64, struct{}](n)
		for step := range 100 * n {
			tag := dice.Uint64N(uint64(4 * n))
			if _, want := model.Get(tag); tags.Has(tag) != want {
				t.Fatalf("with room for %d, Has(%d) is %v at step %d", n, tag, !want, step)
			}
			tags.Put(tag)
			model.Put(tag, struct{}{})
		}
	}
}

func TestTagsThatAreFullMakeNoGarbage(t *testing.T) {
	const n = 1000
	tags, next := NewTags(n), uint64(0)
	fill := func() {
		for range 2 * n {
			tags.Put(next)
			next++
		}
	}
	if allocations := testing.AllocsPerRun(5, fill); allocations > 0 {
		t.Errorf("two generations take %v allocations", allocations)
	}
}
