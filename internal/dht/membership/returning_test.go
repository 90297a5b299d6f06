package membership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// returning has a peer list some nodes. The function that it returns has it join again, and be told a size by seeds.
func returning(net *rpctest.Network, self keyspace.Point, nodes []*rpctest.Node) (*peer, func(seeds []*rpctest.Node, size int)) {
	serveFrom(membershiptest.NewGrid(nodes), nodes)
	seeds, size := nodes[:8], len(nodes)
	p := joinBy(net.Add(self), seeds, func(_ []wire.Contact, done func([]wire.Contact, float64)) {
		done(rpctest.Contacts(seeds), float64(size))
	})
	net.Until(time.Minute, func() bool { return p.Zone.Passes() == membership.FullPasses })
	return p, func(newSeeds []*rpctest.Node, newSize int) {
		seeds, size = newSeeds, newSize
		p.joiner.Join()
	}
}

func TestLiarsCannotTellAReturningPeerThatItsNeighboursAreBeyondItsZone(t *testing.T) {
	for _, lie := range []int{20_000, 1 << 20, 1 << 30} {
		net := rpctest.New(1)
		nodes := net.Scatter(40, rpctest.Anywhere)
		p, rejoin := returning(net, 1, nodes)
		rejoin(nodes[:8], lie)
		took := net.Until(time.Minute, func() bool { return p.Knows(p.Position) })
		if p.lacks(nodes) > 0 || p.Size() > 50 || took > 10*time.Second {
			t.Errorf("told of %d members, it lacks %d of 40 and counts %.0f after %v", lie, p.lacks(nodes), p.Size(), took)
		}
	}
}

func TestAPeerThatReturnsToAGrownNetworkListsItsNewZone(t *testing.T) {
	for name, stayed := range map[string]int{"all have stayed": 40, "all have left": 0} {
		t.Run(name, func(t *testing.T) {
			net := rpctest.New(1)
			self, before := keyspace.Point(net.Rand.Uint64()), net.Scatter(40, rpctest.Anywhere)
			p, rejoin := returning(net, self, before)
			for _, node := range before[stayed:] {
				node.Serve = func(*rpc.Inquiry) {}
			}
			nodes := append(net.Scatter(24_000, rpctest.Anywhere), before[:stayed]...)
			serveFrom(membershiptest.NewGrid(nodes), nodes)
			rejoin(rpctest.Closest(self, nodes)[:16], len(nodes))
			took := net.Until(5*time.Minute, func() bool { return p.Knows(self) })
			shape := membership.ShapeFor(24_000)
			zone := slices.DeleteFunc(nodes, func(node *rpctest.Node) bool { return self.Depth(node.Position) < shape.ZoneBits })
			t.Log(took)
			if p.Shape().ZoneBits != shape.ZoneBits || p.lacks(zone) > 0 || took > time.Minute {
				t.Errorf("after %v its shape is %+v, and it lacks %d of %d", took, p.Shape(), p.lacks(zone), len(zone))
			}
		})
	}
}
