package query

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/marks"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

var key = record.ProvidersOf([]byte("content"))

// patience is that of a gauge which has measured nothing.
const patience = 300 * time.Millisecond

// A scene is a reader, and the members of a network that it lists in full. They hold nothing at first.
type scene struct {
	*rpctest.Network
	Reader
	members *membership.Members
	journal *disk.Journal
	// nodes are the closest to the key first.
	nodes []*rpctest.Node
	// stalled stops the reader's disk.
	stalled bool
}

// newScene with 24 members makes all of them the home of every key.
func newScene(members int) *scene { return sceneIn(rpctest.New(1), members) }

func sceneIn(net *rpctest.Network, members int) *scene {
	us := net.Add(1)
	s := &scene{Network: net, journal: disk.NewJournal(us.Env, new([]disk.Entry))}
	s.nodes = rpctest.Closest(key.Point(us.Env.Network, 0), net.Scatter(members, rpctest.Anywhere))
	m, book := membershiptest.NewGrid(s.nodes).Settle(us)
	s.members, s.Reader = m, Reader{
		Finder: lookup.Finder{Env: us.Env, Endpoint: us.Endpoint, Directory: routing.NewTable(us.Env, m, book)},
		Marks:  marks.New(us.Env, s.journal), Own: func(record.Key) record.Record { return record.Record{} },
	}
	net.Every(5*time.Millisecond, net.Rand, func() {
		if !s.stalled {
			s.journal.Synced(s.journal.Written() - s.journal.Durable())
		}
	})
	s.hold(s.nodes)
	return s
}

// hold has nodes answer honestly that they hold records, the first for longest, at home 0 and the first level.
func (s *scene) hold(nodes []*rpctest.Node, records ...record.Record) {
	store := storage.NewStore(1 << 30)
	for i, r := range records {
		for home := range record.Home(5) {
			store.Put(s.Now().Add(time.Duration(i)*time.Millisecond), storage.Copy{Record: r, Point: key.Point(s.Finder.Env.Network, home)})
		}
	}
	serve(nodes, func(q *rpc.Inquiry) {
		get, ok := q.Body.(*wire.Get)
		if !ok {
			q.Reply(&wire.Found{})
			return
		}
		answer, _ := store.Answer(s.Now(), get, q.Room)
		answer.Replica = true
		q.Reply(answer)
	})
}

// holdBehind has nodes hold records as members do that have not caught up since a restart.
func (s *scene) holdBehind(nodes []*rpctest.Node, records ...record.Record) {
	for _, node := range nodes {
		server := storage.NewServer(node.Env, node.Endpoint, disk.NewJournal(node.Env, new([]disk.Entry)), 1<<30)
		for _, r := range records {
			server.Put(s.Now(), storage.Copy{Record: r, Point: key.Point(node.Env.Network, 0)})
		}
		node.Serve = func(q *rpc.Inquiry) {
			if get, ok := q.Body.(*wire.Get); ok {
				server.ServeGet(q, get, storage.Behind)
			} else {
				q.Reply(&wire.Found{})
			}
		}
	}
}

func serve(nodes []*rpctest.Node, how func(*rpc.Inquiry)) {
	for _, node := range nodes {
		node.Serve = how
	}
}

// versions returns an older and a newer record from each of n new owners.
func (s *scene) versions(n int) (older, newer []record.Record) {
	for _, owner := range s.Scatter(n, rpctest.Anywhere) {
		older, newer = append(older, owner.Sign(key, time.Minute)), append(newer, owner.Sign(key, 0))
	}
	return older, newer
}

func (s *scene) read(q Query) (a Answer, took time.Duration) {
	job := new(rpc.Job)
	q.Key = key
	s.Read(job, q, nil, func(answer Answer) { a = answer })
	took = s.Until(time.Minute, func() bool { return job.Over })
	return a, took
}

// among counts the records that are also in others.
func among(records, others []record.Record) int {
	return len(slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return !slices.Contains(others, r) }))
}

func TestOneHonestHolderOutweighsAnyNumberWithOlderVersions(t *testing.T) {
	// With 1 owner the record comes at once, with 15 it is claimed, and with 100 it is not even listed.
	for _, owners := range []int{1, 15, 100} {
		s := newScene(24)
		older, newer := s.versions(owners)
		s.hold(s.nodes, older...)
		slices.Reverse(newer)
		s.hold(s.nodes[23:], newer...)
		s.nodes[23].Lag = patience / 2
		if a, _ := s.read(Query{}); a.Err != nil || len(a.Records) != min(owners, wire.MaxLimit) || among(a.Records, newer) != len(a.Records) {
			t.Errorf("of %d owners, %d came, %d of them up to date (%v)", owners, len(a.Records), among(a.Records, newer), a.Err)
		}
	}
}

// Replayers may be a quorum, or all who claim to have caught up. They may also list a version and show it only
// when they are asked for it, so that the last phase has nothing to put to the others.
func TestAHolderThatIsCatchingUpOutweighsAnyNumberWithOlderVersions(t *testing.T) {
	for _, c := range []struct {
		replayers, owners int
		coy               bool
	}{{23, 1, false}, {23, 1, true}, {23, 15, false}, {23, 100, false}, {1, 1, false}, {1, 1, true}, {5, 15, true}} {
		s := newScene(24)
		older, newer := s.versions(c.owners)
		s.hold(s.nodes[:c.replayers], older...)
		s.holdBehind(s.nodes[c.replayers:], newer...)
		if replay := s.nodes[0].Serve; c.coy {
			serve(s.nodes[:c.replayers], func(q *rpc.Inquiry) {
				if get, ok := q.Body.(*wire.Get); !ok || get.Limit == 0 {
					replay(q)
					return
				}
				a := &wire.Answer{Replica: true, Whole: true}
				for _, r := range older {
					a.Page = append(a.Page, r.Version())
				}
				q.Reply(a)
			})
		}
		if a, _ := s.read(Query{}); a.Err != nil || len(a.Records) != min(c.owners, wire.MaxLimit) || among(a.Records, newer) != len(a.Records) {
			t.Errorf("%+v: %d came, %d of them up to date (%v)", c, len(a.Records), among(a.Records, newer), a.Err)
		}
	}
}

func TestAStrainedReaderWaitsForTheRecordsThatMostHoldersList(t *testing.T) {
	for lag, want := range map[time.Duration]error{4 * time.Second: nil, time.Minute: ErrTimedOut} {
		s := newScene(24)
		all, _ := s.versions(15)
		s.hold(s.nodes, all...)
		for _, node := range s.nodes {
			honest := node.Serve
			// Each has room for the first record only, and is slow from then on.
			node.Serve = func(q *rpc.Inquiry) {
				if get, ok := q.Body.(*wire.Get); ok && get.Limit > 0 {
					get.Stripe = 0
				} else if ok {
					node.Lag = lag
				}
				honest(q)
			}
		}
		s.Finder.Endpoint.SetBacklog(2 * time.Second)
		s.Advance(2 * time.Second)
		if a, _ := s.read(Query{}); !errors.Is(a.Err, want) || want == nil && len(a.Records) != len(all) {
			t.Errorf("with a lag of %v, %d of %d records came (%v)", lag, len(a.Records), len(all), a.Err)
		}
	}
}

func TestAnUpdateInPlaceOfADeadVersionDoesNotOverfillThePage(t *testing.T) {
	s := newScene(24)
	older, newer := s.versions(3)
	owner := s.Add(2)
	gone := record.Draft{Key: key, Owner: owner.Key, Seq: record.SeqAt(s.Now()) - 1, Withdrawn: true, Expires: s.Now(), Keep: s.Now().Add(time.Hour)}
	withdrawal, _ := gone.Sign(owner.Env.Network, owner.Env.Keys)
	was, back := owner.Sign(key, time.Minute), owner.Sign(key, 0)
	s.hold(s.nodes, was, older[0], older[1])
	s.hold(s.nodes[23:], withdrawal, newer[0], newer[1])
	s.Marks.Raise([]record.Record{was}, func(error) {})
	s.Marks.Raise([]record.Record{back}, func(error) {})
	s.hold(s.nodes[12:23], was, older[1])
	if a, _ := s.read(Query{Limit: 2}); len(a.Records) != 2 || a.Next.After == 0 {
		t.Errorf("%d records came, and the cursor is %v (%v)", len(a.Records), a.Next, a.Err)
	}
}

func TestOneHoldersWithdrawalEndsARecord(t *testing.T) {
	s := newScene(24)
	owner := s.Add(2)
	d := record.Draft{Key: key, Owner: owner.Key, Seq: record.SeqAt(s.Now()), Expires: s.Now(), Keep: s.Now().Add(time.Hour), Withdrawn: true}
	withdrawal, _ := d.Sign(owner.Env.Network, owner.Env.Keys)
	s.hold(s.nodes, owner.Sign(key, time.Minute))
	s.hold(s.nodes[:1], withdrawal)
	if a, _ := s.read(Query{}); !errors.Is(a.Err, ErrNotFound) {
		t.Errorf("%d records came (%v)", len(a.Records), a.Err)
	}
}

func TestNotFoundTakesAnAnswerAndSilenceIsATimeOut(t *testing.T) {
	s := newScene(24)
	if a, _ := s.read(Query{}); !errors.Is(a.Err, ErrNotFound) {
		t.Errorf("from holders with nothing: %v", a.Err)
	}
	for name, how := range map[string]func(*rpc.Inquiry){"silent": rpctest.Silent, "catching up": rpctest.Always(&wire.Answer{Whole: true})} {
		serve(s.nodes, how)
		if a, took := s.read(Query{}); !errors.Is(a.Err, ErrTimedOut) || took > Deadline {
			t.Errorf("from holders who are %s: %v after %v", name, a.Err, took)
		}
	}
}

func TestLiesChangeNoAnswerAndCostAtMostThreeWaits(t *testing.T) {
	for name, lie := range map[string]func(s *scene, real record.Record) *wire.Answer{
		"claim a newer version": func(s *scene, real record.Record) *wire.Answer {
			return &wire.Answer{Page: []record.Version{{Owner: real.Version().Owner, Seq: real.Seq() + 1 + s.Rand.Uint64N(3)}}}
		},
		"claim a page of other owners": func(*scene, record.Record) *wire.Answer {
			a := &wire.Answer{More: true}
			for owner := range record.Tag(wire.MaxLimit) {
				a.Page = append(a.Page, record.Version{Owner: owner, Seq: 1})
			}
			return a
		},
		"forge a newer version": func(s *scene, real record.Record) *wire.Answer {
			d := record.Draft{Key: key, Owner: real.Owner(), Seq: real.Seq() + 1, Expires: real.Expires(), Keep: real.Keep()}
			forged, _ := d.Sign(s.Finder.Env.Network, s.nodes[0].Env.Keys)
			return &wire.Answer{Page: []record.Version{forged.Version()}, Records: []record.Record{forged}}
		},
		"show another key's record": func(s *scene, _ record.Record) *wire.Answer {
			return &wire.Answer{Records: []record.Record{s.nodes[0].Sign(record.ProvidersOf(nil), 0)}}
		},
	} {
		for _, stall := range []bool{false, true} {
			s := newScene(24)
			_, real := s.versions(1)
			s.hold(s.nodes, real...)
			serve(s.nodes[:11], func(q *rpc.Inquiry) {
				if a := lie(s, real[0]); !stall || len(q.Body.(*wire.Get).Have) == 0 {
					a.Replica = true
					q.Reply(a)
				}
			})
			if a, took := s.read(Query{}); !slices.Equal(a.Records, real) || took > 3*patience+2*rpctest.RoundTrip {
				t.Errorf("with liars who %s (stalling: %t), %d records came after %v (%v)", name, stall, len(a.Records), took, a.Err)
			}
		}
	}
}

func TestBluffersCostOneWaitHoweverTheyTakeTurns(t *testing.T) {
	for name, page := range map[string]int{"claim a page of owners": wire.MaxLimit, "wait to be asked about the real one": 0} {
		s := newScene(24)
		_, real := s.versions(1)
		s.hold(s.nodes, real...)
		serve(s.nodes[:11], func(q *rpc.Inquiry) {
			a, get := &wire.Answer{Replica: true}, q.Body.(*wire.Get)
			for owner := range record.Tag(min(get.Limit, page)) {
				a.Page = append(a.Page, record.Version{Owner: owner, Seq: 1})
			}
			for _, have := range get.Have {
				a.Others = append(a.Others, record.Version{Owner: have.Owner, Seq: have.Seq + 1})
			}
			s.After(patience*3/4, func() { q.Reply(a) })
		})
		if a, took := s.read(Query{}); !slices.Equal(a.Records, real) || took > 2*patience {
			t.Errorf("with bluffers who %s, %d records came after %v (%v)", name, len(a.Records), took, a.Err)
		}
	}
}

func TestLiarsWhoClaimWhatOneHolderHasCannotHideIt(t *testing.T) {
	s := newScene(24)
	older, newer := s.versions(15)
	s.hold(s.nodes, newer...)
	honest := s.nodes[0].Serve
	s.hold(s.nodes[1:], older...)
	serve(s.nodes[1:12], func(q *rpc.Inquiry) {
		reply := q.Reply
		q.Reply = func(body wire.Body) {
			body.(*wire.Answer).Records = nil
			reply(body)
		}
		honest(q)
	})
	if a, _ := s.read(Query{}); among(a.Records, newer) != len(newer) {
		t.Errorf("%d of %d records are up to date (%v)", among(a.Records, newer), len(a.Records), a.Err)
	}
}

func TestThePagesAfterTheFirstGiveEveryOwnerOnce(t *testing.T) {
	s := newScene(24)
	all, _ := s.versions(70)
	// No holder has them all.
	s.hold(s.nodes[:12], all[:50]...)
	s.hold(s.nodes[12:], all[20:]...)
	a, _ := s.read(Query{Limit: 8})
	var got []record.Record
	for a.Next != (Cursor{}) && len(got) <= len(all) {
		if a, _ = s.read(Query{Limit: 8, From: a.Next}); a.Err != nil || len(a.Records) > 8 {
			t.Fatalf("a page has %d records (%v)", len(a.Records), a.Err)
		}
		got = append(got, a.Records...)
	}
	if len(got) != len(all) || among(all, got) != len(all) {
		t.Errorf("%d records came, of %d owners", len(got), among(all, got))
	}
}

// The lab weighs pages with the same salt as one, since caches share theirs. It would not see a few salts in the place of many.
func TestEachReadingOfAQuietKeyDrawsItsOwnLottery(t *testing.T) {
	s := newScene(24)
	all, _ := s.versions(30)
	s.hold(s.nodes, all...)
	salts := map[uint32]bool{}
	for range 100 {
		a, _ := s.read(Query{})
		salts[a.Next.Salt] = true
	}
	if len(salts) != 100 {
		t.Errorf("100 readings had %d salts", len(salts))
	}
}

func TestALiarsRecordCannotTakeTheCursorPastOwnersThatWereLeftOut(t *testing.T) {
	s := newScene(24)
	all, _ := s.versions(6)
	page := wire.Page{Limit: 2, After: 1}
	slices.SortFunc(all, func(a, b record.Record) int {
		return cmp.Compare(page.Rank(a.Version().Owner), page.Rank(b.Version().Owner))
	})
	// In the last round the liar shows the lowest rank, which the holder has not been asked about, and the highest.
	tally := newTally(key, page, func(record.Record) error { return nil })
	listed := []record.Version{all[1].Version(), all[2].Version()}
	tally.heard(new(lookup.Peer), new(wire.Get), &wire.Answer{Replica: true, More: true, Page: listed, Records: all[1:2]})
	tally.witnesses[0].asked = []record.Tag{all[5].Version().Owner}
	tally.show([]record.Record{all[0], all[5]})
	if d := tally.result(s.Now()); d.next != page.After || len(d.versions) > 0 {
		t.Errorf("%d records came, and the cursor has passed an owner that is not settled", len(d.versions))
	}
	// Once the holder has spoken of it, the page goes on to the last of the holder's that was shown.
	tally.witnesses[0].asked = append(tally.witnesses[0].asked, all[0].Version().Owner)
	if d := tally.result(s.Now()); d.next != page.Rank(listed[0].Owner) || !slices.Equal(d.versions, all[:2]) {
		t.Errorf("%d records came, and the cursor is not at the last of the holder's that was shown", len(d.versions))
	}
}

func TestThereIsMoreIfALiarsRecordHasPushedAnOwnerOffTheLastPage(t *testing.T) {
	s := newScene(24)
	all, _ := s.versions(2)
	page := wire.Page{Limit: 1, After: 1}
	if page.Rank(all[0].Version().Owner) > page.Rank(all[1].Version().Owner) {
		slices.Reverse(all)
	}
	tally := newTally(key, page, func(record.Record) error { return nil })
	tally.heard(new(lookup.Peer), new(wire.Get), &wire.Answer{Replica: true, Whole: true, Page: []record.Version{all[1].Version()}})
	tally.show(all[:1])
	if tally.result(s.Now()).next == 0 {
		t.Error("the cursor ends before the honest holder's owner")
	}
}

func TestAHolderWhoShowsAnotherKeyAtTheSamePointIsNoLiar(t *testing.T) {
	s := newScene(24)
	ours, _ := s.versions(1)
	foreign := s.Add(7).Sign(record.ProvidersOf([]byte("twin")), 0)
	for _, twins := range []bool{true, false} {
		tally, holder := newTally(key, wire.Page{Limit: 2}, func(record.Record) error { return nil }), new(lookup.Peer)
		tally.twin = func(record.Key) bool { return twins }
		shown := []record.Record{foreign, ours[0]}
		tally.heard(holder, new(wire.Get), &wire.Answer{Replica: true, Whole: true, Page: []record.Version{foreign.Version(), ours[0].Version()}, Records: shown})
		if got := tally.result(s.Now()).versions; holder.Replica != twins || twins && !slices.Equal(got, ours) {
			t.Errorf("with twins %t, the holder is %v and %d records came", twins, holder.Outcome, len(got))
		}
	}
}

func TestNoCallerIsShownARollbackEvenAfterARestart(t *testing.T) {
	s := newScene(24)
	older, newer := s.versions(1)
	s.hold(s.nodes, newer...)
	s.read(Query{})
	saved := s.Marks.Entries()
	s.Marks = marks.New(s.Finder.Env, s.journal)
	for _, e := range saved {
		s.Marks.Restore(e)
	}
	s.hold(s.nodes, older...)
	if a, _ := s.read(Query{}); len(a.Records) > 0 || !errors.Is(a.Err, ErrTimedOut) {
		t.Errorf("%d records came (%v)", len(a.Records), a.Err)
	}
}

func TestNoCallerSeesARecordBeforeItsNumberIsOnDisk(t *testing.T) {
	s := newScene(24)
	_, newer := s.versions(1)
	s.hold(s.nodes, newer...)
	var shown []record.Record
	show := func(records []record.Record) { shown = append(shown, records...) }
	s.stalled = true
	s.Read(new(rpc.Job), Query{Key: key, Early: true}, show, func(a Answer) { show(a.Records) })
	if s.Advance(time.Second); len(shown) > 0 {
		t.Error("a crash could now roll the record back")
	}
	s.stalled = false
	if s.Advance(time.Second); !slices.Equal(shown, slices.Repeat(newer, 2)) {
		t.Errorf("it was shown %d times, and not once early and once in the answer", len(shown))
	}
}

func TestACrowdedHomeIsOutweighedByItsSaltedHomes(t *testing.T) {
	s := newScene(3000)
	older, newer := s.versions(1)
	crowd := s.Scatter(400, keyspace.Ball{Centre: key.Point(s.Finder.Env.Network, 0), Radius: s.members.Radius(membership.HomeSize)})
	for _, sybil := range crowd {
		s.members.Admit(membershiptest.Announce(sybil))
	}
	s.hold(s.nodes, newer...)
	s.hold(append(crowd, s.nodes[:40]...), older...)
	if a, _ := s.read(Query{}); !slices.Equal(a.Records, newer) || !a.Attacked {
		t.Errorf("%d records are up to date, and attacked is %t (%v)", among(a.Records, newer), a.Attacked, a.Err)
	}
}

func TestWhenPacketsAreBeingLostAWitnessIsAskedAgainForWhatItClaimed(t *testing.T) {
	s := newScene(24)
	older, newer := s.versions(1)
	s.hold(s.nodes, older...)
	asked := 0
	serve(s.nodes[:1], func(q *rpc.Inquiry) {
		if asked++; asked == 1 {
			q.Reply(&wire.Answer{Replica: true, Whole: true, Page: []record.Version{newer[0].Version()}})
		} else if asked > 2 {
			q.Reply(&wire.Answer{Replica: true, Whole: true, Records: newer})
		}
	})
	for range 16 {
		s.Finder.Endpoint.Gauge.Begin()
	}
	if a, _ := s.read(Query{}); among(a.Records, newer) != 1 {
		t.Errorf("after %d requests to the only honest holder, its version was not returned (%v)", asked, a.Err)
	}
}
