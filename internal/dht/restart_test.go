package dht

import (
	"net/netip"
	"testing"
	"time"
)

func TestAFounderIsJoiningUntilSomeoneComes(t *testing.T) {
	w := newWorld(t, 1)
	if role := w.nodes[0].Role(); role != Joining {
		t.Fatalf("alone, it is %v", role)
	}
	w.add().start()
	w.nodes[0].awaitServing()
}

// Every address in every list is then wrong, and only the bootstrap peer's is known.
func TestANetworkRestartsWithEveryPeerAtANewAddress(t *testing.T) {
	for _, size := range []int{8, 50} {
		w := newWorld(t, size)
		for _, n := range w.nodes {
			n.Stop(n.clock())
			n.drain()
			n.sync()
			n.kill()
			n.contact.Addr = netip.AddrPortFrom(n.contact.Addr.Addr(), 7700)
		}
		for _, n := range w.nodes {
			n.start()
		}
		w.run(time.Minute)
		for _, n := range w.nodes {
			for _, other := range w.nodes {
				if c, _ := n.listed(other); n != other && c != other.contact {
					t.Fatalf("among %d, %v lists %v at %v", size, n.contact.Addr, other.contact.Addr, c.Addr)
				}
			}
		}
		w.nodes[1].expect(content(1), w.nodes[2].save(provide(1)))
	}
}
