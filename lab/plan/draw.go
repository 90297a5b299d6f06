package plan

import (
	"math"
	"math/rand/v2"
	"slices"
)

// tries bounds the draws made in search of one that will do.
const tries = 200

// A pool is a set of small numbers from which one can be drawn. When a member
// leaves, the last takes its place.
type pool[T ~int32] struct {
	members []T
	// place is each number's index in members, plus one.
	place []int32
}

func (p *pool[T]) has(x T) bool { return int(x) < len(p.place) && p.place[x] != 0 }

func (p *pool[T]) add(x T) {
	for int(x) >= len(p.place) {
		p.place = append(p.place, 0)
	}
	p.members = append(p.members, x)
	p.place[x] = int32(len(p.members))
}

func (p *pool[T]) remove(x T) {
	last := p.members[len(p.members)-1]
	p.members[p.place[x]-1], p.place[last] = last, p.place[x]
	p.members, p.place[x] = p.members[:len(p.members)-1], 0
}

// draw returns a member that will do. rank picks an index below n.
func (p *pool[T]) draw(rank func(n int) int, willDo func(T) bool) (T, bool) {
	for i := 0; i < tries && len(p.members) > 0; i++ {
		if x := p.members[rank(len(p.members))]; willDo(x) {
			return x, true
		}
	}
	return -1, false
}

// sample returns up to n of the items, in random order.
func sample[T any](dice *rand.Rand, items []T, n int) []T {
	items = slices.Clone(items)
	n = min(n, len(items))
	for i := range n {
		j := i + dice.IntN(len(items)-i)
		items[i], items[j] = items[j], items[i]
	}
	return slices.Clone(items[:n])
}

func shareOf(share float64, n int) int { return int(math.Round(share * float64(n))) }

// A zipf draws ranks with chances in proportion to 1/rank^skew. The standard
// library's needs a skew above 1 and a fixed number of ranks.
type zipf struct {
	dice *rand.Rand
	skew float64
	sums []float64
}

// rank returns a rank below n, counting from 0.
func (z *zipf) rank(n int) int {
	if z.skew == 0 {
		return z.dice.IntN(n)
	}
	for r := len(z.sums); r < n; r++ {
		z.sums = append(z.sums, math.Pow(float64(r+1), -z.skew))
		if r > 0 {
			z.sums[r] += z.sums[r-1]
		}
	}
	r, _ := slices.BinarySearch(z.sums[:n], z.dice.Float64()*z.sums[n-1])
	return r
}
