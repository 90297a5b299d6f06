//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestLiarsAroundAKeyCannotTellALightClientHowLargeTheNetworkIs(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 80)
	honest, point := slices.Clone(w.nodes), content(0).Point(w.rules.ID(), 0)
	saved := honest[9].save(renewed(0))
	var liars []*node
	var names []wire.Contact
	for len(liars) < 20 {
		n := w.add()
		if point.To(n.contact.Position)>>53 != 0 {
			w.nodes = w.nodes[:len(w.nodes)-1]
			continue
		}
		liars, names = append(liars, n.start()), append(names, n.contact)
	}
	w.run(2 * time.Minute)
	for _, n := range honest {
		n.delay = 20 * time.Millisecond
	}
	w.rewrite(liars, func(_ *node, reply *wire.Packet) {
		switch reply.Body.(type) {
		case *wire.Found:
			reply.Body = &wire.Found{Whole: true, Size: 40_000, Count: 20, Contacts: names}
		case *wire.Answer:
			reply.Body = &wire.Answer{Replica: true, Whole: true}
		}
	})
	// A client that polls the key comes to remember the liars as entrances.
	entrances := append(honest[:1:1], liars[:6]...)
	for _, inviter := range []*node{honest[0], nil} {
		w.lightClient(100, entrances, inviter)().expect(content(0), saved)
	}
}

func TestALightClientWithOnlyIPv6FindsRecordsWhereFewMembersHaveIt(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 40, func(i int, n *node) {
		if i < 10 {
			n.also = publicV6(i)
		}
	})
	saved := w.nodes[30].save(renewed(0))
	var link []wire.Contact
	for _, n := range w.nodes[:7] {
		link = append(link, wire.Contact{ID: n.contact.ID, Addr: n.also})
	}
	start := func(light bool) *node {
		n := w.add()
		n.contact.Addr = publicV6(len(w.nodes))
		n.adjust = func(cfg *Config) { cfg.Light, cfg.Members, cfg.Inviter = light, 40, link[0].Key }
		return n.startWith(link...)
	}
	knownbug.Shows(t, "S9", errors.Is(start(true).find(content(0)).Err, ErrTimedOut), "its lookup timed out")
	start(false).expect(content(0), saved)
}
