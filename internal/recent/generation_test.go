package recent

import (
	"math/rand/v2"
	"testing"
)

func TestAMapWithRoomAgreesWithAPlainOne(t *testing.T) {
	for _, keys := range []int{10, 150, 2000} {
		dice, m, model := rand.New(rand.NewPCG(1, 2)), New[int, int](keys), map[int]int{}
		for step := range 20 * keys {
			k := dice.IntN(keys)
			if dice.IntN(8) == 0 {
				m.Delete(k)
				delete(model, k)
			} else {
				m.Put(k, step)
				model[k] = step
			}
			k = dice.IntN(keys)
			got, found := m.Get(k)
			if want, has := model[k]; got != want || found != has {
				t.Fatalf("among %d keys, step %d gave %d and %v, want %d and %v", keys, step, got, found, want, has)
			}
		}
	}
}
