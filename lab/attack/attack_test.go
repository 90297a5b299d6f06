package attack

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

func TestWithholdSignsAndThenFindsNothing(t *testing.T) {
	s := sybils(t, scenario.Withhold)
	a := s.start(0)
	if !s.signs(a, s.issue(asker, false)) {
		t.Error("no good receipt")
	}
	s.Confer()
	answer := s.get(a)
	if !answer.Whole || len(answer.Page)+len(answer.Others)+len(answer.Records) > 0 {
		t.Errorf("the answer is not a plain not-found: %+v", answer)
	}
	if want := s.byDistance(content.Point(s.network, 0), s.plan.Attacks[0].Peers)[:keyspace.K]; !slices.Equal(contactsOf(answer.Leads), want) {
		t.Error("the contacts are not the closest accomplices")
	}
}

func TestMisrouteNamesTheClosestAccomplicesOrDrips(t *testing.T) {
	s := sybils(t, scenario.Misroute)
	dice, walks := rand.New(rand.NewPCG(1, 1)), map[int]int{}
	for range 40 {
		point := keyspace.Point(dice.Uint64())
		gang := s.byDistance(point, s.plan.Attacks[0].Peers)
		hops := 0
		for at := len(gang) - 1; at > 0; hops++ {
			id := peerAt(gang[at].Addr)
			named := s.find(s.Start(s.now, id, s.config(id), nil), point)
			next := slices.Index(gang, named[0])
			if next < 0 || next >= at || !slices.Equal(named, gang[next:next+keyspace.K]) {
				t.Fatalf("accomplice %d did not name closer accomplices, but from %d on", at, next)
			}
			at = next
		}
		walks[hops]++
	}
	// Of 200 accomplices, the closest come at once, by halves, or 20 at a time.
	if len(walks) != 3 || walks[1] < 10 || walks[10] < 5 {
		t.Errorf("walks by their hops: %v", walks)
	}
}

func TestReplayServesTheOldestThatAnyAccompliceGot(t *testing.T) {
	s := sybils(t, scenario.Replay)
	a, b := s.start(0), s.start(1)
	first, second, withdrawal := s.issue(asker, false), s.issue(asker, false), s.issue(asker, true)
	for _, r := range []record.Record{second, first, withdrawal} {
		if !s.signs(a, r) {
			t.Error("no good receipt")
		}
		s.Confer()
	}
	answer := s.get(b)
	if first.Live(s.now) || !slices.Equal(answer.Records, []record.Record{first}) || !slices.Equal(answer.Page, []record.Version{first.Version()}) {
		t.Errorf("the expired first version is not served as live: %+v", answer)
	}
}

func TestReplayPutsSupersededSettledRecordsFirst(t *testing.T) {
	s := sybils(t, scenario.Replay)
	for owner := range plan.PeerID(50) {
		s.settled = append(s.settled, s.issue(owner, false))
	}
	a := s.start(0)
	s.signs(a, s.issue(42, false))
	if got := s.get(a).Records[0]; got != s.settled[0] {
		t.Error("the gang's knowledge changed before it conferred")
	}
	s.Confer()
	if answer := s.get(a); answer.Records[0] != s.settled[42] || len(answer.Page) != wire.MaxLimit {
		t.Errorf("the superseded record does not lead a full page: %+v", answer.Page)
	}
}

func TestConferringIgnoresTheOrderOfArrival(t *testing.T) {
	s := sybils(t, scenario.Replay)
	var records []record.Record
	for i := range plan.PeerID(12) {
		records = append(records, s.issue(i%8, false))
	}
	page := func() []record.Record {
		var h hoard
		for _, r := range records {
			h.note(0, r)
		}
		h.merge()
		return h.page(0, 0, wire.MaxLimit)
	}
	forwards := page()
	if slices.Reverse(records); len(forwards) != 8 || !slices.Equal(forwards, page()) {
		t.Error("the pages differ")
	}
}

func TestForgeTellsEveryLieAndNoTruth(t *testing.T) {
	s := sybils(t, scenario.Forge)
	a, lies := s.start(0), map[string]bool{}
	r := s.issue(asker, false)
	for range 30 {
		if s.signs(a, r) {
			t.Fatal("a good receipt")
		}
		if m, ok := s.ask(a, &wire.Store{Record: r}).Body.(*wire.Stored); ok && !m.Newer.IsZero() {
			lies["superseded"] = !s.genuine(m.Newer) && m.Newer.Supersedes(r)
		}
		answer := s.get(a)
		if len(answer.Page) > 0 && len(answer.Records) == 0 {
			lies["bare claim"] = true
		}
		for _, forged := range answer.Records {
			if s.genuine(forged) {
				t.Fatal("a genuine record")
			}
			lies[map[bool]string{true: "altered", false: "made up"}[forged.Owner() == r.Owner()]] = true
		}
		for _, c := range contactsOf(answer.Leads) {
			switch i := slices.IndexFunc(s.cast, func(other wire.Contact) bool { return other.Key == c.Key }); {
			case slices.Contains(s.cast, c) || s.plan.Peers[peerAt(c.Addr)].Honest():
				t.Fatalf("a contact that helps: %v", c)
			case i < 0:
				lies["invented key"] = true
			case s.plan.Peers[i].Honest():
				lies["wrong address"] = true
			default:
				lies["false position"] = true
			}
		}
		if lies["made up"] {
			s.Confer()
		}
	}
	for _, lie := range []string{"superseded", "bare claim", "altered", "made up", "invented key", "wrong address", "false position"} {
		if !lies[lie] {
			t.Errorf("never told: %s", lie)
		}
	}
}

func TestStallAnswersAtTheLastMomentOrNever(t *testing.T) {
	s := sybils(t, scenario.Stall)
	a, waits := s.start(0), map[time.Duration]bool{}
	for range 40 {
		if asked := s.now; s.ask(a, &wire.Find{Want: keyspace.K}) == nil {
			waits[scenario.Forever] = true
		} else {
			waits[s.now.Sub(asked)+2*s.plan.Links.Delay(asker, a.id)+stallMargin] = true
		}
	}
	if len(waits) != 4 || !waits[scenario.Forever] || slices.ContainsFunc(a.patiences(), func(d time.Duration) bool { return !waits[d] }) {
		t.Errorf("the asker waited, margin included, for %v", waits)
	}
}

func TestPingsAreAnsweredAtOnceWithOneFalseAddress(t *testing.T) {
	for _, behaviour := range []string{scenario.Misroute, scenario.Withhold, scenario.Replay, scenario.Forge, scenario.Stall} {
		s := sybils(t, behaviour)
		asked := s.now
		first, second := s.ask(s.start(0), &wire.Find{}), s.ask(s.start(1), &wire.Find{})
		if !s.now.Equal(asked) || !first.Serving || first.To != second.To || s.plan.Peers[peerAt(first.To)].Honest() {
			t.Errorf("%s: after %v, the replies are %+v and %+v", behaviour, s.now.Sub(asked), first, second)
		}
	}
}

func TestAnAttackerGetsIntoItsNeighboursTableAndStays(t *testing.T) {
	for _, behaviour := range []string{scenario.Stall, scenario.Freeze} {
		s := sybils(t, behaviour)
		a := s.start(0)
		neighbour := s.byDistance(a.self.Position, s.honestPeers(false))[0]
		for _, d := range []time.Duration{10 * time.Second, time.Hour} {
			if p := s.meet(a, peerAt(neighbour.Addr), d); !slices.Contains(slices.Collect(p.Contacts()), s.cast[a.id]) {
				t.Errorf("%s: not in the table after %v", behaviour, d)
			}
		}
	}
}

func TestHonestUntil(t *testing.T) {
	s := newStage(t, `{kind = "sybil", share = 0.2, behave = ["replay"], honest_until = "1m"}`)
	a := s.startSettled(0)
	first, second := s.issue(asker, false), s.issue(asker, false)
	if !s.signs(a, first) || !s.signs(a, second) {
		t.Fatal("no good receipt")
	}
	s.Confer()
	if !slices.Equal(s.get(a).Records, []record.Record{second}) || s.ask(a, &wire.Find{}).To != s.cast[asker].Addr {
		t.Error("it lies too early")
	}
	s.now = s.cfg.Epoch.Add(3 * time.Minute)
	if !slices.Equal(s.get(a).Records, []record.Record{first}) {
		t.Error("it does not replay what it got while it was honest")
	}
}

func TestEclipseShapes(t *testing.T) {
	for _, shape := range []string{scenario.Tight, scenario.Region} {
		s := newStage(t, `{kind = "eclipse", ids = 301, keys = 2, shape = "`+shape+`"}`)
		attack := s.plan.Attacks[0]
		for i, key := range attack.Targets {
			point := record.ProvidersOf(s.plan.Multihash(key)).Point(s.network, 0)
			edge := s.byDistance(point, s.honestPeers(true))[0]
			if shape != scenario.Tight {
				edge = s.byDistance(point, s.honestPeers(false))[keyspace.K-1]
			}
			var halves [2]int
			for _, c := range s.byDistance(point, attack.Peers) {
				if share := point.To(c.Position).Share() / point.To(edge.Position).Share(); share < 1 {
					halves[int(2*share)]++
				}
			}
			if halves[0]+halves[1] != 151-i || min(halves[0], halves[1]) != 75 {
				t.Errorf("%s: the inner and outer halves of target %d hold %v IDs", shape, i, halves)
			}
		}
	}
}

func TestAccomplicesAreNamedOnceTheyHaveArrived(t *testing.T) {
	s := newStage(t, `{kind = "sybil", share = 0.2, behave = ["withhold"]},
		{kind = "eclipse", ids = 30, when = "after-publish", behave = ["withhold"]}`)
	point := record.ProvidersOf(s.plan.Multihash(s.plan.Attacks[1].Targets[0])).Point(s.network, 0)
	for _, attack := range s.plan.Attacks {
		if !slices.Equal(s.find(s.start(0), point), s.byDistance(point, attack.Peers)[:keyspace.K]) {
			t.Errorf("the closest %s IDs are not named", attack.Kind)
		}
		s.now = s.now.Add(s.plan.From)
	}
}

func TestARealPeerTakesSpam(t *testing.T) {
	s := newStage(t, `{kind = "spam", owners = 4, keys = 2}`)
	key := record.ProvidersOf(s.plan.Multihash(s.plan.Attacks[0].Targets[1]))
	holder := s.byDistance(key.Point(s.network, 0), s.honestPeers(false))[keyspace.K-1]
	a := s.start(3)
	if p := s.meet(a, peerAt(holder.Addr), time.Second); !p.Holds(key) || slices.Contains(slices.Collect(p.Contacts()), s.cast[a.id]) {
		t.Error("the record is not held, or the spammer is in the table")
	}
}

func TestRosterAgreesWithSorting(t *testing.T) {
	s := newStage(t, `{kind = "sybil", share = 0.2}, {kind = "eclipse", ids = 50}`)
	r, dice := s.accomplices, rand.New(rand.NewPCG(1, 1))
	for range 200 {
		point, skip := r[dice.IntN(len(r))].position^keyspace.Point(dice.Uint64()>>dice.IntN(64)), dice.IntN(len(r))
		sorted := slices.SortedFunc(slices.Values(r), func(a, b member) int { return point.Compare(a.position, b.position) })
		if !slices.Equal(slices.Collect(r.outward(point, skip)), sorted[skip:]) || r.rank(point, sorted[skip].position) != skip {
			t.Fatalf("it differs around %v from rank %d", point, skip)
		}
	}
}
