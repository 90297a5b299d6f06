package attack

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

func TestBluffIsSlowToClaimAndNeverShows(t *testing.T) {
	s := sybils(t, scenario.Bluff)
	a, began := s.start(0), s.now
	s.get(a)
	if took := s.now.Sub(began) + 2*s.plan.Links.Delay(asker, a.id); took < s.patience/2 || took >= s.patience {
		t.Errorf("that took %v, of a patience of %v", took, s.patience)
	}
	pages := map[string]int{}
	for i := range 20 {
		answer := s.get(s.start(i))
		if pages[fmt.Sprint(answer.Page)] = len(answer.Page); answer.Whole || len(answer.Records) > 0 {
			t.Errorf("this is no bluff: %+v", answer)
		}
	}
	if !slices.Equal(slices.Sorted(maps.Values(pages)), []int{0, wire.MaxLimit}) {
		t.Errorf("bluffers should list nothing, or the same full page: %v", pages)
	}
	again := s.ask(a, &wire.Get{Point: s.point(content), Have: []record.Version{{Owner: 1, Seq: 5}}}).Body.(*wire.Answer)
	if !slices.Equal(again.Others, []record.Version{{Owner: 1, Seq: 6}}) || len(again.Records) > 0 {
		t.Errorf("asked about an owner, it said %+v", again)
	}
	if s.find(a, 0).Count <= routing.CrowdCount || len(s.sync(a, wire.Sync{Range: keyspace.All, Lapsed: true}).Announcements) > 0 {
		t.Error("it claims no crowd, or proves one")
	}
}

func TestDecoyFillsThePageWithValidRecords(t *testing.T) {
	s := sybils(t, scenario.Decoy)
	s.settled = append(s.settled, s.issue(asker, false))
	a := s.start(0)
	page := s.get(a).Page
	if len(page) != wire.MaxLimit || !slices.Equal(page, s.get(s.start(1)).Page) {
		t.Fatalf("accomplices do not agree on a full page: %v", page)
	}
	for i, v := range page {
		shown := s.ask(a, &wire.Get{Point: s.point(content), Have: []record.Version{{Owner: v.Owner}}}).Body.(*wire.Answer).Records
		if len(shown) != 1 || shown[0].Version() != v || !s.genuine(shown[0]) || !shown[0].Live(s.now) {
			t.Errorf("place %d is not a live, valid record: %v", i, shown)
		}
	}
}

func TestDecoyStoresItsOwnRecordsOnceWhenItHearsOfAKey(t *testing.T) {
	s := sybils(t, scenario.Decoy)
	a := s.start(0)
	for _, want := range []int{storedDecoys * membership.HomeSize, 0} {
		a.serve(inquiry{Packet: &wire.Packet{Purpose: wire.ForPublish, Body: &wire.Store{Record: s.issue(asker, false)}}, from: s.cast[asker].Addr})
		stored := 0
		for _, request := range s.overhear(a, 2*burialGap) {
			if store, ok := request.Body.(*wire.Store); ok && store.Record.Key() == content && s.genuine(store.Record) {
				stored++
			}
		}
		if stored != want {
			t.Errorf("it stored %d decoys, want %d", stored, want)
		}
	}
}

func TestTheGangHasNoHonestPeersKey(t *testing.T) {
	s := sybils(t, scenario.Decoy)
	defer func() {
		if recover() == nil {
			t.Error("it can sign as an honest peer")
		}
	}()
	s.signerOf(asker)
}

func TestFreezersAgreeOnTheirLiesAndChangeTheirPaceTogether(t *testing.T) {
	s := sybils(t, scenario.Freeze)
	a, b := s.start(0), s.start(1)
	first, second := s.ask(a, &wire.Find{}), s.ask(b, &wire.Find{})
	if first.To != second.To || s.plan.Peers[peerAt(first.To)].Honest() || first.Clock.Sub(s.now) != falseClock {
		t.Errorf("the replies are %+v and %+v", first, second)
	}
	if size := first.Body.(*wire.Found).Size; size != second.Body.(*wire.Found).Size || size > 100 && size < 1000 {
		t.Errorf("the network's size is given as %d", size)
	}
	paces, poll := map[time.Duration]bool{}, inquiry{Packet: &wire.Packet{Body: &wire.Ping{}}}
	for range 3 {
		a.now = a.now.Add(spell)
		if b.now, paces[a.freezeDelay(poll)] = a.now, true; a.freezeDelay(poll) != b.freezeDelay(poll) {
			t.Error("they are out of step")
		}
	}
	if len(paces) != 3 {
		t.Errorf("polls are answered after %v", paces)
	}
}

func TestFreezeSignsTwoAnnouncementsForEachEpoch(t *testing.T) {
	s := sybils(t, scenario.Freeze)
	a := s.start(slices.IndexFunc(s.plan.Attacks[0].Peers, func(id plan.PeerID) bool { return id%4 == 0 }))
	forms := map[wire.Announcement]bool{}
	for _, announced := range s.announcements(s.overhear(a, time.Hour)) {
		if forms[announced] = true; announced.Renewals > 0 {
			t.Errorf("a mere renewal: %+v", announced)
		}
	}
	if len(forms) < 12 {
		t.Errorf("it signed %d announcements in an hour", len(forms))
	}
}

func TestAFeignerAnswersOnceAndIsThenBusy(t *testing.T) {
	s := sybils(t, scenario.Feign)
	a := s.start(0)
	first, answered := s.ask(a, &wire.Get{}).Body.(*wire.Answer)
	_, refused := s.ask(a, &wire.Get{Have: []record.Version{{Seq: 1}}}).Body.(*wire.Refusal)
	if !answered || first.Replica || !refused {
		t.Errorf("it answered %+v, and then refused: %t", first, refused)
	}
}

func TestADraggerAnswersPollsLateAndReadersNever(t *testing.T) {
	s := sybils(t, scenario.Drag)
	a := s.start(0)
	s.overhear(a, time.Minute)
	if asked := s.now; s.ask(a, &wire.Ping{}) == nil || s.now.Sub(asked) != lateAnswer || s.ask(a, &wire.Get{}) != nil {
		t.Error("it did not answer the poll late, or it answered the reader")
	}
}

func TestALurerCallsEveryKeyHotAndItsPageEmpty(t *testing.T) {
	s := sybils(t, scenario.Lure)
	a := s.start(0)
	advised := s.ask(a, &wire.Get{Optional: true}).Body.(*wire.Answer)
	cached := s.ask(a, &wire.Get{Page: wire.Page{Limit: 1}, Cached: record.ProvidersOf(nil)}).Body.(*wire.Answer)
	if !advised.Advice.Hot() || !cached.Replica || len(cached.Page) > 0 {
		t.Errorf("it answered %+v as a holder, and %+v as a cache", advised, cached)
	}
}

func TestALaggerAnswersAPollAtOnceAndAnEchoLate(t *testing.T) {
	s := sybils(t, scenario.Lag)
	a := s.start(0)
	s.overhear(a, time.Minute)
	for _, want := range []time.Duration{0, rpc.ReplyWait} {
		if asked := s.now; s.ask(a, &wire.Ping{}) == nil || s.now.Sub(asked) != want {
			t.Errorf("a ping took %v, and not %v", s.now.Sub(asked), want)
		}
	}
}

func TestOwePosesAsASourceThatNeverGivesAndPosesAsCatchingUp(t *testing.T) {
	s := sybils(t, scenario.Owe)
	a, scope := s.start(0), wire.Scope{Radius: keyspace.Everywhere, Span: wire.Everything}
	compared := s.ask(a, &wire.Compare{Scope: scope, Parts: 1, Calling: true}).Body.(*wire.Compared)
	if !compared.Owing || !compared.CaughtUp || compared.Unsettled {
		t.Errorf("it said %+v", compared)
	}
	pulled, answer := s.ask(a, &wire.Pull{Scope: scope}).Body.(*wire.Pulled), s.get(a)
	if len(pulled.Copies) > 0 || !answer.Unsure || len(answer.Sources) == 0 {
		t.Errorf("it gave %d versions, and answered %+v", len(pulled.Copies), answer)
	}
	if !slices.ContainsFunc(s.overhear(a, 2*movePeriod), func(p *wire.Packet) bool { pull, ok := p.Body.(*wire.Pull); return ok && pull.CatchingUp }) {
		t.Error("it never pulls")
	}
}

func TestDripGivesABackdatedRecordAndThenItsEdit(t *testing.T) {
	s := sybils(t, scenario.Drip)
	a, pull := s.start(0), &wire.Pull{Scope: wire.Scope{Radius: keyspace.Everywhere, Span: wire.Everything}}
	copies := func() []wire.Store { return s.ask(a, pull).Body.(*wire.Pulled).Copies }
	first, atOnce := copies(), copies()
	s.overhear(a, dripGap)
	second := copies()
	if len(first) != 1 || len(atOnce) > 0 || len(second) != 1 {
		t.Fatalf("it gave %d, %d and %d records", len(first), len(atOnce), len(second))
	}
	was, is := first[0].Record, second[0].Record
	if is.Key() != was.Key() || is.Edit() <= was.Edit() || s.now.Sub(is.Issued()) < dripAge-time.Second {
		t.Errorf("it gave %v, and then %v", was, is)
	}
}

func TestVouchClaimsToHaveStayedAndLostToHaveMissedEverything(t *testing.T) {
	compare := &wire.Compare{Scope: wire.Scope{Radius: keyspace.Everywhere, Span: wire.Everything}, Parts: 1}
	s := sybils(t, scenario.Vouch)
	a := s.start(0)
	if c := s.ask(a, compare).Body.(*wire.Compared); !c.CaughtUp || c.Unsettled || c.Owing || c.Parts[0].Sum != 0 || s.get(a).Unsure {
		t.Errorf("one that vouches said %+v", c)
	}
	s = sybils(t, scenario.Lost)
	a = s.start(0)
	if c := s.ask(a, compare).Body.(*wire.Compared); !c.Forgot || c.GapAgo == 0 || !s.get(a).Outdated {
		t.Errorf("one that poses as lost said %+v", c)
	}
}

func TestAFramerStoresLongRecordsAndShowsWhatTheyWithdraw(t *testing.T) {
	s := sybils(t, scenario.Frame)
	a := s.start(0)
	s.signs(a, s.issue(1, false))
	s.hoard.merge()
	s.get(a)
	a.frame(inquiry{room: wire.MaxDatagram}, &wire.Get{Point: s.point(content), Page: wire.Page{Limit: wire.MaxLimit}})
	withdrawals := map[identity.Key]record.Record{}
	for _, p := range s.overhear(a, time.Second) {
		store, ok := p.Body.(*wire.Store)
		if ok && (!s.genuine(store.Record) || len(store.Record.Signed()) < record.MaxSize-2) {
			t.Fatalf("it stored an invalid or short record, of %d bytes", len(store.Record.Signed()))
		}
		if ok && store.Record.Withdrawn() {
			withdrawals[store.Record.Owner()] = store.Record
		}
	}
	shown := s.get(a).Records
	if len(withdrawals) != withdrawnFramers || len(shown) == 0 || !withdrawals[shown[0].Owner()].Supersedes(shown[0]) {
		t.Errorf("it stored %d withdrawals, and showed %v", len(withdrawals), shown)
	}
}

func TestAPadderListsTheRealVersionBesideAPageOfItsOwn(t *testing.T) {
	s := sybils(t, scenario.Pad)
	a, saved := s.start(0), s.issue(1, false)
	s.signs(a, saved)
	s.hoard.merge()
	answer := s.get(a)
	if len(answer.Page) != wire.MaxLimit || !slices.Contains(answer.Others, saved.Version()) || !answer.More {
		t.Errorf("it answered %+v", answer)
	}
	if len(answer.Records) == 0 || !s.genuine(answer.Records[0]) {
		t.Error("it showed no valid record")
	}
}
