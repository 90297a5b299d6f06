package nat

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"
)

var (
	home  = netip.MustParseAddrPort("192.0.2.1:7500")
	moved = netip.MustParseAddrPort("198.51.100.1:7600")
	lie   = netip.MustParseAddrPort("203.0.113.1:666")
)

func TestAThirdOfTheVotersCannotPlantAnAddress(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	var a Address
	a.Assume(home)
	for range 1_000_000 {
		if dice.IntN(3) == 0 {
			a.Vote(lie)
		} else {
			a.Vote(home)
		}
		if got := a.Get(); got.Addr() == lie.Addr() || got.Port() == lie.Port() {
			t.Fatalf("believed %v", got)
		}
	}
}

func TestAMoveIsNoticedAmongLiars(t *testing.T) {
	var a Address
	a.Assume(home)
	for i := 0; a.Get() != moved; i++ {
		if i%5 == 0 {
			a.Vote(home)
		} else {
			a.Vote(moved)
		}
		if i > 4*lead || i > 8 && !a.Unsure() && a.Get() != moved {
			t.Fatalf("after %d votes the address is %v, and unsure is %v", i, a.Get(), a.Unsure())
		}
	}
}

func TestANewPortForEverybodyLeavesTheIPKnown(t *testing.T) {
	var a Address
	for port := range uint16(100) {
		a.Vote(netip.AddrPortFrom(home.Addr(), 1024+port))
	}
	if got := a.Get(); got != netip.AddrPortFrom(home.Addr(), 0) || a.Unsure() {
		t.Errorf("the address is %v, and unsure is %v", got, a.Unsure())
	}
}

func numbered(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, byte(i >> 16), byte(i >> 8), byte(i)}), 0)
}

func TestAnAcquaintanceIsNoStrangerWhileANATRemembersIt(t *testing.T) {
	var a Acquaintances
	now, remembered := time.Unix(1<<30, 0), int(Memory/time.Second)
	for i := range 4 * remembered {
		a.Add(now.Add(time.Duration(i)*time.Second), numbered(i))
		for j := max(i-remembered, 0); j <= i; j++ {
			if !a.Has(numbered(j)) {
				t.Fatalf("forgotten after %d s", i-j)
			}
		}
	}
	familiar := 0
	for i := range remembered {
		if a.Has(numbered(i)) {
			familiar++
		}
	}
	if familiar > remembered/20 {
		t.Errorf("%d of %d addresses of long ago still seem familiar", familiar, remembered)
	}
}
