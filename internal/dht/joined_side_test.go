//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// The readers list only seven of the eight signers. Seven of twelve are too few to admit the newcomer, or to save.
func TestARecordThatSevenHaveSignedWithANewcomerBeyondAPartitionIsNotDenied(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	near, far := w.nodes[:5:5], w.nodes[5:12:12]
	w.tap = func(from *node, d Datagram) bool {
		return slices.Contains(near, from) == slices.Contains(near, w.at(d.To))
	}
	w.add().startWith(far[0].contact)
	w.run(3 * time.Minute)
	far[1].leaveFindable(provide(0))
	if errors.Is(near[1].find(content(0)).Err, ErrNotFound) {
		t.Error("a findable key is not found")
	}
}
