package nat

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/testseed"
	"github.com/lanternway/lanternway/internal/wire"
)

// behindPool returns a client that was at one address, and is now seen at any of four, which lie so many IPs apart.
// A fifth of the members say that it is elsewhere.
func behindPool(apart int) (s *scene, pool netip.Prefix) {
	s = newScene(100)
	s.us.Admits = s.byPort
	s.Advance(time.Minute)
	s.us.Replied = func(from wire.Contact, reply *wire.Packet) {
		reply.To = netip.AddrPortFrom(numbered(1<<16+1+apart*s.Rand.IntN(4)).Addr(), 7500)
		if from.Position%5 == 0 {
			reply.To = lie
		}
		s.Replied(from, reply)
	}
	return s, netip.MustParsePrefix("11.1.0.0/24")
}

func TestAPeerBehindAPoolTakesOneOfItsAddressesAndKeepsThat(t *testing.T) {
	s, pool := behindPool(1)
	s.Advance(2 * time.Minute)
	if got := s.Addresses(); len(got) != 1 || !pool.Contains(got[0].Addr()) || s.Ways()[wire.IPv4] != wire.ChangesPorts {
		t.Fatalf("its addresses are %v", got)
	}
	s.Changed = func() { t.Errorf("its addresses have become %v", s.Addresses()) }
	s.Recheck()
	if s.Advance(30 * time.Minute); !s.Confirmed(s.Addresses()[0]) {
		t.Error("its address is never confirmed, so no program is published")
	}
}

func TestAVoteThatIsSplitAmongSubnetsKeepsNoDeadAddress(t *testing.T) {
	s, _ := behindPool(256)
	if s.Advance(2 * time.Minute); len(s.Addresses()) > 0 {
		t.Errorf("its addresses are %v", s.Addresses())
	}
}

func TestAThirdOfTheVotersCannotFakeAPool(t *testing.T) {
	dice := rand.New(rand.NewPCG(testseed.Mix(1), 2))
	for range 1000 {
		var a Address
		for i := range 500 {
			seen := home
			if dice.IntN(3) == 0 {
				seen = numbered(i)
			}
			if a.Vote(seen); a.Scattered() {
				t.Fatalf("the vote is scattered after %d reports", i)
			}
		}
	}
}
