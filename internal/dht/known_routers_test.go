//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAPortThatANeighbourHasTakenIsNoRouterThatChangesPorts(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 7, nil)
	n, _ := w.addAtOtherPort(byPort)
	w.run(time.Minute)
	changes := n.nat.Ways()[wire.IPv4] == wire.ChangesPorts
	knownbug.Shows(t, "neighbours-port", changes, "one steady port is taken for a router that changes all")
}
