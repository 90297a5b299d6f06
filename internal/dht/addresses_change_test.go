//go:build !race

package dht

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// These tests hold peers to the promise that they recover by themselves when an address changes or dies.

// keepsItsIPv6 reports whether one of five members with IPv6 still announces it after an hour in which either its own
// has been dead, or all the others'.
func keepsItsIPv6(t *testing.T, ownIsDead bool) bool {
	t.Parallel()
	w := newPublicWorld(t, 12, func(i int, n *node) {
		if i < 5 {
			n.also = publicV6(i)
		}
	})
	n := w.nodes[3]
	announced := func() bool {
		e, listed := w.nodes[1].roll.Get(n.contact.Position)
		return listed && e.Addrs()[wire.IPv6] == n.also && slices.Contains(n.nat.Addresses(), n.also)
	}
	if w.run(5 * time.Minute); !announced() {
		t.Fatal("it has not announced its IPv6 address")
	}
	w.tap = func(from *node, d Datagram) bool {
		return d.To.Addr().Is4() || ownIsDead && from != n && d.To != n.also
	}
	w.run(time.Hour)
	return announced()
}

func TestADeadAddressIsGivenUpThoughFewMembersHaveItsIPVersion(t *testing.T) {
	if keepsItsIPv6(t, true) {
		t.Error("an address that has been dead for an hour is still announced and published")
	}
}

func TestTheLastWorkingAddressInAnIPVersionIsKept(t *testing.T) {
	if !keepsItsIPv6(t, false) {
		t.Error("peers who have only IPv6 have no member left")
	}
}

// The only member of a small community has joined through one of its clients, whose NAT keeps out its new address.
func TestTheOnlyMemberThatMovesCallsNoClientAndIsFoundThroughItsName(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 1, nil)
	founder, client := w.nodes[0], w.firewalled().start()
	w.run(time.Minute)
	r := client.await(client.Publish(client.clock(), provide(0)))
	if w.run(time.Second); !founder.Holds(content(0)) {
		t.Fatalf("the member does not hold the record: %v", r.Err)
	}

	founder.stop()
	founder.contact.Addr, founder.sentTo = publicV4(99), map[netip.AddrPort]bool{}
	founder.start()
	if w.run(20 * time.Second); len(founder.sentTo) > 0 {
		t.Errorf("it has called %v, whom it cannot reach", founder.sentTo)
	}
	client.SetBootstrap([]wire.Contact{founder.contact})
	w.run(time.Minute)
	if r := client.find(content(0)); len(r.Records) != 1 {
		t.Errorf("a minute after the name has followed, the lookup gives %v", r.Err)
	}
}
