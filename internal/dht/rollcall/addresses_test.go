package rollcall

import (
	"testing"

	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/wire"
)

// Eight liars share an address, which makes a roll of 33, and they answer on both sides of 32 honest members.
func TestLiarsWhoShareAnAddressAreHeardOnce(t *testing.T) {
	for honest, want := range map[int]bool{16: false, 18: false, 19: true} {
		net := rpctest.New(1)
		us, members := net.Add(1), net.Scatter(40, rpctest.Anywhere)
		for _, liar := range members[:8] {
			liar.Move(members[0].Addr)
		}
		lists, _ := membershiptest.NewGrid(members).Settle(us)
		r := New(us.Env, us.Endpoint, lists)
		r.kept, r.standing = 33, standing{enrolled: 33, cleared: 33}
		call := Call{Job: new(rpc.Job), Bar: ToSave, Since: net.Now()}
		r.Call(call, func(bool) {})
		d, left := r.latest, honest
		for _, p := range d.called {
			if p.Addr != members[0].Addr {
				if left--; left < 0 {
					continue
				}
			}
			d.hear(p, &wire.Pong{})
		}
		if d.passes(call, deviations) != want {
			t.Errorf("with %d honest members, saving is not %v", honest, want)
		}
	}
}

func TestMembersWhomALiarRelaysFromOneAddressStayOnTheRoll(t *testing.T) {
	s := newScene(40)
	for _, node := range s.members[:10] {
		s.Roll.members.Sight(node.Position, s.members[39].Addr)
	}
	if s.Tick(); s.size() != 40 {
		t.Errorf("the roll is %v", s.size())
	}
}
