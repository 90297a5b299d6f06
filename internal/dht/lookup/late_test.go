package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// delayHonest has all but the Sybils answer late from now on, polls too, and returns those that it has delayed.
func (s *scene) delayHonest(lag time.Duration) (honest []*rpctest.Node) {
	for _, node := range slices.Concat(s.members, s.beyond, s.listers, s.spares) {
		if s.Rand.Float64() >= threat.SybilMembers {
			node.Lag, honest = lag, append(honest, node)
		}
	}
	gauge := &s.us.Endpoint.Gauge
	s.us.Endpoint.Resample = func() {
		sample, took := gauge.Begin(), rpctest.RoundTrip
		if s.Rand.Float64() >= threat.SybilMembers {
			took += lag
		}
		s.us.Env.After(took, func() { gauge.End(sample, took) })
	}
	return honest
}

// Chance can make Sybils most of a home, and no rule can tell that from an ordinary day.
func TestHonestPeersWhoAreSuddenlyLateAreNotTakenForDeadBesideAMinorityOfSybils(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1000) {
		s := sceneIn(rpctest.New(seed))
		s.assumePolls(9)
		honest := s.delayHonest(4 * time.Second)
		if r := s.look(); r.settled && r.heard(honest) == 0 && len(r.Replicas()) < Quorum {
			t.Errorf("with seed %d, %d Sybils settled the lookup in round %d", seed, len(r.Replicas()), r.round)
		}
	}
}

func TestWhatSybilsShowDoesNotEndTheTriesToReachABlockedSurvivor(t *testing.T) {
	s := newScene()
	s.assumePolls(9)
	serve(s.members[5:], rpctest.Silent)
	survivor, tries := s.members[5], 0
	for _, relay := range slices.Concat(s.listers, s.spares) {
		usual := relay.Serve
		relay.Serve = func(q *rpc.Inquiry) {
			fetch, ok := q.Body.(*wire.Fetch)
			switch {
			case !ok:
				usual(q)
			case fetch.From == survivor.Position:
				tries++
			default:
				q.Reply(&wire.Answer{})
			}
		}
	}
	if r := s.look(); !r.settled || tries < 2*Relays || r.took > 5*time.Second {
		t.Errorf("after %v and %d relays, settled is %t", r.took, tries, r.settled)
	}
}

func TestAFewQuickListersCannotSayThatAHomeHasNoElders(t *testing.T) {
	s := newScene()
	s.assumePolls(9)
	serve(s.listers, rpctest.Silent)
	serve(s.listers[:4], rpctest.Always(&wire.Found{Whole: true, Size: size, Count: 400}))
	var elders *Elders
	s.finder().Elders(new(rpc.Job), point, func(found Elders) { elders = &found })
	s.Until(time.Minute, func() bool { return elders != nil })
	if len(elders.Members) != len(s.members) {
		t.Errorf("%d elders were found, and known is %t", len(elders.Members), elders.Known)
	}
}

// Over a third have answered, so some are honest. In the larger network many homes have none of those.
func TestAFewHonestAnswersSpeakForAHomeOnlyInASmallNetwork(t *testing.T) {
	for size, want := range map[int]bool{45: true, 200: false} {
		var asked trail
		for i := range size {
			p := asked.root(wire.Contact{})
			asked.note(time.Time{}, p)
			p.Contact.Position = keyspace.Point(i + 1)
			if 100*i < 37*size {
				p.Outcome = Routed
			}
		}
		if (sample{trail: &asked, size: float64(size)}).beyondSybils(time.Time{}) != want {
			t.Errorf("among %d members, want %t", size, want)
		}
	}
}
