package attack

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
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
}

func TestListsNameOnlyTheClosestAccomplices(t *testing.T) {
	for _, behaviour := range []string{scenario.Misroute, scenario.Withhold, scenario.Replay, scenario.Decoy} {
		s := sybils(t, behaviour)
		began, found := s.now, s.find(s.start(0), s.point(content))
		if want := s.byDistance(s.point(content), s.plan.Attacks[0].Peers)[:membership.HomeSize]; !found.Whole || !slices.Equal(found.Contacts, want) {
			t.Errorf("%s: the list is not of the closest accomplices: %+v", behaviour, found)
		}
		if pong := s.ask(s.start(0), &wire.Ping{}); s.now != began || pong.To != s.cast[asker].Addr || !pong.Clock.Equal(began) {
			t.Errorf("%s: it plays with time or addresses: %+v after %v", behaviour, pong, s.now.Sub(began))
		}
	}
}

func TestGossipShowsOnlyAccomplicesAndOnlyToANewcomer(t *testing.T) {
	s := sybils(t, scenario.Misroute)
	a := s.start(0)
	synced := s.sync(a, wire.Sync{Range: keyspace.All, Filter: make([]byte, 280)})
	if len(synced.Announcements) < 7 || synced.Through == keyspace.All.Last {
		t.Errorf("a newcomer is not given a full page and the promise of more: %+v", synced)
	}
	for _, shown := range synced.Announcements {
		if !s.authentic(shown) || !membership.Live(shown, s.now) || s.plan.Peers[peerAt(shown.Addrs[wire.IPv4])].Honest() {
			t.Errorf("%+v is no accomplice's live announcement", shown)
		}
	}
	synced = s.sync(a, wire.Sync{Range: keyspace.All, Filter: bytes.Repeat([]byte{0x55}, 280)})
	if len(synced.Announcements) > 0 || !synced.Covers || synced.Through != keyspace.All.Last {
		t.Errorf("an old hand is not told that it lacks nothing: %+v", synced)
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

func TestReplayServesTheOldestInASaltedHomeToo(t *testing.T) {
	s := sybils(t, scenario.Replay)
	a, first, second := s.start(0), s.issue(asker, false), s.issue(asker, false)
	s.ask(a, &wire.Store{Record: first})
	s.ask(a, &wire.Store{Record: second, Home: 3})
	s.Confer()
	answer := s.ask(a, &wire.Get{Point: content.Point(s.network, 3), Page: wire.Page{Limit: 1}}).Body.(*wire.Answer)
	if !slices.Equal(answer.Records, []record.Record{first}) {
		t.Errorf("it served %+v", answer)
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
			h.note(s.network, &wire.Store{Record: r})
		}
		h.merge()
		return h.page(s.point(content), wire.MaxLimit)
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
	s.settled = append(s.settled, r)
	for range 30 {
		stored := s.ask(a, &wire.Store{Record: r}).Body.(*wire.Stored)
		if !stored.Missed.IsZero() {
			lies["superseded"] = !s.genuine(stored.Missed) && stored.Missed.Supersedes(r)
		} else if (record.Receipt{Peer: a.self.Key, Signature: stored.Receipt}).Covers(r, s.network, identity.Verify) {
			t.Fatal("a good receipt")
		}
		answer := s.get(a)
		if len(answer.Page) > 0 && len(answer.Records) == 0 {
			lies["bare claim"] = true
		}
		for _, forged := range answer.Records {
			if lies["altered"] = forged.Owner() == r.Owner(); s.genuine(forged) {
				t.Fatal("a genuine record")
			}
		}
		for _, forged := range s.sync(a, wire.Sync{Range: keyspace.All}).Announcements {
			if lies["moved"] = true; s.authentic(forged) {
				t.Fatal("an authentic announcement")
			}
		}
		for _, c := range s.find(a, s.point(content)).Contacts {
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
	}
	for _, lie := range []string{"superseded", "bare claim", "altered", "moved", "invented key", "wrong address", "false position"} {
		if !lies[lie] {
			t.Errorf("never told: %s", lie)
		}
	}
}

func TestARequestForAnotherPeerIsAnsweredBusy(t *testing.T) {
	s := sybils(t, scenario.Forge)
	a, codec := s.start(0), wire.NewCodec(s.network, s.keys(asker))
	a.Wake(s.now)
	s.sent()
	request, err := codec.Seal(nil, &wire.Packet{Header: wire.Header{ID: 7, Sender: s.cast[asker].Key}, To: s.cast[a.id].Addr, Body: &wire.Ping{}}, s.cast[1].Key)
	if err != nil {
		t.Fatal(err)
	}
	a.Receive(s.now, s.cast[asker].Addr, request)
	if h, err := codec.Peek(s.sent()[0].Data); err != nil || !h.Busy || h.ID != 7 {
		t.Errorf("the reply is %+v, %v", h, err)
	}
}

func TestStallAnswersAtTheLastMomentOrNever(t *testing.T) {
	s := sybils(t, scenario.Stall)
	a, waits := s.start(0), map[time.Duration]bool{}
	for range 40 {
		if asked := s.now; s.ask(a, &wire.Find{}) == nil {
			waits[never] = true
		} else {
			waits[s.now.Sub(asked)+2*s.plan.Links.Delay(asker, a.id)+margin] = true
		}
	}
	if len(waits) != 3 || !waits[never] || !waits[s.patience] || !waits[rpc.ReplyWait] {
		t.Errorf("the asker waited, margin included, for %v", waits)
	}
}

func TestALingererHasItsWholeListFetchedAndNeverShowsWhatItClaims(t *testing.T) {
	s := sybils(t, scenario.Linger)
	a, began := s.start(0), s.now
	sample := s.ask(a, &wire.Find{Sample: true}).Body.(*wire.Found)
	if int(sample.Count) <= wire.SampleShare*wire.MaxSample || s.now.After(began) {
		t.Errorf("its sample counts %d members, after %v", sample.Count, s.now.Sub(began))
	}
	answer := s.ask(a, &wire.Get{Page: wire.Page{Limit: 1}}).Body.(*wire.Answer)
	took := s.now.Sub(began) + 2*s.plan.Links.Delay(asker, a.id)
	if len(answer.Page) == 0 || took < lookup.FollowUpTime(s.patience)-time.Millisecond {
		t.Fatalf("it claims %v, after %v", answer.Page, took)
	}
	if s.ask(a, &wire.Get{Have: answer.Page}) != nil {
		t.Error("it answers a follow-up")
	}
}

func TestAnAttackerNeverLetsItsAnnouncementLapse(t *testing.T) {
	for _, behaviour := range []string{scenario.Stall, scenario.Freeze} {
		for _, start := range []func(*stage, int) *Attacker{(*stage).start, (*stage).startSettled} {
			s := sybils(t, behaviour)
			a := start(s, 1)
			// This outlasts a chain.
			for range 2*membership.ChainLength/3 + 4 {
				announced := s.announcements(s.overhear(a, membership.RenewalPeriod*3/2))
				if len(announced) == 0 || !membership.Live(announced[len(announced)-1], s.now.Add(5*time.Minute)) {
					t.Fatalf("%s: by %v, it has announced only %+v", behaviour, s.now.Sub(s.cfg.Epoch), announced)
				}
			}
		}
	}
}

func TestARealPeerListsAnAttacker(t *testing.T) {
	for _, behaviour := range []string{scenario.Withhold, scenario.Freeze} {
		s := sybils(t, behaviour)
		a := s.start(1)
		neighbour := s.byDistance(a.self.Position, s.honestPeers(false))[0]
		s.honest = s.honest.in(keyspace.Range{First: neighbour.Position, Last: neighbour.Position})
		if p := s.meet(a, peerAt(neighbour.Addr), time.Second); !slices.Contains(slices.Collect(p.Contacts()), s.cast[a.id]) {
			t.Errorf("%s: not listed", behaviour)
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
	if !slices.Equal(s.get(a).Records, []record.Record{second}) {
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
		if !slices.Equal(s.find(s.start(0), point).Contacts, s.byDistance(point, attack.Peers)[:membership.HomeSize]) {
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
		if !slices.Equal(slices.Collect(r.outward(point, skip)), sorted[skip:]) {
			t.Fatalf("it differs around %v from rank %d", point, skip)
		}
	}
}
