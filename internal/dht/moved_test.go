//go:build !race

package dht

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/storage"
)

// The members are young, and so still go after anyone whom their roll calls have missed.
func TestMembersWhoMoveLeaveTheRestSure(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 36)
	for i := range 100 {
		w.nodes[i%36].save(provide(i))
	}
	stayers, movers := w.nodes[:27], w.nodes[27:]
	for i, n := range movers {
		n.kill()
		n.contact.Addr = netip.AddrPortFrom(n.contact.Addr.Addr().Next(), 7500)
		w.after(time.Duration(i)*time.Second, func() { n.start() })
	}
	for began := w.now; w.now.Sub(began) < 30*time.Second; w.run(50 * time.Millisecond) {
		for _, n := range stayers {
			if n.duty(n.contact.Position) != storage.Replica {
				t.Fatalf("after %v a member that has missed nothing does not vouch for its keys", w.now.Sub(began))
			}
		}
	}
	for _, n := range movers {
		if c, _ := stayers[1].listed(n); c != n.contact {
			t.Errorf("a member at %v is listed at %v", n.contact.Addr, c.Addr)
		}
	}
}
