//go:build !race

package dht

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// hall returns a world whose members all have addresses in one /24, and a client elsewhere.
func hall(t *testing.T, members int) (*world, *node) {
	w := newPublicWorld(t, members, func(i int, n *node) {
		n.w.rules.SubnetLimit = 4
		n.contact.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{81, 2, 3, byte(10 + i)}), 7500)
	})
	reader := w.firewalled().start()
	w.run(3 * time.Minute)
	return w, reader
}

func TestMembersWhoAreOffDoNotHideTheSurvivorOfTheirSubnet(t *testing.T) {
	t.Parallel()
	w, reader := hall(t, 12)
	var saved []record.Record
	for i := range 12 {
		saved = append(saved, w.nodes[11].save(provide(i)))
	}
	kill(w.nodes[1:12])
	w.judgeHoldersAlone()
	w.run(time.Minute)
	for i, r := range saved {
		reader.expect(content(i), r)
	}
}

func TestACommunityInOneSubnetCanSayThatAKeyHasNothing(t *testing.T) {
	t.Parallel()
	for _, members := range []int{12, 30} {
		_, reader := hall(t, members)
		for i := range 12 {
			reader.expect(content(i))
		}
	}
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
	saved := w.nodes[1].save(provide(1))
	w.lightClient(0, w.nodes[:3], nil)().expect(content(0))
	w.lightClient(12, w.nodes[:3], nil)().expect(content(1), saved)
}
