//go:build !race

package dht

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

func TestMembersWhoShareARefusedClockDoNotSayThatTheyServe(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	slow := w.nodes[10:]
	kill(slow)
	for _, n := range slow {
		n.offset = -20 * time.Minute
		n.start()
	}
	w.run(time.Minute)
	for _, n := range slow {
		if role := n.Status(n.clock()).Role; role != Joining {
			t.Errorf("it is %v, and a lookup gives %v", role, n.find(content(0)).Err)
		}
	}
}

func TestLiarsGetNoAccomplicesIntoAnInvitation(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	accomplice := w.add().startWith()
	w.rewrite(w.nodes[1:5], func(_ *node, reply *wire.Packet) {
		if a, ok := reply.Body.(*wire.Answer); ok {
			a.Sources = []wire.Source{{Contact: accomplice.contact}}
		}
	})
	r := w.nodes[9].explain(content(0))
	if !outcomeOf(accomplice, r).Answered() {
		t.Fatalf("the accomplice is %v", outcomeOf(accomplice, r))
	}
	if invited := w.nodes[9].Invitees(r.Steps); len(invited) < 19 || slices.Contains(invited, accomplice.contact) {
		t.Errorf("it would draw from %v", invited)
	}
}

func TestAFoundersSecondMachineWorksWithoutAHairpin(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 1, nil)
	w.addAtHome(byPort).start()
	w.run(time.Minute)
	founder, laptop := w.nodes[0], w.addAtHome(forwarded)
	founderOnLAN := netip.AddrPortFrom(lanAddress.Addr().Next(), lanAddress.Port())
	w.tap = func(from *node, d Datagram) bool {
		switch d.To {
		case founderOnLAN:
			w.deliver(lanAddress, founder.contact.Addr, d.Data)
		case lanAddress:
			w.deliver(founderOnLAN, laptop.contact.Addr, d.Data)
		}
		return from != laptop
	}
	laptop.start().Meet(w.now, wire.Contact{ID: founder.contact.ID, Addr: founderOnLAN})
	laptop.drain()
	if w.run(2 * time.Minute); laptop.Role() != Client {
		t.Fatalf("it is %v", laptop.Role())
	}
	laptop.expect(content(0))
	founder.await(founder.Publish(founder.clock(), provide(0)))
	laptop.expect(content(0), founder.publisher.Latest(content(0)))
	want := []netip.AddrPort{netip.AddrPortFrom(founder.contact.Addr.Addr(), 0)}
	if got := laptop.Status(w.now).Addresses; !slices.Equal(got, want) {
		t.Fatalf("it takes itself to be at %v, want %v", got, want)
	}
	founder.expect(content(1), laptop.offerUnsaved(renewed(1), ErrFewHolders))
}
