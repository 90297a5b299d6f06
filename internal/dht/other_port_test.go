//go:build !race

package dht

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// addAtOtherPort adds a node that listens at 7500, and whose router gives what it sends another port, which g guards.
// While forwards is true, the router also passes on all that comes to 7500.
func (w *world) addAtOtherPort(g gateway) (n *node, forwards *bool) {
	n, forwards = w.addAtHome(g), new(bool)
	n.contact.Addr = netip.AddrPortFrom(n.contact.Addr.Addr(), 33809)
	w.tap = func(from *node, d Datagram) bool {
		if *forwards && d.To == netip.AddrPortFrom(n.contact.Addr.Addr(), 7500) {
			source := from.contact.Addr
			if d.Aside {
				source = netip.AddrPortFrom(source.Addr(), uint16(32768+w.events.count%32768))
			}
			n.later(oneWay, func() { n.Receive(n.clock(), source, d.Data) })
		}
		return true
	}
	return n.start(), forwards
}

func (n *node) expectServingAt(port uint16) {
	n.w.Helper()
	want := netip.AddrPortFrom(n.contact.Addr.Addr(), port)
	e, listed := n.w.nodes[0].roll.Get(n.contact.Position)
	if !listed {
		n.w.Fatalf("it is %v at %v, and not listed", n.Role(), n.nat.Addresses())
	}
	if n.Role() != Serving || n.nat.Open()[wire.IPv4] != want || e.Addrs()[wire.IPv4] != want {
		n.w.Fatalf("it is %v at %v, and listed at %v, want %v", n.Role(), n.nat.Addresses(), e.Addrs(), want)
	}
}

func TestAForwardedPortIsNoticedThoughTheNodeIsSeenAtAnother(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 7, nil)
	n, forwards := w.addAtOtherPort(byPort)
	if w.run(10 * time.Minute); n.Role() != Client {
		t.Fatalf("with no port forwarded it is %v", n.Role())
	}
	*forwards = true
	w.run(2 * time.Minute)
	n.expectServingAt(7500)
	w.nodes[2].expect(content(0), w.nodes[1].save(provide(0)))

	n.kill()
	n.start()
	for range 600 {
		if w.run(time.Second); n.nat.Open()[wire.IPv4].Port() != 7500 {
			t.Fatalf("after a restart it is open at %v", n.nat.Open())
		}
	}
	n.contact.Addr = netip.AddrPortFrom(publicV4(100).Addr(), 40000)
	w.run(2 * time.Minute)
	n.expectServingAt(7500)

	*forwards = false
	if w.run(2 * time.Minute); n.Role() != Client || !slices.Contains(n.nat.Addresses(), n.contact.Addr) {
		t.Errorf("with the forwarding lost it is %v at %v", n.Role(), n.nat.Addresses())
	}
}

func TestAPortThatANeighbourHasTakenIsNoRouterThatChangesPorts(t *testing.T) {
	t.Parallel()
	for _, want := range []wire.Way{wire.KeepsPorts, wire.ChangesPorts} {
		w := newPublicWorld(t, 7, nil)
		n, _ := w.addAtOtherPort(byPort)
		// The world's own routers give every new socket another port.
		w.tap = func(from *node, d Datagram) bool {
			kept := want == wire.KeepsPorts && from == n && d.Port != 0
			if kept {
				w.deliver(netip.AddrPortFrom(n.contact.Addr.Addr(), d.Port), d.To, d.Data)
			}
			return !kept
		}
		if w.run(time.Minute); n.Whereabouts().Ways[wire.IPv4] != want {
			t.Errorf("its heartbeats say %v, want %v", n.Whereabouts().Ways, want)
		}
	}
}

func TestLiarsWhoKnockAtThePortThatIsSeenCannotMoveANodeToAnother(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 10, nil)
	n, _ := w.addAtOtherPort(forwarded)
	lies, liars := 0, w.nodes[8:10]
	w.tap = func(from *node, d Datagram) bool {
		if d.Aside && d.To.Addr() == n.contact.Addr.Addr() && d.To != n.contact.Addr && slices.Contains(liars, from) {
			lies++
			w.deliver(netip.AddrPortFrom(from.contact.Addr.Addr(), 50000), n.contact.Addr, d.Data)
		}
		return true
	}
	w.run(time.Minute)
	for range 3600 {
		w.run(time.Second)
		n.expectServingAt(33809)
	}
	if lies == 0 {
		t.Error("no liar was asked")
	}
}
