//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
)

// Peers of two protocols do not hear each other, so a slow upgrade is a partition in which one side keeps no roll.
func TestTheLastToUpgradeDenyNothingThatTheFirstHaveSaved(t *testing.T) {
	t.Parallel()
	for _, later := range []time.Duration{45 * time.Minute, 4 * time.Hour} {
		w := newWorld(t, 20)
		first, last := w.nodes[:13], w.nodes[13:]
		w.cut(func(a, b *node) bool { return slices.Contains(first, a) != slices.Contains(first, b) })
		first[1].save(lasting(0, 1))
		kill(first)
		w.run(later)
		for _, n := range last {
			n.stop()
			delete(n.saved, Entry{Shelf: disk.Peers, Key: "roll"})
			n.start()
			w.run(10 * time.Second)
		}
		w.run(time.Minute)
		for _, n := range last {
			if r := n.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
				t.Fatalf("after %v, a lookup gave %d records and error %v", later, len(r.Records), r.Err)
			}
		}
	}
}
