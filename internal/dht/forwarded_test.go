//go:build !race

package dht

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/nat"
)

func TestAForwardedPortIsNoticedThoughAClientFailedToKnockWhileItWasShut(t *testing.T) {
	t.Parallel()
	for _, open := range []bool{false, true} {
		w := newPublicWorld(t, 7, nil)
		n, openAtFirst := w.addAtHome(byPort), open
		router := n.lets
		n.lets = func(from netip.AddrPort) bool { return open || router(from) }
		n.start()
		if openAtFirst {
			w.run(12 * time.Minute)
		}
		open = false
		client := w.addAtHome(byPort).start()
		w.run(20 * time.Minute)
		if n.Role() != Client {
			t.Fatalf("with its port shut it is %v", n.Role())
		}
		client.kill()
		w.run(30 * time.Second)
		open = true
		if w.run(2 * time.Minute); n.Role() != Serving {
			t.Errorf("open at first: %t. Two minutes after its port was forwarded, it is %v", openAtFirst, n.Role())
		}
	}
}

func TestAMemberWithAnOpenPortServesOnThoughItMissedAJoin(t *testing.T) {
	t.Parallel()
	for size := 4; size < 10; size++ {
		w := newPublicWorld(t, size, nil)
		n := w.addAtHome(forwarded).start()
		w.run(time.Minute)
		n.contact.Addr = publicV4(100)
		w.run(3 * time.Minute)
		router := n.lets
		n.lets = func(netip.AddrPort) bool { return false }
		w.addAtHome(forwarded).start()
		w.run(20 * time.Second)
		n.lets = router
		for second := range 120 {
			if w.run(time.Second); n.Role() == Client {
				t.Fatalf("among %d members, it stepped down %d s after its line was back", size, second)
			}
		}
	}
}

// The router goes on letting a host in for as long as that keeps sending, as RFC 4787 allows.
func TestAClientThatWasKeptOutProvesNothingByKeepingTheRouterOpen(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 7, nil)
	n := w.addAtHome(byHost)
	router, heard := n.lets, map[netip.Addr]time.Time{}
	n.lets = func(from netip.AddrPort) bool {
		lets := router(from) || w.now.Sub(heard[from.Addr()]) < nat.Memory
		if lets {
			heard[from.Addr()] = w.now
		}
		return lets
	}
	n.start()
	w.run(12 * time.Minute)
	w.addAtHome(byPort).start()
	w.run(3 * time.Minute)
	for minute := range 30 {
		if w.run(time.Minute); n.Role() != Client {
			t.Fatalf("%d minutes later it is %v", minute, n.Role())
		}
	}
}
