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

func TestAMoveToAnotherPortIsNotTakenForARouterThatChangesPorts(t *testing.T) {
	ip := netip.MustParseAddr("198.51.100.1")
	var a Address
	a.Assume(netip.AddrPortFrom(ip, 7500))
	for range 2 * lead {
		a.Vote(netip.AddrPortFrom(ip, 7553))
		if got := a.Get(); !a.Unsure() && got.Port() == 0 {
			t.Fatalf("on the way it is sure of %v", got)
		}
	}
	if a.Unsure() || a.Get().Port() != 7553 {
		t.Fatalf("after the move it has %v, and unsure is %t", a.Get(), a.Unsure())
	}
	sure := false
	for i := range uint16(2 * lead) {
		a.Vote(netip.AddrPortFrom(ip, 8000+i))
		sure = sure || (!a.Unsure() && a.Get().Port() == 0)
	}
	if !sure {
		t.Error("it never notices a port that differs for everybody")
	}
}
