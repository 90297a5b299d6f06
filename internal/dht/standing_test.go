//go:build !race

package dht

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about what a restart may and may not change in how far a member has caught up.

func TestARestartDoesNotMakeAMemberWithAnEmptyDiskDenySavedKeys(t *testing.T) {
	t.Parallel()
	for emptied := 1; emptied <= 2; emptied++ {
		w := newWorld(t, 10)
		reader := w.addBehindNAT()
		members := w.nodes[:10]
		through := []wire.Contact{members[0].contact, members[1].contact, members[2].contact}
		saved := members[9].save(provide(0))
		for _, n := range members {
			n.kill()
		}
		for _, n := range members[1:][:emptied] {
			clear(n.saved)
			n.startWith(through...)
		}
		for life := range 3 {
			for began := w.now; w.now.Sub(began) < 90*time.Second; w.run(time.Second) {
				if errors.Is(reader.find(content(0)).Err, ErrNotFound) {
					t.Fatalf("%d emptied members deny a saved key %v after restart %d", emptied, w.now.Sub(began), life)
				}
			}
			for _, n := range members[1:][:emptied] {
				n.kill()
				n.startWith(through...)
			}
		}
		members[0].start()
		w.run(time.Minute)
		reader.expect(content(0), saved)
	}
}

func TestAListOfMembersThatCannotBeReadDoesNotStopAStart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	saved, n := w.nodes[1].save(provide(0)), w.nodes[2]
	for e := range maps.Clone(n.saved) {
		if e.Shelf == disk.Peers && e.Key != whoseKey {
			n.saved[e] = "?"
		}
	}
	n.restartOn(n.saved)
	n.awaitServing()
	n.expect(content(0), saved)
}
