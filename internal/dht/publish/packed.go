package publish

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// byBadLuck is how many honest members are allowed for in a cell that has only been sampled. It has one on average.
const byBadLuck = 4.0 / 3

// passedOverBesidePacks is passedOver for a crowd that fills only some cells of the home, as it does for the neighbours
// of its target. A sample has the first few of every cell, so nobody is left unasked in a cell that has shown fewer.
func passedOverBesidePacks(members []*lookup.Peer, point keyspace.Point, size float64, slow bool) float64 {
	width := keyspace.Radius(membership.HomeSize, size)/membership.HomeSize + 1
	cellOf := func(position keyspace.Point) keyspace.Distance { return point.To(position) / width }
	asked := map[keyspace.Distance]int{}
	for _, p := range members {
		asked[cellOf(p.Contact.Position)]++
	}
	known := slices.DeleteFunc(slices.Clone(members), func(p *lookup.Peer) bool {
		return !p.Replica && asked[cellOf(p.Contact.Position)] >= routing.SurelyNamed
	})
	passed, last, _ := closerThanQuorum(known, slow)
	sampled := 0
	for cell, n := range asked {
		if n >= routing.SurelyNamed && cell <= cellOf(last) {
			sampled++
		}
	}
	return passed + byBadLuck*float64(sampled)
}
