//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestANewcomerThatHearsFromFewOfItsContactsClaimsNothing(t *testing.T) {
	t.Parallel()
	for name, founder := range map[string]bool{"any peers": false, "a founder among them": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 30)
			var given []wire.Contact
			for _, n := range w.nodes[:8] {
				given = append(given, n.contact)
			}
			newcomer := w.add()
			if founder {
				newcomer.adjust = func(cfg *Config) { cfg.Founders = []identity.Key{given[7].Key} }
			}
			w.cut(func(a, b *node) bool { return a == newcomer && slices.Contains(given[:5], b.contact) })
			newcomer.startWith(given...)
			w.run(2 * time.Minute)
			r := newcomer.await(newcomer.Publish(newcomer.clock(), provide(1)))
			if founder && r.Err != nil || !founder && !errors.Is(r.Err, publish.ErrUnintroduced) {
				t.Fatalf("got %v", r.Err)
			}

			w.cut(func(a, b *node) bool { return a == newcomer && slices.Contains(given[:4], b.contact) })
			w.run(30 * time.Second)
			newcomer.save(provide(1))
		})
	}
}

func TestSlowPeersAreNotTakenForDead(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{5 * time.Second, 7 * time.Second, 9 * time.Second, 12 * time.Second, 20 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) { slowPeersAreNotTakenForDead(t, delay) })
	}
}

func slowPeersAreNotTakenForDead(t *testing.T, delay time.Duration) {
	w := newWorld(t, 50)
	owner, quick := w.nodes[0], w.nodes[:11]
	w.tap = func(from *node, d Datagram) bool {
		if !slices.Contains(quick, from) {
			w.after(delay, func() { w.deliver(from.contact.Addr, d.To, d.Data) })
		}
		return slices.Contains(quick, from)
	}
	for i := range 6 {
		// The quick are enough to sign, and are not the closest.
		r := owner.await(owner.Publish(owner.clock(), provide(i)))
		slowSigner := slices.ContainsFunc(r.Receipts, func(receipt record.Receipt) bool {
			return !slices.ContainsFunc(quick, func(n *node) bool { return n.contact.Key == receipt.Peer })
		})
		if r.Err != nil || !slowSigner || !w.signedByTheClosest(r) {
			t.Errorf("publish %d did not wait for the closest peers, which were only slow (%v)", i, r.Err)
		}
		w.run(30 * time.Second)
	}
	if n := owner.Status(owner.clock()).Contacts; n < 49 {
		t.Errorf("%d of 49 contacts are left", n)
	}

	w.tap = nil
	w.run(30 * time.Second)
	owner.save(provide(0))
}

func TestANewcomerShowsTheWayOutOfAnIsland(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 120)
	mainland := slices.Clone(w.nodes)
	island := []*node{w.add().startWith()}
	for range 24 {
		island = append(island, w.add().startWith(island[0].contact))
	}
	castaway := w.add()
	var given []wire.Contact
	for _, n := range slices.Concat(mainland[:3], island[:5]) {
		given = append(given, n.contact)
	}
	w.cut(func(a, b *node) bool {
		return a == castaway && slices.Contains(mainland[:3], b) || slices.Contains(island, a) && !slices.Contains(island, b) && b != castaway
	})
	w.run(time.Minute)
	castaway.startWith(given...)
	saved := mainland[9].save(provide(0))
	w.run(time.Minute)
	if r := castaway.find(content(0)); len(r.Records) > 0 {
		t.Fatal("it was never cut off")
	}

	w.add().startWith(castaway.contact, mainland[5].contact)
	w.run(time.Minute)
	castaway.expect(content(0), saved)
}

func TestARecordThatNoSignerHandsOutIsNotSaved(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16)
	sybils, owner := w.nodes[:16], w.addBehindNAT()
	w.rewrite(sybils, withhold)
	if r := owner.await(owner.Publish(owner.clock(), provide(0))); !errors.Is(r.Err, publish.ErrWithheld) {
		t.Fatalf("got %v", r.Err)
	}

	w.rewrite(sybils[1:], withhold)
	owner.save(provide(0))
}

// Anyone can say "busy" in another's name, since that reply has no seal.
func TestALiarCannotIntroduceANewcomerInAFoundersName(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	var given []wire.Contact
	for _, n := range w.nodes[:8] {
		given = append(given, n.contact)
	}
	newcomer, liar := w.add(), w.stranger()
	newcomer.adjust = func(cfg *Config) { cfg.Founders = []identity.Key{given[0].Key} }
	for _, n := range w.nodes[:7] {
		n.kill()
	}
	w.rewrite(w.nodes[7:8], func(_ *node, reply *wire.Packet) {
		if found, ok := reply.Body.(*wire.Found); ok {
			// An abridged list may have no whole contact to replace.
			rest := found.Contacts[min(1, len(found.Contacts)):]
			found.Contacts = append([]wire.Contact{{ID: given[0].ID, Addr: liar.contact.Addr}}, rest...)
		}
	})
	lie, posed := w.tap, false
	w.tap = func(from *node, d Datagram) bool {
		if h, err := liar.wire.Peek(d.Data); err == nil && d.To == liar.contact.Addr {
			posed = true
			w.deliver(d.To, from.contact.Addr, liar.wire.Busy(nil, h, 0))
		}
		return lie(from, d)
	}
	newcomer.startWith(given...)
	w.run(2 * time.Minute)
	if r := newcomer.await(newcomer.Publish(newcomer.clock(), provide(1))); !posed || !errors.Is(r.Err, publish.ErrUnintroduced) {
		t.Errorf("the liar was asked: %t, and the publish gave %v", posed, r.Err)
	}
}
