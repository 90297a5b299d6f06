//go:build !race

package dht

import (
	"net/netip"
	"testing"
	"time"
)

// A program is neither published nor introduced to a seeder until its node's address is confirmed, and the gateways
// wait 5 s for that.
func TestANewcomersAddressIsSoonConfirmedAlthoughHalfOfTheMembersHaveLeft(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 24)
	for _, n := range w.nodes[12:] {
		n.kill()
	}
	w.run(time.Minute)
	for i := range 20 {
		n, age := w.add(), time.Duration(3+i)*time.Second
		n.sentTo = map[netip.AddrPort]bool{}
		n.lets = func(from netip.AddrPort) bool { return n.sentTo[from] }
		n.start()
		w.run(age)
		n.RecheckAddresses(n.clock())
		n.drain()
		w.run(4 * time.Second)
		if public := n.PublicAddresses(); len(public) == 0 || !public[0].Confirmed {
			t.Errorf("4 s after a newcomer has asked at the age of %v, its addresses are %v", age, public)
		}
		n.kill()
	}
}
