//go:build !race

package dht

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"
)

// These tests are about peers that share a busy machine. They lose nothing, but each waits for its turn to run.

// shareMachine has each node wait before it reads its socket, for random times with the given mean.
func (w *world) shareMachine(mean time.Duration) {
	random, turns := rand.New(w.rand), map[*node]time.Time{}
	w.tap = func(from *node, d Datagram) bool {
		to := w.at(d.To)
		if to == nil || d.Aside {
			return true
		}
		w.after(oneWay, func() {
			if to.Peer == nil {
				return
			}
			if turns[to].Before(w.now) {
				turns[to] = w.now.Add(time.Duration(random.ExpFloat64() * float64(mean)))
			}
			wait := turns[to].Sub(w.now)
			to.later(wait, func() { to.ReceiveLate(to.clock(), wait, from.contact.Addr, d.Data) })
		})
		return false
	}
}

// readInTurns has some nodes look up the first so many keys for d, one call in each gap, and returns the results.
func (w *world) readInTurns(readers []*node, keys int, gap, d time.Duration) (results []Result) {
	calls := make([]Call, d/gap)
	for i := range calls {
		n := readers[i%len(readers)]
		calls[i] = n.Lookup(n.clock(), Query{Key: content(i % keys)})
		n.drain()
		w.run(gap)
	}
	for i, c := range calls {
		results = append(results, readers[i%len(readers)].await(c))
	}
	return results
}

func TestSurvivorsOnABusyMachineDoNotTakeTheDeadForOverloaded(t *testing.T) {
	t.Parallel()
	const keys = 7
	w := newWorld(t, 60)
	for i := range keys {
		w.nodes[i].save(provide(i))
	}
	survivors := w.nodes[:28]
	w.shareMachine(100 * time.Millisecond)
	kill(w.nodes[len(survivors):])
	w.readInTurns(survivors, keys, time.Second/20, time.Minute)

	results, failed := w.readInTurns(survivors, keys, time.Second/20, 20*time.Second), 0
	for _, r := range results {
		if errors.Is(r.Err, ErrNotFound) {
			t.Fatal("a saved record was not found")
		}
		if r.Err != nil {
			failed++
		}
	}
	t.Log("XX", failed)
	if failed > len(results)/50 {
		t.Errorf("a minute after the deaths, %d of %d lookups failed", failed, len(results))
	}
}
