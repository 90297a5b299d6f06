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

func (w *world) addBehindNAT() *node {
	n := w.add()
	n.sentTo = map[netip.AddrPort]bool{}
	n.lets, n.adjust = func(from netip.AddrPort) bool { return n.sentTo[from] }, func(cfg *Config) { cfg.Local = nil }
	n.start()
	w.run(10 * time.Second)
	return n
}

func TestAPeerBehindANATIsAFullClientAndInNoList(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	client := w.addBehindNAT()
	w.nodes[1].expect(content(0), client.save(provide(0)))
	client.expect(content(1), w.nodes[1].save(provide(1)))
	if w.run(10 * time.Minute); client.Role() != Client {
		t.Errorf("it is %v", client.Role())
	}
	for _, n := range w.nodes {
		if _, known := n.listed(client); known {
			t.Fatal("it is listed")
		}
	}
	if r := w.nodes[1].find(record.AddressOf(client.contact.Key)); len(r.Records) != 1 {
		t.Errorf("its address is not to be found: %v", r.Err)
	}
}

func TestLiarsNeitherPlantAnAddressNorHideAMove(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	victim := w.nodes[1]
	victim.save(Intent{Key: content(0), Lifetime: time.Hour, Renew: true})
	old, moved := victim.contact.Addr, netip.MustParseAddrPort("10.9.9.9:7600")
	for _, c := range []struct{ truth, lie netip.AddrPort }{{old, netip.MustParseAddrPort("10.6.6.6:666")}, {moved, old}} {
		victim.contact.Addr = c.truth
		w.rewrite(w.nodes[22:], func(to *node, reply *wire.Packet) {
			if to == victim {
				reply.To = c.lie
			}
		})
		for range 18 {
			w.run(10 * time.Second)
			if got := victim.Status(w.now).Addresses; got[0] != old && got[0] != c.truth {
				t.Fatalf("it believes that it is at %v", got)
			}
		}
		for _, key := range []record.Key{content(0), record.AddressOf(victim.contact.Key)} {
			r := w.nodes[2].find(key)
			if want := ip4(c.truth.Addr()); len(r.Records) != 1 || !slices.Equal(r.Records[0].Addresses()[0][:len(want)], want) {
				t.Fatalf("a record does not say %v: %v", c.truth, r.Err)
			}
		}
	}
}

func TestARestartBehindANATDoesNotMakeStrangersOfAcquaintances(t *testing.T) {
	t.Parallel()
	for _, size := range []int{10, 60} {
		w := newWorld(t, size)
		client := w.addBehindNAT()
		w.run(30 * time.Second)
		client.kill()
		client.start()
		// The NAT still lets in whomever the earlier life sent to.
		for _, n := range w.nodes[:size] {
			n.request(client.contact, &wire.Ping{})
		}
		for range 60 {
			if w.run(time.Second); client.open() {
				t.Fatalf("among %d peers, it takes itself to be open", size)
			}
		}

		client.kill()
		client.lets, client.adjust = nil, nil
		client.start()
		if w.run(time.Minute); client.Role() != Serving {
			t.Errorf("among %d peers, it is %v once its port is forwarded", size, client.Role())
		}
	}
}

func TestAPeerThatOnlyRepliesCanReachNeverServes(t *testing.T) {
	t.Parallel()
	for name, w := range map[string]*world{"private": newWorld(t, 30), "public": newPublicWorld(t, 12, nil)} {
		for _, translated := range []bool{false, true} {
			n := w.firewalled()
			if !translated {
				n.adjust = nil
			}
			// The second life, on an empty disk, hears from all whom the first sent to.
			for life := range 2 {
				clear(n.saved)
				n.start()
				for range 60 {
					if w.run(time.Second); n.open() {
						t.Errorf("in a %s network it takes itself to be open: life %d, translated %t", name, life, translated)
						break
					}
				}
				n.kill()
			}
		}
	}
}
