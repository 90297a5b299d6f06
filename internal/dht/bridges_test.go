//go:build !race

package dht

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// missedAcrossVersions has a client with only IPv4 and one with only IPv6 each save some keys, and returns how many
// of those the other misses a minute later. The first member has both versions, and the rest have one each.
func missedAcrossVersions(t *testing.T, members int) (missed int) {
	w := newPublicWorld(t, members, func(i int, n *node) {
		if i == 0 {
			n.also = publicV6(i)
		} else if i%2 == 0 {
			n.contact.Addr = publicV6(i)
		}
	})
	client := func(addr netip.AddrPort) *node {
		n := w.add()
		n.contact.Addr, n.sentTo = addr, map[netip.AddrPort]bool{}
		n.lets = func(from netip.AddrPort) bool { return n.sentTo[from] }
		return n.startWith(wire.Contact{ID: w.nodes[0].contact.ID, Addr: w.nodes[0].addressFor(addr)})
	}
	clients := []*node{client(publicV4(200)), client(publicV6(201))}
	w.run(2 * time.Minute)
	const keys = 12
	for i, owner := range clients {
		for key := i * keys; key < (i+1)*keys; key++ {
			owner.save(provide(key))
		}
		w.run(time.Minute)
		for key := i * keys; key < (i+1)*keys; key++ {
			if !slices.Contains(clients[1-i].find(content(key)).Records, owner.publisher.Latest(content(key))) {
				missed++
			}
		}
	}
	return missed
}

func TestWhatIsSavedInOneIPVersionIsFoundInTheOther(t *testing.T) {
	t.Parallel()
	if missed := missedAcrossVersions(t, 61); missed > 0 {
		t.Errorf("%d keys were not found", missed)
	}
}

func TestWhatIsSavedInOneIPVersionIsFoundThoughTheOnlyBridgeIsFarAway(t *testing.T) {
	t.Parallel()
	if missed := missedAcrossVersions(t, 181); missed > 0 {
		t.Errorf("%d keys were not found", missed)
	}
}
