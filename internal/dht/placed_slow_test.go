//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// The placed IDs outnumber the members, but held nothing when the record was saved.
func TestPlacedIDsDoNotDenyAKeyWhileTheMembersOfASmallNetworkAreSlow(t *testing.T) {
	t.Parallel()
	w, reader, liars, old := placeAroundAnUpdate(t)
	w.rewrite(liars, withhold)
	if r := reader.find(old.Key()); len(r.Records) == 0 {
		t.Fatalf("while the members are prompt, the lookup gives %v", r.Err)
	}
	w.slowAllBut(reader, liars)
	for range 5 {
		if errors.Is(reader.find(old.Key()).Err, ErrNotFound) {
			t.Fatal("a saved key is not found while its holders answer 4 s late")
		}
	}
}

func TestPlacedIDsDoNotSettleAnOldVersionWhileTheMembersOfASmallNetworkAreSlow(t *testing.T) {
	t.Parallel()
	w, reader, liars, old := placeAroundAnUpdate(t)
	w.intercept(liars, replay(old))
	w.slowAllBut(reader, liars)
	for range 5 {
		if r := reader.find(old.Key()); r.Err == nil && slices.Contains(r.Records, old) {
			t.Fatal("the version before is settled while its holders answer 4 s late")
		}
	}
}

func (w *world) slowAllBut(reader *node, liars []*node) {
	for _, n := range w.nodes {
		if n != reader && !slices.Contains(liars, n) {
			n.delay = 2 * time.Second
		}
	}
}

// placeAroundAnUpdate returns a client, the placed IDs, and the version before the update.
func placeAroundAnUpdate(t *testing.T) (w *world, reader *node, liars []*node, old record.Record) {
	const members, placed = 14, 24
	w = newWorld(t, members)
	reader, old = w.addBehindNAT(), w.nodes[1].save(lasting(0, 1))
	key := w.nodes[1].save(lasting(0, 2)).Key()
	for len(liars) < placed {
		if n := w.add(); w.pointOf(key).To(n.contact.Position)>>56 != 0 {
			w.nodes = w.nodes[:len(w.nodes)-1]
		} else {
			liars = append(liars, n.start())
			w.run(50 * time.Millisecond)
		}
	}
	w.run(3 * time.Minute)
	return w, reader, liars, old
}
