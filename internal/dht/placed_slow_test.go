//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// The placed IDs outnumber the members, but held nothing when the record was saved.
func TestPlacedIDsDoNotDenyAKeyWhileTheMembersOfASmallNetworkAreSlow(t *testing.T) {
	t.Parallel()
	const members, placed = 14, 24
	w := newWorld(t, members)
	honest, reader := slices.Clone(w.nodes), w.addBehindNAT()
	key := honest[1].save(provide(0)).Key()
	var liars []*node
	for len(liars) < placed {
		if n := w.add(); w.pointOf(key).To(n.contact.Position)>>56 != 0 {
			w.nodes = w.nodes[:len(w.nodes)-1]
		} else {
			liars = append(liars, n.start())
			w.run(50 * time.Millisecond)
		}
	}
	w.run(3 * time.Minute)
	w.rewrite(liars, withhold)
	if r := reader.find(key); len(r.Records) == 0 {
		t.Fatalf("while the members are prompt, the lookup gives %v", r.Err)
	}
	for _, n := range honest {
		n.delay = 2 * time.Second
	}
	for range 5 {
		if errors.Is(reader.find(key).Err, ErrNotFound) {
			t.Fatal("a saved key is not found while its holders answer 4 s late")
		}
	}
}
