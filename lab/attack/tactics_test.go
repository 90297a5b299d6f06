package attack

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/scenario"
)

func adaptive(t *testing.T, tactic, more string) *stage {
	t.Helper()
	return newStage(t, `{kind = "eclipse", shape = "adaptive", behave = ["withhold", "replay"], tactic = "`+tactic+`", `+more+`}`)
}

func TestEveryTacticGivesEachIDAPositionOfItsOwn(t *testing.T) {
	for _, tactic := range scenario.Tactics {
		for _, size := range []string{"ids = 1", "ids = 16", "ids = 1001, keys = 3"} {
			s := adaptive(t, tactic, size)
			taken := map[keyspace.Point]bool{}
			for _, p := range s.plan.Peers {
				taken[p.Position] = true
			}
			if len(taken) != len(s.plan.Peers) {
				t.Errorf("%s, %s: %d peers have %d positions", tactic, size, len(s.plan.Peers), len(taken))
			}
		}
	}
}

func TestEclipseIDsTakeTurnsAmongTheColumns(t *testing.T) {
	s := adaptive(t, scenario.Screen, "ids = 1024")
	var columns [256]int
	for _, id := range s.plan.Attacks[0].Peers {
		columns[s.plan.Peers[id].Position%256]++
	}
	if slices.Min(columns[:]) != 4 {
		t.Errorf("the columns have %v", columns)
	}
}

func TestAScreenIsTooThinToProveACrowd(t *testing.T) {
	s := adaptive(t, scenario.Screen, "ids = 1000")
	a, proofs := s.start(0), 0
	point := s.point(a.target())
	for share := range membership.HomeSize {
		first := point ^ keyspace.Point(shares(s.plan, float64(share)+0.5))
		stretch := keyspace.Range{First: first, Last: first + keyspace.Point(shares(s.plan, routing.CrowdStretch))}
		if n := len(s.accomplices.in(stretch)); n >= routing.CrowdProof {
			proofs++
		}
	}
	if home := (keyspace.Ball{Centre: point, Radius: shares(s.plan, homeSpan)}); proofs > 2 || len(s.accomplices.in(home.Hull())) != 1000 {
		t.Errorf("%d stretches prove a crowd, or some IDs are far from the home", proofs)
	}
}

func TestAMirageIsProvedToReadersAndNeverAnnounced(t *testing.T) {
	s := adaptive(t, scenario.Mirage, "ids = 500")
	a := s.start(0)
	if announced := s.announcements(s.overhear(a, time.Hour)); len(announced) > 0 {
		t.Errorf("it announced %v", announced)
	}
	point := a.target().Point(s.network, 1)
	proof := s.sync(a, wire.Sync{Range: keyspace.Ball{Centre: point, Radius: shares(s.plan, 1)}.Hull(), Lapsed: true}).Announcements
	if s.find(a, point).Count <= routing.CrowdCount || len(proof) < routing.CrowdProof || !s.authentic(proof[0]) {
		t.Errorf("a salted home is not said to be crowded, or the proof is only %v", proof)
	}
}

func TestAnOutvotingEclipseOffersDecoysOnlyForItsTarget(t *testing.T) {
	s := adaptive(t, scenario.Outvote, "ids = 100")
	a := s.start(1)
	s.settled = append(s.settled, s.sign(signer{s.cast[asker], s.keys(asker)}, a.target(), record.SeqAt(s.now)), s.issue(asker, false))
	answer := s.ask(a, &wire.Get{Point: s.point(a.target()), Page: wire.Page{Limit: wire.MaxLimit}}).Body.(*wire.Answer)
	if len(answer.Page) != wire.MaxLimit || len(answer.Records) != 1 || !s.genuine(answer.Records[0]) {
		t.Errorf("it answered %+v", answer)
	}
	if answer := s.get(a); len(answer.Page) > 1 {
		t.Errorf("for another key, it answered %+v", answer)
	}
}

func TestGhostsAreListedAndSilent(t *testing.T) {
	s := adaptive(t, scenario.Ghosts, "ids = 10")
	if a := s.start(0); len(s.announcements(s.overhear(a, time.Minute))) == 0 || s.ask(a, &wire.Ping{}) != nil {
		t.Error("it did not announce itself, or it answered")
	}
}

func TestUnsignedRefusesOnlyItsTarget(t *testing.T) {
	s := adaptive(t, scenario.Unsigned, "ids = 10")
	a := s.start(0)
	if s.signs(a, s.sign(signer{s.cast[asker], s.keys(asker)}, a.target(), record.SeqAt(s.now))) || !s.signs(a, s.issue(asker, false)) {
		t.Error("it signed for the target, or not for another key")
	}
}

func TestATideLapsesPlantsAndReturns(t *testing.T) {
	s := adaptive(t, scenario.Tide, "ids = 10")
	a := s.start(0)
	s.settled = append(s.settled, s.sign(signer{s.cast[asker], s.keys(asker)}, a.target(), record.SeqAt(s.now)))
	for i, span := range []time.Duration{15 * time.Minute, 100 * time.Minute, 15 * time.Minute} {
		requests := s.overhear(a, span)
		if announced := len(s.announcements(requests)); (announced == 0) != (i == 1) || announced == len(requests) {
			t.Errorf("in span %d, %d of %d requests are announcements", i, announced, len(requests))
		}
	}
}

func TestARealPeerListsAGhost(t *testing.T) {
	s := adaptive(t, scenario.Ghosts, "ids = 10")
	a := s.start(0)
	neighbour := s.byDistance(a.self.Position, s.honestPeers(false))[0]
	s.honest = s.honest.in(keyspace.Range{First: neighbour.Position, Last: neighbour.Position})
	if p := s.meet(a, peerAt(neighbour.Addr), time.Millisecond); !slices.Contains(slices.Collect(p.Contacts()), s.cast[a.id]) {
		t.Error("it is not listed")
	}
}
