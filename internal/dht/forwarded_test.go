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

// servesOn fails unless n serves throughout the next 40 minutes.
func (n *node) servesOn(beside string) {
	n.w.Helper()
	for range 40 * 6 {
		if n.w.run(10 * time.Second); n.Role() != Serving {
			n.w.Fatalf("beside %s it is %v", beside, n.Role())
		}
	}
}

func TestOneBlockedStrangerDoesNotShutAMemberThatNoStrangerHasTried(t *testing.T) {
	t.Parallel()
	for name, router := range map[string]gateway{"a blocked client": byPort, "a blocked member": forwarded} {
		w := newPublicWorld(t, 7, nil)
		n := w.addAtHome(forwarded).start()
		w.run(12 * time.Minute)
		stranger := w.addAtHome(router)
		w.cut(func(a, b *node) bool { return a == stranger && b == n })
		stranger.start()
		n.servesOn(name)
	}
}

func TestTwoClientsWhoWillNotKnockDoNotShutAProvenMember(t *testing.T) {
	t.Parallel()
	w, n, _ := provenHome(t)
	n.kill()
	n.start()
	w.run(time.Minute)
	one, two := w.addAtHome(byPort), w.addAtHome(byPort)
	w.cut(func(a, b *node) bool { return (a == one || a == two) && b == n })
	one.start()
	two.start()
	n.servesOn("two silent clients")
}

func TestABlockedClientDoesNotExcuseARouterThatKeepsAnotherOut(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 7, nil)
	n := w.addAtHome(byHost).start()
	w.run(12 * time.Minute)
	blocked := w.addAtHome(byPort)
	w.cut(func(a, b *node) bool { return a == blocked && b == n })
	blocked.start()
	w.run(3 * time.Minute)
	w.addAtHome(byPort).start()
	if w.run(5 * time.Minute); n.Role() != Client {
		t.Errorf("it is %v", n.Role())
	}
}

func TestAPortThatIsForwardedAfterAClientWasKeptOutIsNoticed(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 7, nil)
	n := w.addAtHome(byHost).start()
	w.run(12 * time.Minute)
	w.addAtHome(byPort).start()
	if w.run(3 * time.Minute); n.Role() != Client {
		t.Fatalf("with its port shut it is %v", n.Role())
	}
	n.lets = nil
	if w.run(2 * nat.Memory); n.Role() != Serving {
		t.Errorf("it is %v", n.Role())
	}
}
