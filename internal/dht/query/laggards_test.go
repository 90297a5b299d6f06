package query

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/wire"
)

// With only three honest replicas left, that looks like a replica set on old disks for which three liars vouch.
func TestLiarsWhoPoseAsLaggingHideNoRecord(t *testing.T) {
	const gone = 4
	for home, liars := range map[int]int{24: 17, 32: 15, 42: 20, 60: 36} {
		s := withHomeOf(home)
		saved, _ := s.versions(1)
		s.hold(s.nodes[:home], saved...)
		serve(s.nodes[home-gone:home], rpctest.Silent)
		accomplice := s.nodes[len(s.nodes)-1:]
		serve(accomplice, rpctest.Silent)
		tamper(s.nodes[:liars], func(_ *wire.Get, a *wire.Answer) bool {
			a.Sources = []wire.Source{{Contact: rpctest.Contacts(accomplice)[0], Needed: true, Indispensable: true}}
			return true
		})
		s.Advance(2 * time.Minute)
		a, took := s.read(Query{})
		if !slices.Equal(a.Records, saved) || took > 5*time.Second {
			t.Errorf("with %d liars of %d, %d records came after %v (%v)", liars, home, len(a.Records), took, a.Err)
		}
		s.hold(accomplice, saved...)
		if a, _ := s.read(Query{}); !slices.Equal(a.Records, saved) {
			t.Errorf("with %d liars of %d, it does not settle once their source answers (%v)", liars, home, a.Err)
		}
	}
}

func TestTheSybilsOfAReplicaSetCannotVouchForItsOldDisks(t *testing.T) {
	s := newScene(24)
	s.Finder.View = func() view.View { return view.View{Returning: true} }
	older, _ := s.versions(1)
	s.hold(s.nodes, older...)
	tamper(s.nodes[enoughVoters-1:], func(_ *wire.Get, a *wire.Answer) bool {
		a.Outdated = true
		return true
	})
	if a, took := s.read(Query{}); !slices.Equal(a.Unconfirmed, older) || took > patience {
		t.Errorf("%d records were settled and %d unconfirmed, after %v", len(a.Records), len(a.Unconfirmed), took)
	}
}
