package attack

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/heat"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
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

func TestASiegePacksTheHomeAndSpeaksForItFromAfar(t *testing.T) {
	s := adaptive(t, scenario.Siege, "ids = 600")
	key, ids := keyOf(s.plan, s.plan.Attacks[0].Targets[0]), s.plan.Attacks[0].Peers
	point := key.Point(s.network, 0)
	if last := s.byDistance(point, ids)[wire.Packed*homeSize]; point.To(last.Position) > shares(s.plan, homeSize) {
		t.Error("the home is not packed")
	}
	far := s.start(len(ids) - 1)
	answer := s.ask(far, &wire.Get{Key: key, Want: keyspace.K, Limit: 1}).Body.(*wire.Answer)
	if far.poses(point) || !answer.Home || answer.Crowded || answer.Leads[0].Crowd > wire.Usual {
		t.Errorf("%+v is not from a distant witness who sees no crowd", answer)
	}
}

func TestASiegeAsksForMoreKeysThanAPeerCanWatch(t *testing.T) {
	s := adaptive(t, scenario.Siege, "ids = 600")
	a, asked := s.start(0), map[record.Key]bool{}
	for end := s.now.Add(time.Minute); s.now.Before(end); s.now = a.Deadline() {
		a.Wake(s.now)
		for _, d := range s.sent() {
			codec := wire.NewCodec(s.network, s.keys(peerAt(d.To)))
			h, _ := codec.Peek(d.Data)
			request, err := codec.Open(h, d.Data)
			if err != nil {
				t.Fatal(err)
			}
			if get, ok := request.Body.(*wire.Get); ok {
				asked[get.Key] = true
			}
		}
	}
	if len(asked) <= heat.MaxKeys || asked[a.target()] {
		t.Errorf("it asked for %d keys; the target is one: %v", len(asked), asked[a.target()])
	}
}

func TestALullMakesAnEmptyRegionLookDense(t *testing.T) {
	s := adaptive(t, scenario.Lull, "ids = 16")
	a := s.start(0)
	point := a.self.Position ^ 1<<63
	if named := s.find(a, point); len(named) != wire.Packed || point.To(named[wire.Packed-1].Position) > shares(s.plan, 5) {
		t.Errorf("it named %v for %v", named, point)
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
