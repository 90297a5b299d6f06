//go:build !race

package dht

import (
	"errors"
	"testing"
	"time"
)

func TestPublishesAreSavedWhileHalfOfAnHonestNetworkIsOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 80)
	w.run(time.Minute)
	kill(w.nodes[40:])
	w.run(2 * time.Minute)
	findable := 0
	for i := range 160 {
		n := w.nodes[i%40]
		switch err := n.await(n.Publish(n.clock(), provide(i))).Err; {
		case errors.Is(err, ErrFewHolders):
			findable++
		case err != nil:
			t.Fatal(err)
		}
	}
	if findable > 0 {
		t.Errorf("%d of 160 are only findable", findable)
	}
}

// All of its link's peers answer but the maker, and they know of ten members where the link speaks of 40. In one history
// they are Sybils, who would deny a saved key. In the other they are all who are left. Only a new link tells which.
func TestANewcomerCannotTellWhatACollapseHasLeftFromAnIslandWithoutItsLinksMaker(t *testing.T) {
	t.Parallel()
	for _, areSybils := range []bool{true, false} {
		w, mainland, _ := castaway(t, areSybils)
		island := w.nodes[len(mainland):][:10]
		network := island
		if areSybils {
			network = mainland[4:]
		}
		saved := network[5].save(renewed(2))
		n := w.invite(40, island[:8])()
		w.run(10 * time.Minute)
		n.expectDoubt()

		n.stop()
		n.adjust = func(cfg *Config) { cfg.Members, cfg.Inviter = network[5].LinkSize(), network[5].contact.Key }
		n.startWith(network[5].contact, network[6].contact)
		w.run(10 * time.Second)
		n.expect(content(2), saved)
	}
}
