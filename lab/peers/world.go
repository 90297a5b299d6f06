package main

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
)

// A condition is what is wrong with a network, beside its delays and losses.
type condition struct {
	// The shares of pairs that are blocked, of nodes that are Sybils, of Sybils
	// that stall, and of honest nodes that are dead.
	blocked, sybil, stall, dead float64
	// eclipse is how many more Sybils stand around one key.
	eclipse int
}

var conditions = map[string]condition{
	"clean":      {},
	"promise":    {blocked: 0.05, sybil: 0.20, stall: 0.25, dead: 0.10},
	"eclipse20":  {eclipse: 20},
	"eclipse200": {eclipse: 200},
}

// A seed is the secret that a node's identity, or a key, is derived from.
type seed [32]byte

// A space maps seeds to the top 64 bits of a system's XOR space.
type space struct{ node, key func(seed) uint64 }

// A world is the cast of one run: who is where, and who misbehaves.
type world struct {
	*fabric
	rng    *rand.Rand
	space  space
	seeds  []seed
	pos    []uint64
	honest []int // including the dead
	live   []int // honest and alive, shuffled
	sybils []int
	stalls []bool
	target *seed // the eclipsed key, if any
}

func newWorld(c condition, nodes int, runSeed uint64, s space) *world {
	w := &world{rng: rand.New(rand.NewPCG(runSeed, 0)), space: s}
	firstSybil := nodes - int(c.sybil*float64(nodes))
	for i := range nodes {
		w.add(newSeed(w.rng), i >= firstSybil)
	}
	if c.eclipse > 0 {
		// Each system takes its own number of tries, which must not shift what is drawn next.
		w.grind(c.eclipse, rand.New(rand.NewPCG(runSeed, 1)))
	}
	w.stalls = make([]bool, len(w.seeds))
	for _, i := range w.sybils[:int(c.stall*float64(len(w.sybils)))] {
		w.stalls[i] = true
	}
	w.live = slices.Clone(w.honest[int(c.dead*float64(len(w.honest))):])
	w.rng.Shuffle(len(w.live), func(i, j int) { w.live[i], w.live[j] = w.live[j], w.live[i] })
	w.fabric = newFabric(len(w.seeds), c.blocked, w.rng)
	return w
}

func newSeed(rng *rand.Rand) (s seed) {
	for i := 0; i < len(s); i += 8 {
		binary.BigEndian.PutUint64(s[i:], rng.Uint64())
	}
	return s
}

func (w *world) add(s seed, sybil bool) {
	if sybil {
		w.sybils = append(w.sybils, len(w.seeds))
	} else {
		w.honest = append(w.honest, len(w.seeds))
	}
	w.seeds, w.pos = append(w.seeds, s), append(w.pos, w.space.node(s))
}

// grind picks a key and adds count Sybils closer to it than any honest node.
func (w *world) grind(count int, rng *rand.Rand) {
	var at, gap uint64
	for gap < math.MaxUint64/uint64(2*len(w.honest)) { // A gap of typical size bounds the work.
		w.target = new(newSeed(rng))
		at = w.space.key(*w.target)
		gap = w.pos[w.closest(w.honest, at, 1)[0]] ^ at
	}
	for count > 0 {
		tries, hits := make([]seed, len(w.honest)), make([]bool, len(w.honest))
		for i := range tries {
			tries[i] = newSeed(rng)
		}
		parallel(w.honest, func(i int) { hits[i] = w.space.node(tries[i])^at < gap })
		for i, hit := range hits {
			if hit && count > 0 {
				w.add(tries[i], true)
				count--
			}
		}
	}
}

// kill silences the honest nodes that are not in live.
func (w *world) kill() {
	for _, i := range w.honest {
		w.dead[i].Store(!slices.Contains(w.live, i))
	}
}

// closest does not sort, since the Sybils' CPU counts against the system that they attack.
func (w *world) closest(among []int, to uint64, k int) (best []int) {
	nearer := func(a, b int) int { return cmp.Compare(w.pos[a]^to, w.pos[b]^to) }
	for _, i := range among {
		if len(best) < k || nearer(i, best[k-1]) < 0 {
			at, _ := slices.BinarySearchFunc(best, i, nearer)
			best = slices.Insert(best, at, i)[:min(k, len(best)+1)]
		}
	}
	return best
}

// accomplices is what Sybil self answers with: the k closest other Sybils.
func (w *world) accomplices(self int, to uint64, k int) []int {
	s := slices.DeleteFunc(w.closest(w.sybils, to, k+1), func(i int) bool { return i == self })
	return s[:min(k, len(s))]
}

// reachable returns those who may be in self's table, in a random order.
func (w *world) reachable(self int) []int {
	all := rand.New(rand.NewPCG(w.pos[self], 1)).Perm(w.n)
	return slices.DeleteFunc(all, func(i int) bool { return i == self || w.blocked(self, i) })
}

// table is a converged Kademlia table for self: in each bucket, up to k peers
// drawn uniformly from those it can reach.
func (w *world) table(self, k int) (peers []int) {
	var fill [65]int
	for _, i := range w.reachable(self) {
		if b := bits.LeadingZeros64(w.pos[self] ^ w.pos[i]); fill[b] < k {
			fill[b]++
			peers = append(peers, i)
		}
	}
	return peers
}

func parallel(nodes []int, f func(node int)) {
	slots := make(chan struct{}, runtime.GOMAXPROCS(0))
	var wg sync.WaitGroup
	for _, i := range nodes {
		slots <- struct{}{}
		wg.Go(func() { f(i); <-slots })
	}
	wg.Wait()
}
