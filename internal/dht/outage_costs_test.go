//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/publish"
)

// These tests are about what calls cost while many members are off.

func TestAPublishThatCannotBeSavedInAnOutageSaysSoWithinSeconds(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 60, nil)
	off := w.closest(content(0))[:15]
	rest := w.closest(content(0))[15:]
	off, rest = append(off, rest[25:]...), rest[:25]
	kill(off)
	owner, began := rest[0], w.now
	r := owner.await(owner.Publish(owner.clock(), provide(0)))
	if took := w.now.Sub(began); !errors.Is(r.Err, publish.ErrFewHolders) || took > 5*time.Second {
		t.Errorf("after %v: %v", took, r.Err)
	}
	if r := rest[1].find(content(0)); len(r.Records)+len(r.Unconfirmed) != 1 {
		t.Errorf("the record is not found on its owner's side: %v", r.Err)
	}
}

func TestReadersWhoShareARollCallShareTheirLastTriesAtDeadHolders(t *testing.T) {
	t.Parallel()
	const lookups = 30
	w := newPublicWorld(t, 30, nil)
	reader, dead := w.nodes[1], w.nodes[22:]
	isDead := func(n *node) bool { return slices.Contains(dead, n) }
	w.cut(func(a, b *node) bool { return isDead(a) != isDead(b) })
	lookUpMany := func(first int) {
		var calls []Call
		for k := range lookups {
			calls = append(calls, reader.Lookup(reader.clock(), Query{Key: content(first + k)}))
		}
		for _, c := range calls {
			if err := reader.await(c).Err; !errors.Is(err, ErrNotFound) {
				t.Fatal(err)
			}
		}
	}
	for i := range 6 {
		lookUpMany(i * lookups)
		w.run(5 * time.Second)
	}
	sent := 0
	reader.sending = func(to netip.AddrPort) {
		if to == dead[0].contact.Addr {
			sent++
		}
	}
	if lookUpMany(1000); sent > lookups/4 {
		t.Errorf("%d lookups have sent a dead member %d datagrams", lookups, sent)
	}

	// One that is back answers the shared ping after the call has passed, and must then be heard.
	w.tap = nil
	for _, n := range dead {
		n.delay = oneWay
	}
	steps := reader.explain(content(2000)).Steps
	for _, step := range steps {
		if step.Outcome == lookup.Silent {
			t.Errorf("%v is back, and was not heard", step.Contact.Addr)
		}
	}
	if len(steps) < 20 {
		t.Errorf("only %d members were asked", len(steps))
	}
}
