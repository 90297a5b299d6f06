//go:build !race

package dht

import (
	"errors"
	"testing"
	"time"
)

// These tests are about a partition that heals while a reader is at work. Its roll call then finds the network whole.

// denialsAsItHeals has each reader begin a lookup a little after the one before, ends the partition, and counts those
// who deny the key. Its holders are a little slower than the other members.
func (w *world) denialsAsItHeals(readers []*node) (denials int) {
	for _, n := range w.holders(content(0)) {
		n.delay = oneWay
	}
	var calls []Call
	for _, n := range readers {
		calls = append(calls, n.Lookup(n.clock(), Query{Key: content(0)}))
		n.drain()
		w.run(600 * time.Millisecond / time.Duration(len(readers)))
	}
	w.tap = nil
	for i, n := range readers {
		if errors.Is(n.await(calls[i]).Err, ErrNotFound) {
			denials++
		}
	}
	return denials
}

func TestAPartitionOfOver64MembersThatHealsDuringALookupCausesNoDenial(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 80, 33, 16
	w := newPublicWorld(t, members, nil)
	w.part(members, cutOff, liars)
	w.nodes[1].save(provide(0))
	if denials := w.denialsAsItHeals(w.nodes[cutOff : members-liars]); denials > 0 {
		t.Errorf("%d readers do not find the saved key", denials)
	}
}

// Only three of the key's closest members are cut off, so the readers' own requests show no fall.
func TestAPartitionThatHealsBeforeAReaderSeesAFallCausesNoDenial(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 50, 21, 10
	w := newPublicWorld(t, members, nil)
	w.nodes = w.farthest(content(0))
	for i := range 3 {
		w.nodes[i], w.nodes[cutOff+15+i] = w.nodes[cutOff+15+i], w.nodes[i]
	}
	w.part(members, cutOff, liars)
	w.nodes[5].save(provide(0))
	if w.denialsAsItHeals(w.nodes[cutOff:members-liars]) > 0 {
		t.Error("a saved key is not found")
	}
}

// The readers have asked those beyond the partition so often that they share their tries at them between lookups.
func TestALongPartitionThatHealsDuringALookupCausesNoDenial(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 80, 33, 16
	w := newPublicWorld(t, members, nil)
	w.part(members, cutOff, liars)
	w.nodes[1].save(provide(0))
	readers := w.nodes[cutOff:][:8]
	for range 20 {
		for _, n := range readers {
			n.Lookup(n.clock(), Query{Key: content(0)})
			n.drain()
		}
		w.run(3 * time.Second)
	}
	w.run(15 * time.Second)
	if w.denialsAsItHeals(readers) > 0 {
		t.Error("a saved key is not found")
	}
}

func TestASilentHolderIsWaitedForOnlyOnceIfTheFirstPingsAreEnough(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	saved := w.nodes[1].save(provide(0))
	closest := w.closest(saved.Key())
	kill(closest[1:3])
	closest[39].expectWithin(400*time.Millisecond, saved.Key(), saved)
}
