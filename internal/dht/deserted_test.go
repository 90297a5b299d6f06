//go:build !race

package dht

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// These tests are about the minutes after most of a key's neighbourhood has left for good, and is still listed.

// desert has six in seven of the 30 members closest to a key leave, and returns those who are left.
func (w *world) desert(i int) (left []*node) {
	for rank, n := range w.closest(content(i)) {
		if rank < 30 && rank%7 != 5 {
			n.kill()
		} else if n.Peer != nil {
			left = append(left, n)
		}
	}
	return left
}

// newSpreadWorld is newWorld with round trips of 40 to 160 ms.
func newSpreadWorld(t *testing.T, members int) *world {
	w := newWorld(t, members)
	dice := rand.New(w.rand)
	for _, n := range w.nodes {
		n.delay = time.Duration(dice.IntN(30)) * time.Millisecond
	}
	return w
}

// expectFirstLookups has a node look a key up 20 times in 3 seconds. Each must find it within 5.
func (n *node) expectFirstLookups(i int) {
	for turn := range 20 {
		call := n.Lookup(n.clock(), Query{Key: content(i)})
		n.drain()
		n.w.after(5*time.Second, func() {
			if results := n.results[call]; len(results) == 0 || len(results[0].Records) == 0 {
				n.w.Errorf("after 5 s, lookup %d has come to %v", turn, results)
			}
		})
		n.w.run(150 * time.Millisecond)
	}
	n.w.run(LookupTime)
}

func TestANewcomersFirstLookupsFindAKeyWhoseHomeHasMostlyLeft(t *testing.T) {
	t.Parallel()
	w := newSpreadWorld(t, 76)
	w.farthest(content(0))[0].save(provide(0))
	left := w.desert(0)
	w.run(30 * time.Second)
	for i := range 4 {
		w.add().startWith(left[i].contact, left[i+10].contact, left[i+20].contact).expectFirstLookups(0)
	}
}

func TestASleepersFirstLookupsFindAKeyWhoseHomeHasMostlyLeft(t *testing.T) {
	t.Parallel()
	w := newSpreadWorld(t, 76)
	sleepers := slices.Clone(w.farthest(content(0))[:4])
	sleepers[0].save(provide(0))
	kill(sleepers)
	w.desert(0)
	w.run(2 * time.Minute)
	for _, n := range sleepers {
		n.start().expectFirstLookups(0)
	}
}

func TestANewcomerDoesNotWaitForFoundersWhoHaveLeft(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	w.nodes[39].save(provide(0))
	founders, newcomer := w.nodes[:6], w.add()
	kill(founders)
	newcomer.adjust = func(cfg *Config) {
		for _, n := range founders {
			cfg.Founders = append(cfg.Founders, n.contact.Key)
		}
		for _, n := range w.nodes[:12] {
			cfg.Bootstrap = append(cfg.Bootstrap, n.contact)
		}
	}
	newcomer.startWith().expectFirstLookups(0)
}
