//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// The readers' polls are from before the partition, and each key already has an owner whom both sides know.
func TestAPageIsNotCalledWholeInTheFirstSecondsOfAPartition(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 50, 21, 10
	w := newPublicWorld(t, members, nil)
	readers, owner := w.nodes[cutOff:members-liars], w.nodes[1]
	for i := range readers {
		w.nodes[2].save(provide(i))
	}
	w.run(time.Minute)
	w.part(members, cutOff, liars)
	var calls []Call
	for i := range readers {
		calls = append(calls, owner.Publish(owner.clock(), provide(i)))
	}
	saved := 0
	for i, reader := range readers {
		published := owner.await(calls[i])
		if published.Err != nil {
			continue
		}
		saved++
		r := reader.await(reader.Find(reader.clock(), Search{Keys: []record.Key{content(i)}, Limit: 20}))
		if r.Err == nil && r.Cursor == "" && !slices.Contains(r.Records, published.Records[0]) {
			t.Errorf("the page of key %d has no cursor, and lacks the owner beyond the partition", i)
		}
	}
	if saved < len(readers)/2 {
		t.Errorf("only %d records are saved", saved)
	}
}

// Here those who are cut off stand far from the key, so the reader's own requests show nothing either.
func TestAKeyWhoseHoldersAreAllOnTheReadersSideIsNotDeniedAsAPartitionBegins(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 50, 21, 10
	w := newPublicWorld(t, members, nil)
	w.nodes = w.farthest(content(0))
	w.part(members, cutOff, liars)
	w.nodes[0].save(provide(0))
	for _, n := range w.nodes[cutOff : members-liars] {
		if n.denies(content(0)) {
			t.Fatal("a saved key is not found")
		}
	}
}

// The reader's requests go out while the network is split, and some of the pings of its census once that has healed.
func TestAPartitionThatHealsDuringALookupCausesNoDenial(t *testing.T) {
	t.Parallel()
	const members, cutOff, liars = 50, 21, 10
	w := newPublicWorld(t, members, nil)
	w.part(members, cutOff, liars)
	w.nodes[1].save(provide(0))
	var calls []Call
	readers := w.nodes[cutOff : members-liars]
	for _, n := range readers {
		calls = append(calls, n.Lookup(n.clock(), Query{Key: content(0)}))
		w.run(70 * time.Millisecond)
	}
	w.tap = nil
	for i, n := range readers {
		if errors.Is(n.await(calls[i]).Err, ErrNotFound) {
			t.Errorf("reader %d does not find the saved key", i)
		}
	}
}
