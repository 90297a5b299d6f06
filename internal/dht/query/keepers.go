package query

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/record"
)

// severalOwners is the length of page from which a key counts as popular.
const severalOwners = 3

// Keepers returns the replicas or caches that have r on their pages, in the order of their answers, if they say that
// the key is popular. Its other readers ask them too.
func (g *Reading) Keepers(r record.Record) (keepers []*lookup.Peer) {
	for _, w := range g.tally.witnesses {
		popular := g.tally.cached || w.onPage >= severalOwners
		credible := w.Replica && !g.Finder.Directory.Liar(w.Contact.Position)
		if popular && credible && slices.Contains(w.claims[:w.onPage], r.Version()) {
			keepers = append(keepers, w.Peer)
		}
	}
	return keepers
}
