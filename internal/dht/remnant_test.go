//go:build !race

package dht

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/knownbug"
)

func TestPublishesAreSavedWhileHalfOfAnHonestNetworkIsOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 80)
	w.run(time.Minute)
	kill(w.nodes[40:])
	w.run(2 * time.Minute)
	findable := 0
	for i := range 160 {
		n := w.nodes[i%40]
		switch err := n.await(n.Publish(n.clock(), provide(i))).Err; {
		case errors.Is(err, ErrFewHolders):
			findable++
		case err != nil:
			t.Fatal(err)
		}
	}
	t.Logf("%d of 160 are only findable", findable)
	knownbug.Shows(t, "half-off-saves-little", findable > 0, "some publishes are findable and not saved")
}

func TestALinkFromBeforeACollapseWorksWithoutItsMaker(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60)
	w.run(time.Minute)
	left, size := w.nodes[:9:9], w.nodes[59].LinkSize()
	left[1].save(renewed(0))
	kill(w.nodes[len(left):])
	w.run(2 * time.Hour)
	n := w.invite(size, left[1:])()
	w.run(10 * time.Minute)
	knownbug.Shows(t, "link-from-before-a-collapse", errors.Is(n.find(content(0)).Err, publish.ErrUnintroduced),
		"its lookups time out")
}
