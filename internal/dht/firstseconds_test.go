//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// These tests are about the first seconds of a partition, whose larger side saves.
// Those who are cut off stand far from the key, and the reader's own requests show nothing.

// The readers have counted everyone just before, and the key has an owner whom they know, so their pages are not empty.
func TestACountFromBeforeAPartitionMakesNoPageWhole(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 50, 21, 10
	w := newPublicWorld(t, members, nil)
	w.nodes = w.farthest(content(0))
	w.nodes[cutOff].save(provide(0))
	readers := w.nodes[cutOff : members-liars]
	search := func(n *node) Call { return n.Find(n.clock(), Search{Keys: []record.Key{content(0)}, Limit: 20}) }
	for _, n := range readers {
		search(n)
	}
	w.run(100 * time.Millisecond)
	w.part(members, cutOff, liars)
	saved := w.nodes[0].save(provide(0))
	if slices.ContainsFunc(readers, func(n *node) bool {
		r := n.await(search(n))
		return r.Err == nil && r.Cursor == "" && !slices.Contains(r.Records, saved)
	}) {
		t.Error("a page has no cursor, and lacks the owner beyond the partition")
	}
}

func TestAPageIsNotCalledWholeAsAPartitionOfOver64MembersBegins(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 70, 33, 10
	w := newPublicWorld(t, members, nil)
	w.nodes = w.farthest(content(0))
	w.nodes[cutOff].save(provide(0))
	w.part(members, cutOff, liars)
	saved := w.nodes[0].save(provide(0))
	if slices.ContainsFunc(w.nodes[cutOff:members-liars], func(n *node) bool {
		r := n.await(n.Find(n.clock(), Search{Keys: []record.Key{content(0)}, Limit: 20}))
		return r.Err == nil && r.Cursor == "" && !slices.Contains(r.Records, saved)
	}) {
		t.Error("a page has no cursor, and lacks the owner beyond the partition")
	}
}

func TestAPartitionThatBeginsDuringAnOutageCausesNoDenial(t *testing.T) {
	t.Parallel()
	if deniesAfterOutageAndPartition(t, 50, 21, 8, 10) {
		t.Error("a saved key is not found")
	}
}

func TestAPartitionOfOver64MembersThatBeginsDuringAnOutageCausesNoDenial(t *testing.T) {
	t.Parallel()
	if deniesAfterOutageAndPartition(t, 68, 31, 11, 10) {
		t.Error("a saved key is not found")
	}
}

// deniesAfterOutageAndPartition is about a reader that has counted the outage.
func deniesAfterOutageAndPartition(t *testing.T, members, cutOff, dead, liars int) bool {
	w := newPublicWorld(t, members, nil)
	w.nodes = w.farthest(content(0))
	kill(w.nodes[cutOff:][:dead])
	counted, fresh := w.nodes[cutOff+dead], w.nodes[cutOff+dead+1]
	counted.expect(content(1))
	w.run(2 * time.Second)
	w.part(members, cutOff, liars)
	w.nodes[0].save(provide(0))
	denies := counted.denies(content(0))
	if fresh.denies(content(0)) {
		t.Error("a reader that has not counted before denies the key too")
	}
	return denies
}
