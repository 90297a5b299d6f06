//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/record"
)

// A verifying client cannot use a gateway's page that is short as network_split.
func TestNoPageIsCutShortByAChanceSampleOfTheDead(t *testing.T) {
	t.Parallel()
	const members, dead, readers = 250, 12, 20
	w := newPublicWorld(t, members, nil)
	w.nodes = w.closest(content(0))
	w.nodes[members-1].save(provide(0))
	kill(w.nodes[:dead])
	w.run(time.Minute)
	cutShort := func(nodes []*node, guest bool) (pages int) {
		for _, n := range nodes {
			r := n.await(n.Find(n.clock(), Search{Keys: []record.Key{content(0)}, Limit: 20, Guest: guest}))
			if r.Err != nil || len(r.Records) != 1 {
				t.Errorf("a page has %d records and the error %v", len(r.Records), r.Err)
			}
			if r.Reason == lookup.NetworkSplit {
				pages++
			}
		}
		return pages
	}
	if pages := cutShort(w.nodes[100:][:readers], false); pages > 0 {
		t.Errorf("%d of %d members' own pages are cut short", pages, readers)
	}
	if pages := cutShort(w.nodes[200:][:readers], true); pages > 0 {
		t.Errorf("%d of %d guests' pages are cut short", pages, readers)
	}
}

func TestAGuestsPageSaysThatTheNetworkIsSplitWhenItIs(t *testing.T) {
	t.Parallel()
	const members, cutOff = 250, 125
	w := newPublicWorld(t, members, nil)
	n := w.nodes[members-1]
	n.save(provide(0))
	w.part(members, cutOff, 0)
	w.run(time.Minute)
	r := n.await(n.Find(n.clock(), Search{Keys: []record.Key{content(0)}, Limit: 20, Guest: true}))
	if len(r.Records)+len(r.Unconfirmed) != 1 || r.Reason != lookup.NetworkSplit {
		t.Errorf("the page has %d records, %d unconfirmed ones and the reason %v", len(r.Records), len(r.Unconfirmed), r.Reason)
	}
}
