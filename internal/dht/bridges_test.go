//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// newDividedWorld returns a network with a client that has only IPv4, and one that has only IPv6. The first member has both
// versions, and the rest have one each.
func newDividedWorld(t *testing.T, members int) (*world, []*node) {
	w := newPublicWorld(t, members, func(i int, n *node) {
		if i == 0 {
			n.also = publicV6(i)
		} else if i%2 == 0 {
			n.contact.Addr = publicV6(i)
		}
	})
	client := func(addr netip.AddrPort) *node {
		n := w.add()
		n.contact.Addr, n.sentTo = addr, map[netip.AddrPort]bool{}
		n.lets = func(from netip.AddrPort) bool { return n.sentTo[from] }
		return n.startWith(wire.Contact{ID: w.nodes[0].contact.ID, Addr: w.nodes[0].addressFor(addr)})
	}
	clients := []*node{client(publicV4(200)), client(publicV6(201))}
	w.run(2 * time.Minute)
	return w, clients
}

// missedAcrossVersions has each client save some keys, and returns how many of those the other misses a minute later.
func missedAcrossVersions(t *testing.T, members int) (missed int) {
	w, clients := newDividedWorld(t, members)
	const keys = 12
	for i, owner := range clients {
		for key := i * keys; key < (i+1)*keys; key++ {
			owner.save(provide(key))
		}
		w.run(time.Minute)
		for key := i * keys; key < (i+1)*keys; key++ {
			if !slices.Contains(clients[1-i].find(content(key)).Records, owner.publisher.Latest(content(key))) {
				missed++
			}
		}
	}
	return missed
}

func TestWhatIsSavedInOneIPVersionIsFoundInTheOther(t *testing.T) {
	t.Parallel()
	if missed := missedAcrossVersions(t, 61); missed > 0 {
		t.Errorf("%d keys were not found", missed)
	}
}

func TestWhatIsSavedInOneIPVersionIsFoundThoughTheOnlyBridgeIsFarAway(t *testing.T) {
	t.Parallel()
	if missed := missedAcrossVersions(t, 181); missed > 0 {
		t.Errorf("%d keys were not found", missed)
	}
}

func TestWhatIsSavedInOneIPVersionIsNotDeniedInTheOtherWhileTheOnlyBridgeIsBusy(t *testing.T) {
	t.Parallel()
	w, clients := newDividedWorld(t, 181)
	const keys = 12
	for key := range keys {
		clients[0].save(provide(key))
	}
	w.run(time.Minute)
	w.intercept(w.nodes[:1], func(x *exchange) {
		if _, relayed := x.request.(*wire.Fetch); relayed {
			x.reply.Body = &wire.Refusal{Reason: wire.Busy}
		}
	})
	for key := range keys {
		if r := clients[1].find(content(key)); errors.Is(r.Err, ErrNotFound) {
			t.Errorf("key %d is called not found", key)
		}
	}
}

func TestAClientOfAVersionThatNoMemberHasAloneGetsTheNewestRecords(t *testing.T) {
	t.Parallel()
	const keys = 16
	w := newPublicWorld(t, 12, func(i int, n *node) {
		if i < 2 {
			n.also = publicV6(i)
		}
	})
	owner := w.nodes[5]
	for key := range keys {
		owner.save(provide(key))
	}
	for i := len(w.nodes); i < 83; i++ {
		n := w.add()
		n.contact.Addr = publicV4(i)
		n.start()
		w.run(time.Second)
	}
	reader := w.add()
	reader.contact.Addr, reader.sentTo = publicV6(200), map[netip.AddrPort]bool{}
	reader.lets = func(from netip.AddrPort) bool { return reader.sentTo[from] }
	reader.startWith(wire.Contact{ID: w.nodes[0].contact.ID, Addr: w.nodes[0].also})
	w.run(3 * time.Minute)
	for key := range 2 * keys {
		owner.save(provide(key))
	}
	w.run(time.Minute)
	for key := range 2 * keys {
		reader.expect(content(key), owner.publisher.Latest(content(key)))
	}
}

func TestAnOwnerWithOnlyIPv6SavesAtTheFewMembersWhoHaveThat(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 90, func(i int, n *node) {
		if i < 10 {
			n.also = publicV6(i)
		}
	})
	owner := w.add()
	owner.contact.Addr, owner.sentTo = publicV6(200), map[netip.AddrPort]bool{}
	owner.lets = func(from netip.AddrPort) bool { return owner.sentTo[from] }
	owner.startWith(wire.Contact{ID: w.nodes[0].contact.ID, Addr: w.nodes[0].also})
	w.run(2 * time.Minute)
	for key := range 24 {
		owner.save(provide(key))
	}
}

func TestWhatIsSavedInTheLesserIPVersionIsNotDeniedWhileItsBridgeStaysBusy(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 121, func(i int, n *node) {
		if i == 0 {
			n.also = publicV6(i)
		} else if i%3 == 0 {
			n.contact.Addr = publicV6(i)
		}
	})
	w.run(2 * time.Minute)
	owner, reader, keys := w.nodes[3], w.nodes[1], 80
	busy := func(kinds ...wire.Body) {
		w.intercept(w.nodes[:1], func(x *exchange) {
			if slices.ContainsFunc(kinds, func(k wire.Body) bool { return reflect.TypeOf(k) == reflect.TypeOf(x.request) }) {
				x.reply.Body = &wire.Refusal{Reason: wire.Busy}
			}
		})
	}
	busy(&wire.Fetch{}, &wire.Delegate{})
	if r := owner.await(owner.Publish(w.now, renewed(0))); !errors.Is(r.Err, ErrFewHolders) {
		t.Fatalf("with no word from the other side, a call gave %v", r.Err)
	}
	busy(&wire.Fetch{})
	for key := 1; key < 8; key++ {
		saved := owner.save(renewed(key))
		reader.expect(content(key), saved)
	}
	owner.handOver(archive(keys, renewed(0))[8:]...)
	owner.workDownTo(0)
	for key := range keys {
		if reader.expect(content(key), owner.publisher.Latest(content(key))); !owner.hasSaved(content(key)) {
			t.Fatalf("key %d is not saved", key)
		}
	}
}
