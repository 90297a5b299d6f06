//go:build !race

package dht

import (
	"errors"
	"testing"
	"time"
)

// In these tests the founder knows that the evening's members are missing, and two others do not.

// Each of the two hears one warning, and one member who gives none since it has yet to hear any.
func TestTwoMembersWhoComeBackOnEmptyDisksDoNotOutvoteAWarning(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 11)
	c := club{w, w.nodes[3:11:11], w.nodes[:3:3]}
	c.switchTo(c.evening, 2*time.Hour)
	c.evening[1].save(lasting(0, 1))
	c.switchTo(c.morning, 9*time.Hour)
	for _, n := range c.morning[1:] {
		n.kill()
		clear(n.saved)
	}
	for _, n := range c.morning[1:] {
		n.startWith(c.morning[0].contact)
	}
	c.run(2 * time.Minute)
	if errors.Is(c.morning[1].find(content(0)).Err, ErrNotFound) {
		t.Error("a saved key is not found")
	}
}

// The travellers have been off since before the evening's members joined, and each finds that the other misses nobody.
func TestTwoMembersWhoNeverMetTheEveningsMembersDoNotOutvoteAWarning(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	founder, travellers := w.nodes[0], w.nodes[1:3:3]
	for _, n := range travellers {
		n.stop()
	}
	for range 8 {
		w.add().start()
	}
	w.run(5 * time.Minute)
	c := club{w, w.nodes[3:], w.nodes[:1]}
	c.switchTo(c.evening, 2*time.Hour)
	c.evening[1].save(lasting(0, 1))
	c.switchTo(c.morning, 9*time.Hour)
	for _, n := range travellers {
		n.startWith(founder.contact)
	}
	c.run(2 * time.Minute)
	if errors.Is(travellers[0].find(content(0)).Err, ErrNotFound) {
		t.Error("a saved key is not found")
	}
}
