//go:build !race

package dht

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests hold a home's records to following its address, and its node to serving only while strangers reach it.

var (
	anyIPv4 = append(ip4(netip.IPv4Unspecified()), 0x06, 0x1f, 0x90)
	anyIPv6 = slices.Concat([]byte{0x29}, make([]byte, 16), []byte{0x06, 0x1f, 0x90})
)

func offerOf(i int, addresses ...[]byte) Intent {
	in := renewed(i)
	in.Addresses = addresses
	return in
}

func withBoth(i int, n *node) { n.also = publicV6(i) }

// addDualHome adds a client behind a NAT, whose router also filters IPv6.
func (w *world) addDualHome() *node {
	n := w.addAtHome(byPort)
	n.also, n.adjust = publicV6(len(w.nodes)), func(cfg *Config) { cfg.Local[0] = lanAddress }
	return n
}

func (n *node) setLocal(local ...netip.AddrPort) {
	n.SetLocal(n.clock(), local)
	n.drain()
}

func TestRecordsStandWhileTheMachineLacksItsIPv4Lease(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 10, withBoth)
	n := w.addDualHome().start()
	w.run(time.Minute)
	one, both := n.save(offerOf(0, anyIPv4)), n.save(offerOf(1, anyIPv4, anyIPv6))
	n.save(offerOf(2, anyIPv4))
	w.tap = func(from *node, d Datagram) bool { return d.To.Addr().Is6() || (from != n && d.To != n.contact.Addr) }
	n.setLocal(n.also)
	w.run(time.Minute)
	w.nodes[1].expect(content(0), one)
	w.nodes[1].expect(content(1), both)

	// The user is still heard.
	n.save(Intent{Key: content(2), Withdraw: true})
	w.nodes[1].expect(content(2))
	n.await(n.Publish(n.clock(), offerOf(0, anyIPv4)))
	w.run(time.Minute)
	w.nodes[1].expect(content(0), one)
}

func TestRecordsStandThroughARestartWhileNoMemberHasIPv6(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 10, func(i int, n *node) {
		if i == 9 {
			withBoth(i, n)
		}
	})
	n := w.addDualHome().start()
	w.run(2 * time.Minute)
	one, both := n.save(offerOf(0, anyIPv6)), n.save(offerOf(1, anyIPv4, anyIPv6))
	w.nodes[9].stop()
	n.stop()
	n.start()
	w.run(2 * time.Minute)
	w.nodes[1].expect(content(0), one)
	w.nodes[1].expect(content(1), both)

	// An address that the machine loses is gone, and not merely unknown.
	n.also = netip.AddrPort{}
	n.setLocal(lanAddress)
	w.run(time.Minute)
	if r := w.nodes[1].find(content(1)); len(r.Records) != 1 || r.Records[0].IPs()[wire.IPv6].IsValid() {
		t.Errorf("the record has the lost address, or is missing: %v", r.Err)
	}
}

func TestAnIPv6AddressThatTheMachineHasLeftIsGivenUpThoughMostVotersAreOff(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(n *node, old netip.AddrPort){
		"removed":    func(n *node, _ netip.AddrPort) { n.setLocal(n.contact.Addr, n.also) },
		"deprecated": func(n *node, old netip.AddrPort) { n.setLocal(n.contact.Addr, n.also, old) },
		"with IPv4": func(n *node, _ netip.AddrPort) {
			n.contact.Addr = publicV4(99)
			n.setLocal(n.contact.Addr, n.also)
		},
		"stopped": func(n *node, _ netip.AddrPort) { n.kill(); n.start() },
	} {
		w := newPublicWorld(t, 20, func(i int, n *node) {
			if i >= 10 {
				withBoth(i, n)
			}
		})
		n := w.nodes[19]
		n.save(offerOf(0, anyIPv4, anyIPv6))
		kill(w.nodes[10:17])
		w.run(10 * time.Second)
		old := n.also
		n.also = publicV6(99)
		move(n, old)
		if w.run(time.Second); slices.Contains(n.nat.Addresses(), old) {
			t.Errorf("%s: it keeps the old address", name)
		}
		w.run(90 * time.Second)
		want := record.IPs{n.contact.Addr, n.also}
		if r := w.nodes[1].find(content(0)); len(r.Records) != 1 || r.Records[0].IPs() != want {
			t.Errorf("%s: it is at %v, and readers do not get %v: %v", name, n.nat.Addresses(), want, r.Err)
		}
	}
}

func TestAHousematesKnockOpensNobody(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name           string
		before, after  int
		subnet         byte
		othersHaveIPv6 bool
	}{
		{"on one link", 6, 0, 0, true}, {"on another link", 6, 0, 1, true}, {"before anybody else has joined", 0, 4, 0, false},
	} {
		place := func(i int, n *node) {
			if n.contact.Addr = publicV4(i); i == 0 || c.othersHaveIPv6 {
				withBoth(i, n)
			}
		}
		w := newPublicWorld(t, 1+c.before, place)
		desktop, laptop := w.nodes[0], w.addDualHome()
		inHome, router := desktop.also.Addr().As16(), laptop.lets
		inHome[7], inHome[15] = c.subnet, 2
		laptop.also = netip.AddrPortFrom(netip.AddrFrom16(inHome), 7501)
		laptop.lets = func(from netip.AddrPort) bool { return from.Addr() == desktop.also.Addr() || router(from) }
		laptop.start()
		for range c.after {
			w.run(time.Minute)
			n := w.add()
			place(50+len(w.nodes), n)
			n.start()
		}
		w.run(time.Duration(c.after) * time.Minute)
		for second := range 300 {
			if w.run(time.Second); laptop.open() {
				t.Errorf("%s: after %d s it is open at %v", c.name, second, laptop.nat.Open())
				break
			}
		}
	}
}

// provenHome returns a member whose port is forwarded, and which a stranger has reached. Once lose is called, its router
// lets in only the hosts that it has sent to.
func provenHome(t *testing.T) (w *world, n *node, lose func()) {
	w = newPublicWorld(t, 7, nil)
	n, lost := w.addAtHome(byHost), false
	router := n.lets
	n.lets = func(from netip.AddrPort) bool { return !lost || router(from) }
	n.start()
	w.run(6 * time.Minute)
	friend := w.addAtHome(byPort).start()
	w.run(time.Minute)
	friend.stop()
	w.run(time.Minute)
	return w, n, func() { lost = true }
}

func TestAProofOfBeingReachableAges(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]func(*node){
		"an hour":   func(n *node) { n.w.run(time.Hour) },
		"a restart": func(n *node) { n.kill(); n.start() },
	} {
		w, n, lose := provenHome(t)
		lose()
		age(n)
		w.addAtHome(byPort).start()
		w.addAtHome(byPort).start()
		if w.run(6 * time.Minute); n.Role() != Client {
			t.Errorf("after %s, and two strangers who were shut out, it is %v", name, n.Role())
		}
	}
}

func TestNeitherOneBlockedClientNorOneLiarOverturnsAnAgedProof(t *testing.T) {
	t.Parallel()
	for name, harass := range map[string]func(*world, *node){
		"a blocked client": func(w *world, n *node) {
			client := w.addAtHome(byPort).start()
			w.cut(func(a, b *node) bool { return a == client && b == n })
		},
		"a liar": func(w *world, _ *node) {
			invented := 100
			w.intercept(w.nodes[1:2], func(x *exchange) {
				if _, ok := x.request.(*wire.Probe); ok {
					invented++
					x.reply.Body = &wire.Probed{Knocker: publicV4(100 + invented%100)}
				}
			})
		},
	} {
		w, n, _ := provenHome(t)
		w.run(time.Hour)
		harass(w, n)
		for range 40 {
			if w.run(time.Minute); n.Role() != Serving {
				t.Fatalf("after %s it is %v", name, n.Role())
			}
		}
	}
}
