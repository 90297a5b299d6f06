//go:build !race

package dht

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/knownbug"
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

// pagesAsItParts returns how many of the 56 readers on the smaller side give a page that lacks a saved owner and has no
// cursor, some time after a large network has been parted. So many of the key's 24 closest members are beyond it.
func pagesAsItParts(t *testing.T, beyond int, after time.Duration) (lacking int) {
	const members, cutOff, liars = 150, 64, 30
	w := newPublicWorld(t, members, nil)
	closest := w.closest(content(0))
	others := closest[membership.HomeSize:]
	rand.New(w.rand).Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	far := slices.Concat(closest[:beyond], others[:cutOff-beyond])
	w.nodes = slices.Concat(far, closest[beyond:membership.HomeSize], others[cutOff-beyond:])
	w.nodes[cutOff].save(provide(0))
	w.part(members, cutOff, liars)
	saved := w.nodes[0].save(provide(0))
	w.run(after)
	var calls []Call
	readers := w.nodes[cutOff : members-liars]
	for _, n := range readers {
		calls = append(calls, n.Find(n.clock(), Search{Keys: []record.Key{content(0)}, Limit: 20}))
		n.drain()
	}
	for i, n := range readers {
		if r := n.await(calls[i]); r.Err == nil && r.Cursor == "" && !slices.Contains(r.Records, saved) {
			lacking++
		}
	}
	return lacking
}

func TestAPageIsNotCalledWholeAsALargeNetworkPartsAcrossItsHolders(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, time.Minute} {
		if lacking := pagesAsItParts(t, 10, after); lacking > 0 {
			t.Errorf("after %v, %d pages have no cursor, and lack the owner beyond the partition", after, lacking)
		}
	}
}

// Neither the key's holders nor the polls show the partition yet.
func TestAPageIsNotCalledWholeAsALargeNetworkPartsBesideItsHolders(t *testing.T) {
	t.Parallel()
	lacking := pagesAsItParts(t, 0, 0)
	knownbug.Shows(t, "first-seconds", lacking > 0, "a page has no cursor, and lacks the owner beyond the partition")
}
