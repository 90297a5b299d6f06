//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/publish"
)

func TestTheSmallSideOfAPartitionSavesOnlyWhatItsOwnerHoldsToo(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 40, nil)
	client := w.addAtHome(byPort).start()
	w.run(time.Minute)
	large := slices.Clone(w.nodes[8:40])
	w.cut(func(a, b *node) bool { return slices.Contains(large, a) != slices.Contains(large, b) })
	w.run(time.Minute)
	w.nodes[1].save(provide(0))
	if r := client.await(client.Publish(client.clock(), provide(1))); !errors.Is(r.Err, publish.ErrFewHolders) {
		t.Errorf("a client's publish gave %v", r.Err)
	}
}
