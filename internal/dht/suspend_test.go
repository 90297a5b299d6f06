//go:build !race

package dht

import (
	"testing"
	"time"
)

// laptop adds a member whose clock has a monotonic reading, and lets it serve for a while.
func (w *world) laptop() *node {
	n := w.add()
	n.monotonic = true
	n.start().awaitServing()
	w.run(6 * time.Minute)
	return n
}

func TestWhatFellDueDuringASuspendIsDoneOnWaking(t *testing.T) {
	w := newWorld(t, 12)
	laptop := w.laptop()
	laptop.save(Intent{Key: content(1), Lifetime: time.Hour, Renew: true})
	laptop.suspend(70 * time.Minute)
	w.run(time.Minute)
	if _, listed := w.nodes[1].listed(laptop); !listed || laptop.Role() != Serving {
		t.Errorf("a minute after waking it is %v, and listed is %v", laptop.Role(), listed)
	}
	if r := w.nodes[1].find(content(1)); len(r.Records) != 1 {
		t.Errorf("a minute after waking its record is not renewed: %v", r.Err)
	}
}
