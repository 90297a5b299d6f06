package plan

import (
	"math/rand/v2"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/lab/scenario"
)

// castTargets gives each eclipse and spam attack its keys, and returns their neighbours.
func (w *writer) castTargets(dice *rand.Rand, publish func(KeyID, PeerID)) (neighbours []KeyID) {
	for i := range w.Attacks {
		a := &w.Attacks[i]
		if a.SameKeys && i > 0 {
			a.Targets = slices.Clone(w.Attacks[i-1].Targets)
		}
		for a.Kind != scenario.Sybil && len(a.Targets) < a.Keys {
			key := w.newKey(Nobody)
			a.Targets = append(a.Targets, key)
			owner := w.provide(dice, key, a.Providers, publish)
			if a.Kind == scenario.Eclipse && !w.Scenario.Records.OwnersLeave {
				w.keepUpdating(key, owner)
			}
			for range a.Neighbours {
				neighbours = append(neighbours, w.newKeyBeside(key))
				w.provide(dice, neighbours[len(neighbours)-1], a.Providers, publish)
			}
		}
	}
	return neighbours
}

// provide has so many different owners publish under a key, and returns one of them.
func (w *writer) provide(dice *rand.Rand, key KeyID, providers int, publish func(KeyID, PeerID)) PeerID {
	first := dice.IntN(w.population)
	for i := range min(providers, w.population) {
		publish(key, w.up.members[(first+i)%w.population])
	}
	return w.up.members[first]
}

// newKeyBeside makes keys until one lies where its home overlaps that of the given key. The others stay unused.
// A puzzle moves every key, so this holds only in the simulator.
func (w *writer) newKeyBeside(key KeyID) KeyID {
	net := w.Rules().ID()
	pointOf := func(key KeyID) keyspace.Point { return record.ProvidersOf(w.Multihash(key)).Point(net, 0) }
	radius := keyspace.Radius(membership.HomeSize, float64(w.Scenario.Network.Nodes))
	overlapping := keyspace.Ball{Centre: pointOf(key), Radius: radius}.Hull()
	for {
		if other := w.newKey(Nobody); overlapping.Has(pointOf(other)) {
			return other
		}
	}
}
