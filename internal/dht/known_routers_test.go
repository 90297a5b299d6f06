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

// addAtOtherPort adds a node that listens at 7500, and whose router gives what it sends another port and lets in only
// replies to that. With forwards, the router also passes on all that comes to 7500.
func (w *world) addAtOtherPort(forwards bool) *node {
	n := w.addAtHome(byPort)
	own := n.contact.Addr
	n.contact.Addr = netip.AddrPortFrom(own.Addr(), 33809)
	w.tap = func(from *node, d Datagram) bool {
		if forwards && d.To == own {
			n.later(oneWay, func() { n.Receive(n.clock(), from.contact.Addr, d.Data) })
		}
		return true
	}
	return n.start()
}

func TestAForwardedPortIsNoticedThoughTheNodeIsSeenAtAnother(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 7, nil)
	n := w.addAtOtherPort(true)
	w.run(10 * time.Minute)
	knownbug.Shows(t, "other-port", n.Role() == Client, "a node whose port is forwarded stays a client")
}

func TestAPortThatANeighbourHasTakenIsNoRouterThatChangesPorts(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 7, nil)
	n := w.addAtOtherPort(false)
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
