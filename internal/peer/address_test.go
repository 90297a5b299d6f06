package peer

import (
	"math/rand/v2"
	"net/netip"
	"testing"
)

func TestLiarsWhoAgreeDoNotMoveTheAddress(t *testing.T) {
	lie, dice := netip.MustParseAddrPort("192.0.2.66:7500"), rand.New(rand.NewPCG(1, 1))
	var a address
	for _, home := range []string{"192.0.2.1:7500", "192.0.2.2:7500"} {
		truth, changes := netip.MustParseAddrPort(home), 0
		for i := range 100_000 {
			at := truth
			if i >= firstLead && dice.IntN(5) == 0 {
				at = lie
			}
			if a.seen(at) {
				changes++
			}
		}
		if changes != 1 || a.public != truth {
			t.Errorf("at %v, the address changed %d times and is now %v", truth, changes, a.public)
		}
	}
}
