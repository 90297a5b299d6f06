package query

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// The other honest members are catching up, and have nothing yet.
func TestAFewBluffersDoNotVetoWhatASurvivorShows(t *testing.T) {
	for _, c := range []struct{ honest, liars int }{{1, 1}, {1, 2}, {1, 4}, {3, 4}} {
		s := newScene(24)
		saved, bluffed := s.versions(1)
		_, decoys := s.versions(wire.MaxLimit - 4)
		s.holdBehind(s.nodes)
		s.hold(s.nodes[:c.honest], saved...)
		bluffers := s.nodes[c.honest : c.honest+c.liars]
		s.hold(bluffers, append(decoys, bluffed...)...)
		sameOwner := func(v record.Version) bool { return v.Owner == saved[0].Version().Owner }
		tamper(bluffers, func(get *wire.Get, a *wire.Answer) bool {
			a.Records = slices.DeleteFunc(a.Records, func(r record.Record) bool { return r == bluffed[0] })
			return get.Limit > 0 || !slices.ContainsFunc(get.Have, sameOwner)
		})
		a, _ := s.read(Query{})
		if a.Err == nil && !slices.Contains(a.Records, saved[0]) {
			t.Errorf("%+v: the first provider is not among %d records", c, len(a.Records))
		}
	}
}

// Sybils are 15 of the closest 36, so that the home looks as if an outage had only thinned it.
func TestManySybilsAroundAHollowHomeDoNotCutOffItsSlowSurvivor(t *testing.T) {
	s := ordinaryHome()
	older, newer := s.versions(1)
	serve(s.nodes[:36], rpctest.Silent)
	s.hold(s.nodes[:1], newer...)
	s.nodes[0].Lag = 2500 * time.Millisecond
	s.hold(slices.Concat(s.nodes[1:9], s.nodes[24:31]), older...)
	a, _ := s.read(Query{})
	if !slices.Equal(a.Records, newer) {
		t.Errorf("the answer lacks the update: %v, %v", a.Records, a.Err)
	}
}

// ordinaryHome returns the first scene whose key has exactly 24 members in its home.
func ordinaryHome() *scene {
	for seed := uint64(1); ; seed++ {
		s := sceneIn(rpctest.New(seed), denseSceneSize)
		home := keyspace.Ball{Centre: key.Point(s.Finder.Env.Network, 0), Radius: s.members.Radius(membership.HomeSize)}
		if home.Has(s.nodes[23].Position) && !home.Has(s.nodes[24].Position) {
			return s
		}
	}
}
