//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// Two members cannot save a record, but with six liars they can. So the second is waited for until it is found silent.
func TestTwoMembersBehindALineThatWasDownLeaveNobodyInDoubt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 24)
	house, others := w.nodes[22:], w.nodes[:22]
	for _, n := range house {
		n.stop()
		// A peer that may have forgotten an offer would sign none for once while the line is down.
		n.adjust = func(cfg *Config) { cfg.UploadCap, cfg.Newborn = 100_000, true }
		n.start().awaitServing()
	}
	w.run(2 * time.Minute)
	w.cut(func(a, b *node) bool { return slices.Contains(house, a) && !slices.Contains(house, b) })
	w.run(15 * time.Second)
	for i := range 400 {
		house[0].Publish(house[0].clock(), provide(i))
		house[0].drain()
		w.run(100 * time.Millisecond)
	}
	w.run(30 * time.Second)
	had := others[0].server.Changes()
	w.tap = nil
	for began := w.now; others[0].server.Changes() == had; w.run(100 * time.Millisecond) {
		if w.now.Sub(began) > time.Minute {
			t.Fatal("no record has come")
		}
	}
	w.run(2 * time.Second)
	kill(house)
	died := w.now
	for i, n := range others {
		r := n.find(content(1000 + i))
		for errors.Is(r.Err, ErrTimedOut) && w.now.Sub(died) < 30*time.Second {
			w.run(time.Second)
			r = n.find(content(1000 + i))
		}
		if !errors.Is(r.Err, ErrNotFound) {
			t.Fatalf("after %v a key without records gave %v", w.now.Sub(died), r.Err)
		}
	}
}
