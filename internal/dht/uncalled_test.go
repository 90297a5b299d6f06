//go:build !race

package dht

import (
	"testing"
	"time"
)

// These tests are about watches and renewals, which call the roll only if there is a sign of a partition.

// Most of the key's closest members are on the watcher's side, and go on confirming that it has no records.
func TestAWatchOnTheSmallSideOfAPartitionStopsDenyingAKey(t *testing.T) {
	t.Parallel()
	const members, large = 40, 28
	w := newPublicWorld(t, members, nil)
	w.nodes = w.farthest(content(0))
	var followers []*follower
	for _, n := range w.nodes[large:] {
		followers = append(followers, n.follow(content(0)))
	}
	w.run(5 * time.Minute)
	w.part(members, large, 0)
	w.nodes[0].save(provide(0))
	w.run(3 * time.Minute)
	for i, f := range followers {
		if !f.inDoubt {
			t.Errorf("watcher %d still denies the saved key", i)
		}
	}
}

func TestARenewalOnTheSmallSideOfAPartitionIsNotCalledSaved(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 26, nil)
	owner := w.nodes[1]
	owner.save(Intent{Key: content(0), Lifetime: 5 * time.Minute, Renew: true})
	w.part(26, 8, 0)
	w.run(7 * time.Minute)
	if w.nodes[20].denies(content(0)) && owner.Status(owner.clock()).Unsaved == 0 {
		t.Error("the large side denies a record that its owner calls saved")
	}
	w.tap = nil
	w.run(2 * time.Minute)
	if unsaved := owner.Status(owner.clock()).Unsaved; unsaved > 0 || w.nodes[20].denies(content(0)) {
		t.Errorf("two minutes after the healing %d records are not saved, or the key is denied", unsaved)
	}
}
