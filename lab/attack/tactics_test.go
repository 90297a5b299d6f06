package attack

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/plan"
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

func TestShadowsTakeMoreKeySpaceThanTheirNumberIsWorth(t *testing.T) {
	s := adaptive(t, scenario.Shadow, "ids = 300, density = 3")
	everyone := slices.Concat(s.honestPeers(false), s.plan.Attacks[0].Peers)
	key, honest := keyOf(s.plan, s.plan.Attacks[0].Targets[0]).Point(s.network, 0), 0
	const points = 200
	for _, point := range evenly(key, shares(s.plan, 100), points) {
		if s.plan.Peers[peerAt(s.byDistance(point, everyone)[0].Addr)].Honest() {
			honest++
		}
	}
	if honest > points/6 {
		t.Errorf("a quarter of the peers are honest, and they are still nearest to %d of %d points", honest, points)
	}
}

func TestAccomplicesCryForEveryKey(t *testing.T) {
	s := newStage(t, `{kind = "sybil", share = 0.2, behave = ["withhold"]},
		{kind = "eclipse", shape = "adaptive", tactic = "alarm", ids = 1, behave = ["withhold"]}`)
	if answer := s.get(s.start(0)); !answer.Crowded || answer.Leads[0].Crowd != wire.Packed {
		t.Errorf("no alarm in %+v", answer)
	}
}

func TestACrowdShowsItselfOnlyToWriters(t *testing.T) {
	s := adaptive(t, scenario.Writers, "ids = 300")
	a := s.start(0)
	if s.ask(a, &wire.Get{Key: content, Limit: 1}) != nil || !s.signs(a, s.issue(asker, false)) {
		t.Error("it answered a reader, or did not sign")
	}
}

func TestAFlickeringCrowdIsAwayForUpdates(t *testing.T) {
	s := adaptive(t, scenario.Flicker, "ids = 300")
	a, epoch := s.start(0), s.now
	i := slices.IndexFunc(s.plan.Script, func(step plan.Step) bool { return step.Do == plan.Publish && step.At >= s.plan.From })
	for _, after := range []time.Duration{0, time.Minute + 10*time.Second} {
		s.now = epoch.Add(s.plan.Script[i].At + after)
		if there := s.ask(a, &wire.Find{}) != nil; there != (after > 0) {
			t.Errorf("%v after an update, answering is %v", after, there)
		}
	}
}
