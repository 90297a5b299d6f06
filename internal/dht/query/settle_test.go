package query

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// sign returns a version of an owner's that was issued and expires at the given distances from now. One that expires as it is issued is a withdrawal.
func (s *scene) sign(owner *rpctest.Node, issued, expires time.Duration) record.Record {
	d := record.Draft{
		Key: key, Owner: owner.Key, Seq: record.SeqAt(s.Now().Add(issued)),
		Expires: s.Now().Add(expires), Keep: s.Now().Add(2 * time.Hour), Withdrawn: issued == expires,
	}
	r, _ := d.Sign(owner.Env.Network, owner.Env.Keys)
	return r
}

// walk reads page after page as Node.Find does, and returns the records and the error that ended it, if any.
func (s *scene) walk(limit int) (all []record.Record, err error) {
	q := Query{Limit: limit}
	for range 200 {
		a, _ := s.read(q)
		if all, q.From = append(all, a.Records...), a.Next; a.Err != nil && (len(all) == 0 || !errors.Is(a.Err, ErrNotFound)) {
			return all, a.Err
		}
		if a.Next.After == 0 {
			return all, nil
		}
	}
	return all, errors.New("the cursor never ends")
}

// tamper has nodes serve as before, but for what change does to each Get and its answer. It drops the answer by returning false.
func tamper(nodes []*rpctest.Node, change func(*wire.Get, *wire.Answer) bool) {
	for _, node := range nodes {
		before := node.Serve
		node.Serve = func(q *rpc.Inquiry) {
			if get, ok := q.Body.(*wire.Get); ok {
				reply := q.Reply
				q.Reply = func(body wire.Body) {
					if change(get, body.(*wire.Answer)) {
						reply(body)
					}
				}
			}
			before(q)
		}
	}
}

// listOnly is for tamper. It leaves the records out of a first answer, as if they were too long, and loses the follow-ups while lost says so.
func listOnly(lost func() bool) func(*wire.Get, *wire.Answer) bool {
	return func(get *wire.Get, a *wire.Answer) bool {
		if get.Limit > 0 {
			a.Records = nil
		}
		return get.Limit > 0 || !lost()
	}
}

func always() bool { return true }

func TestWhatMostHoldersListOutlastsTheirSilence(t *testing.T) {
	for silence, want := range map[time.Duration]error{4 * time.Second: nil, time.Minute: ErrTimedOut} {
		for _, replayers := range []int{0, 1, 7} {
			s := newScene(24)
			older, newer := s.versions(5)
			s.hold(s.nodes, newer...)
			back := s.Now().Add(silence)
			tamper(s.nodes, listOnly(func() bool { return s.Now().Before(back) }))
			s.hold(s.nodes[:replayers], older[0])
			if a, _ := s.read(Query{}); !errors.Is(a.Err, want) || want == nil && among(a.Records, newer) != len(newer) {
				t.Errorf("after a silence of %v, with %d replayers, %d records came, %d of them up to date (%v)",
					silence, replayers, len(a.Records), among(a.Records, newer), a.Err)
			}
		}
	}
}

// The honest holders have too many owners to list the withdrawal, so they tell of it only when they are asked.
func TestAnOwnerThatMostHoldersHaveNotSpokenOfIsNotSettled(t *testing.T) {
	s := newScene(24)
	_, real := s.versions(100)
	old, withdrawal := s.withdrawn()
	s.hold(s.nodes, append(slices.Clone(real), withdrawal)...)
	back := s.Now().Add(4 * time.Second)
	tamper(s.nodes, func(get *wire.Get, _ *wire.Answer) bool { return get.Limit > 0 || !s.Now().Before(back) })
	s.hold(s.nodes[:6], old)
	if a, _ := s.read(Query{}); slices.Contains(a.Records, old) || among(a.Records, real) != wire.MaxLimit {
		t.Errorf("%d real records came, of %d (%v)", among(a.Records, real), len(a.Records), a.Err)
	}
}

func TestALinkThatPassesFewRequestsStillGetsTheWholePage(t *testing.T) {
	s := newScene(24)
	_, all := s.versions(18)
	s.hold(s.nodes, all...)
	var passed time.Time
	tamper(s.nodes, listOnly(func() bool {
		if s.Since(passed) < 100*time.Millisecond {
			return true
		}
		passed = s.Now()
		return false
	}))
	if a, _ := s.read(Query{}); among(a.Records, all) != len(all) {
		t.Errorf("%d of %d records came (%v)", len(a.Records), len(all), a.Err)
	}
}

// mostFallSilent reads a key of which 16 holders list a version and then fall silent, while 8 have the one before.
func mostFallSilent(s *scene, before record.Record, listed record.Version) (Answer, time.Duration) {
	s.hold(s.nodes, before)
	serve(s.nodes[8:], func(q *rpc.Inquiry) {
		if q.Body.(*wire.Get).Limit > 0 {
			q.Reply(&wire.Answer{Replica: true, Whole: true, Page: []record.Version{listed}})
		}
	})
	return s.read(Query{})
}

// Two histories look alike here. Either the 16 are placed IDs that bluff, and the key must be found. Or they are honest,
// their answers had no room for this record, and all 16 fell silent for good just after listing it, while the 8 replay.
// A time-out would let 16 placed IDs hide any key, so the 8 are believed. The next test has the bounds of that.
func TestIDsThatOutnumberTheHonestHoldersCannotHideAKeyByBluffing(t *testing.T) {
	s := newScene(24)
	older, newer := s.versions(1)
	// The 16 are liars, and the newer version has never been published.
	if a, took := mostFallSilent(s, older[0], newer[0].Version()); !slices.Equal(a.Records, older) || took > 5*time.Second {
		t.Errorf("%d records came after %v (%v)", len(a.Records), took, a.Err)
	}
}

// readPastReplayers has 16 honest holders give a first answer and then fall silent for a time, while 8 replay. It
// returns how many owners came up to date, and how many old.
func readPastReplayers(seed uint64, owners int, silence time.Duration) (fresh, old int) {
	return readPast(8, seed, owners, silence)
}

func readPast(replayers int, seed uint64, owners int, silence time.Duration) (fresh, old int) {
	net := rpctest.New(seed)
	net.FullSignatures = true
	s := sceneIn(net, 24)
	older, newer := s.versions(owners)
	s.hold(s.nodes, newer...)
	back := s.Now().Add(silence)
	tamper(s.nodes, func(get *wire.Get, _ *wire.Answer) bool { return get.Limit > 0 || !s.Now().Before(back) })
	s.hold(s.nodes[:replayers], older...)
	a, _ := s.read(Query{})
	return among(a.Records, newer), among(a.Records, older)
}

// Between them the first answers carry the records of a page, so their holders may then fall silent for good.
func TestEightReplayersAreNotBelievedWhenAllHonestHoldersFallSilent(t *testing.T) {
	const briefly = 2500 * time.Millisecond
	for _, c := range []struct {
		owners  int
		silence time.Duration
	}{{1, time.Hour}, {2, time.Hour}, {5, time.Hour}, {wire.MaxLimit / 2, time.Hour}, {wire.MaxLimit, briefly}} {
		if fresh, old := readPastReplayers(1, c.owners, c.silence); fresh != c.owners {
			t.Errorf("of %d owners, %d came up to date and %d old", c.owners, fresh, old)
		}
	}
}

func TestEightReplayersAreNotBelievedOnAFullPageWhenAllHonestHoldersFallSilent(t *testing.T) {
	outdated, missed := 0, 0
	for seed := range uint64(300) {
		fresh, old := readPastReplayers(seed, wire.MaxLimit, time.Hour)
		outdated, missed = outdated+old, missed+wire.MaxLimit-fresh
	}
	if missed > 300*wire.MaxLimit/100 {
		t.Errorf("%d owners came old or not at all, which is over one in a hundred", missed)
	}
	if outdated > 0 {
		t.Errorf("%d owners of 300 pages came old", outdated)
	}
}

// Holders who list a version and never show it look like bluffers, who must not hold a page up. So ten replayers can
// now and then pass an old version, but only if no honest holder comes back.
func TestTenReplayersWinHardlyAnyOwnerOfAFullPageAndNoneIfAHolderComesBack(t *testing.T) {
	const pages = 300
	outdated := 0
	for seed := range uint64(pages) {
		_, old := readPast(10, seed, wire.MaxLimit, time.Hour)
		outdated += old
		if seed%10 != 0 {
			continue
		}
		if _, old := readPast(10, seed, wire.MaxLimit, 2500*time.Millisecond); old > 0 {
			t.Errorf("%d owners came old, though their holders were back", old)
		}
	}
	if outdated > pages*wire.MaxLimit/100 {
		t.Errorf("%d owners of %d pages came old", outdated, pages)
	}
}

func TestReplayersAreNotBelievedWhenTheReadersLinkGoesDown(t *testing.T) {
	s := newScene(24)
	older, newer := s.versions(1)
	s.hold(s.nodes, newer...)
	tamper(s.nodes, listOnly(always))
	s.hold(s.nodes[:11], older...)
	tamper(s.nodes[:11], func(get *wire.Get, _ *wire.Answer) bool { return get.Limit > 0 })
	if a, _ := s.read(Query{}); !errors.Is(a.Err, ErrTimedOut) {
		t.Errorf("%d records came (%v)", len(a.Records), a.Err)
	}
}

// A liar has the holders list a version of its own and then replaces that, with one that is dated as far ahead as they allow or further.
func TestAVersionFromTheFutureDoesNotPutTheHonestHoldersOut(t *testing.T) {
	for _, ahead := range []time.Duration{network.Skew + time.Minute, 3 * network.Skew} {
		s := newScene(24)
		old, withdrawal := s.withdrawn()
		trap := s.Add(3)
		listed, later := s.sign(trap, -time.Second, time.Hour), s.sign(trap, ahead, time.Hour)
		s.hold(s.nodes, later, withdrawal)
		tamper(s.nodes, func(get *wire.Get, a *wire.Answer) bool {
			if get.Limit > 0 {
				a.Page, a.Records = []record.Version{listed.Version()}, nil
			}
			return true
		})
		// It lists the old record where it takes no place, and shows it last.
		s.spinOut(s.nodes[0], []record.Version{old.Version()}, func(a *wire.Answer) { a.Records = append(a.Records, old) })
		tamper(s.nodes[:1], func(get *wire.Get, a *wire.Answer) bool {
			if get.Limit > 0 {
				a.Records = []record.Record{later}
			}
			return true
		})
		a, _ := s.read(Query{Explain: true})
		lied := 0
		for _, step := range a.Steps {
			if step.Outcome.String() == "lied" {
				lied++
			}
		}
		if slices.Contains(a.Records, old) || lied > 1 || errors.Is(a.Err, ErrTimedOut) {
			t.Errorf("%v ahead: %d holders are called liars, and the withdrawn record came: %t (%v)", ahead, lied, slices.Contains(a.Records, old), a.Err)
		}
	}
}

func TestAFirstPageOfDeadOwnersLeadsOnToTheLive(t *testing.T) {
	s := newScene(24)
	owner := s.Add(3)
	_, live := s.versions(12)
	s.hold(s.nodes, append([]record.Record{s.sign(owner, -time.Minute, time.Hour)}, live...)...)
	s.hold(s.nodes[:1], s.sign(owner, 0, 0))
	if got, err := s.walk(1); among(live, got) != len(live) {
		t.Errorf("%d of %d live owners came (%v)", among(live, got), len(live), err)
	}
}

func TestTheCursorDoesNotJumpOverOwnersWhoseRecordsAreDatedAhead(t *testing.T) {
	for _, ahead := range []time.Duration{network.Skew + time.Minute, 3 * network.Skew} {
		s := newScene(24)
		_, real := s.versions(60)
		_, bait := s.versions(30)
		held := slices.Clone(real)
		for _, owner := range s.Scatter(20, rpctest.Anywhere) {
			held = append(held, s.sign(owner, owner.Env.Rules.MaxLifetime+ahead, time.Hour))
		}
		s.hold(s.nodes, held...)
		tamper(s.nodes[:1], func(get *wire.Get, a *wire.Answer) bool {
			highest := bait[0]
			for _, r := range bait {
				if get.Rank(r.Version().Owner) > get.Rank(highest.Version().Owner) {
					highest = r
				}
			}
			*a = wire.Answer{Replica: true, Whole: true, Records: []record.Record{highest}}
			return true
		})
		for range 5 {
			if got, err := s.walk(0); among(real, got) != len(real) {
				t.Fatalf("%v ahead: %d of %d owners came (%v)", ahead, among(real, got), len(real), err)
			}
		}
	}
}

// The liar pads each later page, and takes the padding back round by round, so that honest owners move onto the page when no round is left.
func TestPaddingThatIsTakenBackHidesNobodyFromTheCursor(t *testing.T) {
	s := newScene(24)
	_, real := s.versions(33)
	s.hold(s.nodes, real...)
	padders := s.Scatter(6, rpctest.Anywhere)
	var since time.Time
	s.nodes[0].Serve = func(q *rpc.Inquiry) {
		a, get := &wire.Answer{Replica: true}, q.Body.(*wire.Get)
		if get.Limit > 0 {
			for _, owner := range padders {
				a.Records = append(a.Records, s.sign(owner, -time.Millisecond, time.Hour))
			}
			since = s.Now()
			q.Reply(a)
			return
		}
		for _, owner := range padders[:[]int{1, 2, 6}[min(int(s.Since(since)/(patience/2)), 2)]] {
			a.Records = append(a.Records, s.sign(owner, 0, 0))
		}
		s.After(patience/2, func() { q.Reply(a) })
	}
	for range 20 {
		if got, err := s.walk(0); among(real, got) != len(real) {
			t.Fatalf("%d of %d owners came (%v)", among(real, got), len(real), err)
		}
	}
}

func TestALaterPageWaitsForTheOwnersThatMostHoldersList(t *testing.T) {
	s := newScene(24)
	_, real := s.versions(30)
	s.hold(s.nodes, real...)
	tamper(s.nodes, listOnly(always))
	if a, _ := s.read(Query{From: Cursor{Salt: 1, After: 1}}); !errors.Is(a.Err, ErrTimedOut) {
		t.Errorf("%d records came, and the cursor is %v (%v)", len(a.Records), a.Next, a.Err)
	}
}

// Once its honest peers are gone or out of reach, a reader that knows the rest for liars times out.
func TestAHolderThatIsCaughtInAFollowUpIsNotBelievedAloneLater(t *testing.T) {
	for _, forges := range []bool{true, false} {
		s := newScene(24)
		older, newer := s.versions(1)
		d := record.Draft{Key: key, Owner: newer[0].Owner(), Seq: newer[0].Seq() + 1, Expires: newer[0].Expires(), Keep: newer[0].Keep()}
		forged, _ := d.Sign(s.Finder.Env.Network, s.nodes[0].Env.Keys)
		serve(s.nodes[:1], func(q *rpc.Inquiry) {
			a := &wire.Answer{Replica: true, Whole: true}
			if q.Body.(*wire.Get).Limit > 0 {
				a.Page = []record.Version{forged.Version()}
			} else if forges {
				a.Records = []record.Record{forged}
			}
			q.Reply(a)
		})
		s.read(Query{})
		s.holdBehind(s.nodes)
		s.hold(s.nodes[:1], older...)
		if a, _ := s.read(Query{}); !errors.Is(a.Err, ErrTimedOut) {
			t.Errorf("forging %t: %d records came (%v)", forges, len(a.Records), a.Err)
		}
	}
}

func TestARecordThatOnlyTheHoldersClocksAllowIsFound(t *testing.T) {
	s := newScene(24)
	r := s.sign(s.Add(3), network.Skew*3/2, time.Hour)
	s.hold(s.nodes, r)
	if a, _ := s.read(Query{}); !slices.Contains(a.Records, r) {
		t.Errorf("%d records came (%v)", len(a.Records), a.Err)
	}
}

// They list real records of their own beside one that does not exist, and show none until the reader asks everyone.
func TestBluffersWhoAreMostOfAHomeGainNothingByMakingSomeClaimsGood(t *testing.T) {
	for _, showable := range []int{1, 18} {
		s := newScene(24)
		_, real := s.versions(1)
		_, theirs := s.versions(showable)
		s.hold(s.nodes, real...)
		s.hold(s.nodes[9:], theirs...)
		began, called := s.Now(), false
		tamper(s.nodes[:9], func(*wire.Get, *wire.Answer) bool {
			called = called || s.Since(began) > 2*time.Second
			return true
		})
		for _, liar := range s.nodes[9:] {
			serve := liar.Serve
			liar.Serve = func(q *rpc.Inquiry) { s.After(time.Millisecond, func() { serve(q) }) }
		}
		tamper(s.nodes[9:], func(get *wire.Get, a *wire.Answer) bool {
			if get.Limit > 0 {
				a.Page, a.Records = append(a.Page, record.Version{Owner: 1, Seq: 1}), nil
			}
			return get.Limit > 0 || called && len(a.Records) > 0
		})
		if a, took := s.read(Query{}); !slices.Contains(a.Records, real[0]) || took > 5*time.Second {
			t.Errorf("with %d to show, %d records came after %v (%v)", showable, len(a.Records), took, a.Err)
		}
	}
}

// The others who answer are no replicas, like the ring beyond a home that is busy.
func TestWhatTheFewHoldersWhoAreHeardListIsNotDropped(t *testing.T) {
	for withholders := range 2 {
		s := newScene(24)
		_, saved := s.versions(1)
		s.hold(s.nodes[:3], saved...)
		tamper(s.nodes[:3], listOnly(always))
		serve(s.nodes[3:], rpctest.Always(&wire.Answer{}))
		serve(s.nodes[3:3+withholders], rpctest.Always(&wire.Answer{Replica: true, Whole: true}))
		if all, err := s.walk(0); !errors.Is(err, ErrTimedOut) {
			t.Errorf("with %d who withhold it, %d records came (%v)", withholders, len(all), err)
		}
	}
}
