//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
)

// In these stories a peer goes by a roll that is too low, and one side of a partition denies what the other saves.

func (n *node) saves(in Intent) bool { return n.await(n.Publish(n.clock(), in)).Err == nil }

func TestForgettingOneLeaverDoesNotLetNewcomersLiftASmallSide(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 11)
	founder, leaver := w.nodes[0], w.nodes[10]
	leaver.kill()
	w.run(45 * time.Minute)
	w.setApart(w.nodes[:5])
	for range 3 {
		w.add().start()
	}
	w.run(time.Minute)
	founder.forget(leaver)
	w.run(3 * time.Minute)
	if founder.saves(provide(0)) {
		t.Error("a record is saved, which the other half would deny")
	}
}

func TestALightClientWithAFoundersFirstLinkDeniesNothingOnASmallSide(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 14)
	w.run(5 * time.Minute)
	w.setApart(w.nodes[:5])
	w.nodes[13].save(lasting(0, 1))
	w.run(45 * time.Minute)
	w.expectUndenied(0, w.lightClient(1, w.nodes[:1], w.nodes[0])())
}

func TestAFounderThatHasForgottenSomeAndMissedAGrowthDoesNotLowerASmallSidesRoll(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16)
	founder := w.nodes[0]
	kill(w.nodes[8:])
	w.run(45 * time.Minute)
	founder.forget(w.nodes[8:]...)
	w.run(5 * time.Minute)
	founder.stop()
	for range 18 {
		w.add().startWith(w.nodes[1].contact)
	}
	w.run(10 * time.Minute)
	w.setApart(w.nodes[:17])
	w.nodes[30].save(lasting(0, 1))
	w.run(45 * time.Minute)
	founder.start()
	w.run(5 * time.Minute)
	knownbug.Shows(t, "stale-forget", founder.denies(content(0)), "nine of 26 deny what the rest have saved")
}

func TestTwoOfSixDoNotDenyWhatTheRestSaveWithNewcomers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6)
	w.setApart(w.nodes[:4])
	for range 4 {
		w.add().start()
	}
	w.run(3 * time.Minute)
	w.nodes[1].save(lasting(0, 1))
	knownbug.Shows(t, "young-club", w.nodes[5].denies(content(0)), "two of six deny what the rest have saved")
}

// Nobody on that side is short of its roll any more, and its five old members are over two fifths of it.
func TestNewcomersWhoFillASmallSidesListAgainDoNotLetItSave(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	w.setApart(w.nodes[:5])
	w.run(45 * time.Minute)
	for range 7 {
		w.add().start()
	}
	w.run(5 * time.Minute)
	if w.nodes[1].saves(lasting(0, 1)) {
		t.Errorf("five of 12 have saved a record. The other seven deny it: %v", w.nodes[11].denies(content(0)))
	}
}
