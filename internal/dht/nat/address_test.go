package nat

import (
	"net/netip"
	"testing"
)

func TestSilenceDoesNotHoldAPeerWithoutAPort(t *testing.T) {
	seen := netip.MustParseAddrPort("198.51.100.1:7700")
	var a Address
	for range 2 * lead {
		a.Vote(seen)
		for range 4 {
			a.Abstain(netip.AddrPortFrom(seen.Addr(), 0))
		}
	}
	if a.Get() != seen {
		t.Errorf("all who answered saw %v, and it believes in %v", seen, a.Get())
	}
}
