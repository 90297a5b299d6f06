//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"
)

// These tests are about readers that have no list to call the roll from.

// savedFarBeyond returns a network whose first members have been cut off for a minute, and have saved content(0). They
// stand far from it, so a reader's own requests show nothing. Nodes that are added later are on the other side, whose
// honest members it also returns.
func savedFarBeyond(t *testing.T) (w *world, near []*node) {
	const members, cutOff, liars = 50, 21, 10
	w = newPublicWorld(t, members, nil)
	w.nodes = w.farthest(content(0))
	w.part(members, cutOff, liars)
	beyond, near, both := w.nodes[:cutOff], w.nodes[cutOff:members-liars], w.nodes[members-liars:]
	lie := w.tap
	w.tap = func(from *node, d Datagram) bool {
		ends := []*node{from, w.at(d.To)}
		among := func(group []*node) bool { return slices.Contains(group, ends[0]) || slices.Contains(group, ends[1]) }
		if among(w.nodes[members:]) && !among(both) {
			return !among(beyond)
		}
		return lie(from, d)
	}
	w.nodes[0].save(provide(0))
	w.run(time.Minute)
	if near[0].denies(content(0)) {
		t.Fatal("a member denies the saved key")
	}
	return w, near
}

func TestANewcomerWithoutItsListDeniesNothingThatIsSavedBeyondAPartition(t *testing.T) {
	t.Parallel()
	w, near := savedFarBeyond(t)
	members, n := len(w.nodes), w.add()
	n.contact.Addr = publicV4(members)
	n.adjust = func(cfg *Config) { cfg.Members, cfg.Inviter = members, near[0].contact.Key }
	n.startWith(near[0].contact, near[1].contact)
	for began := w.now; w.now.Sub(began) < 20*time.Second; w.run(100 * time.Millisecond) {
		if n.denies(content(0)) {
			t.Fatalf("a saved key is not found after %v", w.now.Sub(began))
		}
	}
}

func TestALightClientDeniesNothingThatIsSavedBeyondAPartition(t *testing.T) {
	t.Parallel()
	w, near := savedFarBeyond(t)
	members := len(w.nodes)
	start := w.lightClient(members, near[:7], near[0])
	w.nodes[members].contact.Addr = publicV4(members)
	if start().denies(content(0)) {
		t.Error("a saved key is not found")
	}
}
