//go:build !race

package dht

import (
	"errors"
	"net/netip"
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

func TestALightClientSettlesOnALANWhoseNetworkFileKeepsItsSubnetLimit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.rules.SubnetLimit = 4
	for i := range 12 {
		n := w.add()
		n.contact.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 1, byte(10 + i)}), 7500)
		n.start()
		w.run(time.Second)
	}
	w.run(3 * time.Minute)
	r := w.lightClient(0, w.nodes[:3], nil)().find(content(0))
	knownbug.Shows(t, "lan-light-client", errors.Is(r.Err, ErrTimedOut), "a key without records times out")
}
