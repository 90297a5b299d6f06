//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"
)

// In these tests the founder knows that the evening's members are missing, and two others do not.

// Each of the two hears one warning, and one member who gives none since it has yet to hear any.
func TestTwoMembersWhoComeBackOnEmptyDisksDoNotOutvoteAWarning(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 11)
	c := club{w, w.nodes[3:11:11], w.nodes[:3:3]}
	c.evening[1].save(lasting(0, 1))
	c.switchTo(c.evening, 2*time.Hour)
	c.evening[1].save(lasting(0, 2))
	c.evening[1].save(lasting(1, 1))
	c.switchTo(c.morning, 9*time.Hour)
	for _, n := range c.morning[1:] {
		n.kill()
		clear(n.saved)
	}
	for _, n := range c.morning[1:] {
		n.startWith(c.morning[0].contact)
	}
	c.run(2 * time.Minute)
	if c.answersWrongly(c.morning...) {
		t.Error("an old version or a denial is settled")
	}
}

// The travellers have been off since before the evening's members joined, and each finds that the other misses nobody.
func TestTwoMembersWhoNeverMetTheEveningsMembersDoNotOutvoteAWarning(t *testing.T) {
	t.Parallel()
	meetTravellers(t, 2)
}

// With the founder they are over a third of all, which is enough for a record to settle.
func TestFourMembersWhoNeverMetTheEveningsMembersDoNotOutvoteAWarning(t *testing.T) {
	t.Parallel()
	meetTravellers(t, 4)
}

func meetTravellers(t *testing.T, count int) {
	w := newWorld(t, 1+count)
	founder, travellers := w.nodes[0], slices.Clone(w.nodes[1:])
	for _, n := range travellers {
		n.stop()
	}
	for range 10 {
		w.add().start()
	}
	w.run(5 * time.Minute)
	c := club{w, w.nodes[1+count:], w.nodes[:1]}
	c.evening[1].save(lasting(0, 1))
	c.switchTo(c.evening, 2*time.Hour)
	c.evening[1].save(lasting(0, 2))
	c.evening[1].save(lasting(1, 1))
	c.switchTo(c.morning, 9*time.Hour)
	for _, n := range travellers {
		n.startWith(founder.contact)
	}
	c.run(2 * time.Minute)
	if c.answersWrongly(founder, travellers[0], travellers[1]) {
		t.Error("an old version or a denial is settled")
	}
}
