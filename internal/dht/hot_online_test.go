//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// The caches are filled while nobody is online. So readers go on to the later pages, which come from the holders, and
// merge the providers who have come since into the first.
func TestReadersOfAHotKeyLearnWhoIsOnlineWhileProvidersComeAndGo(t *testing.T) {
	t.Parallel()
	const members, perSecond = 200, 110
	w := newPublicWorld(t, members, func(_ int, n *node) {
		n.adjust = func(cfg *Config) { cfg.Keys = plainKeys{cfg.Keys} } // Cryptography would be most of the test's time.
	})
	var providers []*node
	for range 30 {
		n := w.addAtHome(byPort)
		n.adjust = func(cfg *Config) { cfg.Keys, cfg.Local = plainKeys{cfg.Keys}, nil }
		providers = append(providers, n.start())
	}
	left, visitors := providers[:22], providers[22:]
	for _, n := range left {
		n.save(renewed(0))
	}
	kill(left)
	w.run(presence.Lifetime)

	type asked struct {
		reader *node
		call   Call
	}
	var calls []asked
	for _, in := range []Intent{withdrawal(0), renewed(0), withdrawal(0), renewed(0)} {
		for _, n := range visitors {
			n.Publish(n.clock(), in)
			n.drain()
		}
		for range 3 * perSecond {
			n := w.nodes[len(calls)%members]
			calls = append(calls, asked{n, n.Find(n.clock(), Search{Keys: []record.Key{content(0)}, Online: true})})
			n.drain()
			w.run(time.Second / perSecond)
		}
	}
	w.run(LookupTime + presence.Limit)

	readOn := 0
	for i, c := range calls {
		results := c.reader.results[c.call]
		if len(results) != 1 || results[0].Err != nil {
			t.Fatalf("lookup %d has the results %v", i, results)
		}
		r := results[0]
		if len(r.Records) > wire.MaxLimit || slices.ContainsFunc(r.Records, record.Record.IsZero) {
			t.Fatalf("lookup %d has %d records, or a zero one", i, len(r.Records))
		}
		came := map[*node]int{}
		for _, each := range r.Records {
			owner := providers[slices.IndexFunc(providers, func(n *node) bool { return n.contact.Key == each.Owner() })]
			came[owner]++
			state := r.Presence.States[each.Owner()]
			if came[owner] > 1 || (state != presence.Unknown && (state == presence.Online) != (owner.Peer != nil)) {
				t.Fatalf("lookup %d has an owner %d times, with the state %d", i, came[owner], state)
			}
		}
		online := len(slices.DeleteFunc(slices.Clone(visitors), func(n *node) bool { return came[n] == 0 }))
		if r.Cursor == "" || len(r.Records) != wire.MaxLimit {
			t.Fatalf("lookup %d has %d records, and the cursor %q", i, len(r.Records), r.Cursor)
		}
		if online > 0 && len(r.Presence.States) > len(left) {
			readOn++
		}
	}
	if t.Logf("%d of %d lookups have read on", readOn, len(calls)); readOn == 0 {
		t.Error("nothing was tested")
	}
}
