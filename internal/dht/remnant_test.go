//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"
)

func TestPublishesAreSavedWhileOverThreeFifthsOfANetworkAreOnAndFindableWithHalf(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 80)
	w.run(time.Minute)
	kill(w.nodes[49:])
	w.run(2 * time.Minute)
	for i := range 80 {
		w.nodes[i%40].save(provide(i))
	}
	kill(w.nodes[40:49])
	for i := 80; i < 160; i++ {
		findable := w.nodes[i%40].leaveFindable(provide(i))
		if r := w.nodes[(i+1)%40].find(content(i)); !slices.Contains(slices.Concat(r.Records, r.Unconfirmed), findable) {
			t.Errorf("record %d is not shown: %v", i, r.Err)
		}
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
