package publish

import (
	"errors"
	"net/netip"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

var (
	errSilence = errors.New("nobody answers")
	epoch      = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
)

func offering() Intent { return Intent{Key: record.ProvidersOf(nil), Lifetime: time.Hour, Renew: true} }

// A scene is an owner, and 24 members who are the home of every key.
type scene struct {
	*rpctest.Network
	*Publisher
	// holders are the closest to the key of an offering first. Each has a store of its own.
	holders []*rpctest.Node
	stores  map[*rpctest.Node]*storage.Server
	// stalled stops the owner's disk.
	stalled bool
}

func newScene() *scene { return newSceneOf(24) }

// newSceneOf is for a larger network. Each of others adds members who are not holders.
func newSceneOf(members int, others ...func(*rpctest.Network, keyspace.Point) []*rpctest.Node) *scene {
	return sceneOn(rpctest.New(1), members, others...)
}

func sceneOn(net *rpctest.Network, members int, others ...func(*rpctest.Network, keyspace.Point) []*rpctest.Node) *scene {
	us := net.Add(1)
	s := &scene{Network: net, stores: map[*rpctest.Node]*storage.Server{}}
	point := offering().Key.Point(us.Env.Network, 0)
	s.holders = rpctest.Closest(point, net.Scatter(members, rpctest.Anywhere))
	s.behave(s.holders)
	listed := slices.Clone(s.holders)
	for _, add := range others {
		listed = append(listed, add(net, point)...)
	}
	m, book := membershiptest.NewGrid(listed).Settle(us)
	journal := disk.NewJournal(us.Env, new([]disk.Entry))
	s.Publisher = NewPublisher(Needs{
		Finder: lookup.Finder{Env: us.Env, Endpoint: us.Endpoint, Directory: routing.NewTable(us.Env, m, book)}, Journal: journal,
		Mark:      func(_ []record.Record, then func(error)) { journal.WhenDurable(journal.Written(), then) },
		Addresses: func() []netip.AddrPort { return []netip.AddrPort{us.Addr} }, View: view.Sound, TimedOut: func() error { return errSilence },
		AddressInDoubt: no, Member: m.ContactAt, Lists: m.Knows, Heard: us.Env.Now,
		ClockAhead: func() time.Duration { return 0 }, Seen: func(record.Key) uint64 { return 0 },
		Unmark: func(record.Key, uint64) {},
	})
	net.Every(20*time.Millisecond, net.Rand, func() {
		if !s.stalled {
			journal.Synced(journal.Written() - journal.Durable())
		}
	})
	return s
}

// lose silences some holders, and has the polls show that they are gone.
func (s *scene) lose(absent []*rpctest.Node) {
	serve(absent, rpctest.Silent)
	gauge, n := &s.Finder.Endpoint.Gauge, len(s.holders)
	for i := range rpc.History {
		gauge.AssumePoll(rpctest.RoundTrip, i*len(absent)%n >= len(absent))
	}
	gauge.Assume()
}

func no() bool { return false }

// behave makes nodes honest holders that have nothing.
func (s *scene) behave(nodes []*rpctest.Node) {
	for _, node := range nodes {
		journal := disk.NewJournal(node.Env, new([]disk.Entry))
		server := storage.NewServer(node.Env, node.Endpoint, journal, 1<<20)
		s.stores[node], node.Serve = server, func(q *rpc.Inquiry) {
			switch request := q.Body.(type) {
			case *wire.Get:
				server.ServeGet(q, request, storage.Replica)
			case *wire.Audit:
				server.ServeAudit(q, request, func(keyspace.Point) storage.Duty { return storage.Replica })
			case *wire.Reserve:
				server.ServeReserve(request)
			case *wire.Store:
				server.ServeStore(q, request, func(keyspace.Point) storage.Duty { return storage.Replica })
				journal.Synced(journal.Written() - journal.Durable())
			default:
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

// holding counts the nodes that hold r.
func (s *scene) holding(nodes []*rpctest.Node, r record.Record) (n int) {
	for _, node := range nodes {
		if c, ok := s.stores[node].Get(r.Key().Point(s.env.Network, 0), r.Version().Owner); ok && c.Record == r {
			n++
		}
	}
	return n
}

func (s *scene) publish(in Intent) (o Outcome) {
	job := &rpc.Job{Purpose: wire.ForPublish}
	s.Publish(job, in, func(outcome Outcome) { o = outcome })
	s.Until(2*Deadline, func() bool { return job.Over })
	return o
}

// restart replaces the publisher with one that has only the given entries.
func (s *scene) restart(saved []disk.Entry) {
	for _, o := range s.shelf.byPlace.Values() {
		s.Stop(&o.timer)
	}
	s.shelf = shelf{}
	s.Publisher = NewPublisher(s.Needs)
	for _, e := range saved {
		s.Restore(e)
	}
	s.Resume()
}

func TestASavedRecordHasReceiptsFromTheClosestEightWhoSigned(t *testing.T) {
	s := newScene()
	serve(s.holders[:3], rpctest.Silent)
	s.holders[3].Lag = 100 * time.Millisecond
	o := s.publish(offering())
	if o.Err != nil || len(o.Receipts) != record.Quorum || s.holding(s.holders, o.Record) != 21 {
		t.Fatalf("there are %d receipts (%v)", len(o.Receipts), o.Err)
	}
	for i, r := range o.Receipts {
		if r.Peer != s.holders[3+i].Key || !r.Covers(o.Record, s.env.Network, s.env.Verify) {
			t.Errorf("receipt %d is not member %d's", i, 3+i)
		}
	}
}

func TestARecordIsNotCalledSavedWithoutGoodReason(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*scene)
		want  error
	}{
		"nobody answers":                      {func(s *scene) { serve(s.holders, rpctest.Silent) }, errSilence},
		"seven answer":                        {func(s *scene) { serve(s.holders[7:], rpctest.Silent) }, ErrNotSaved},
		"the closest 13 refuse":               {func(s *scene) { serve(s.holders[:13], rpctest.Always(&wire.Refusal{Reason: wire.Full})) }, ErrNotSaved},
		"17 receipts are false":               {func(s *scene) { serve(s.holders[7:], rpctest.Always(&wire.Stored{})) }, ErrNotSaved},
		"the owner may be seeing only Sybils": {func(s *scene) { s.View = func() view.View { return view.View{Unvouched: true} } }, ErrUnintroduced},
		"all sign and none keeps it": {func(s *scene) {
			for _, node := range s.holders {
				node.Serve = func(q *rpc.Inquiry) {
					if store, ok := q.Body.(*wire.Store); ok {
						q.Reply(&wire.Stored{Receipt: store.Record.Acknowledge(node.Env.Network, node.Env.Keys)})
					}
				}
			}
		}, ErrWithheld},
	} {
		s := newScene()
		c.spoil(s)
		began := s.Now()
		if o := s.publish(offering()); !errors.Is(o.Err, c.want) || s.Since(began) > Deadline || s.Totals().Unsaved != 1 {
			t.Errorf("%s: the error is %v after %v", name, o.Err, s.Since(began))
		}
	}
}

func TestAThirdOfTheHomeCannotStopAPublish(t *testing.T) {
	for name, how := range map[string]func(*rpc.Inquiry){
		"are silent": rpctest.Silent, "refuse": rpctest.Always(&wire.Refusal{}), "give false receipts": rpctest.Always(&wire.Stored{}),
	} {
		s := newScene()
		serve(s.holders[:8], how)
		if o := s.publish(offering()); o.Err != nil {
			t.Errorf("when the closest 8 %s: %v", name, o.Err)
		}
	}
}

func TestNoVersionLeavesBeforeItIsOnTheOwnersDisk(t *testing.T) {
	s := newScene()
	s.stalled = true
	if o := s.publish(offering()); o.Err == nil || s.Finder.Endpoint.Counters.Sent[wire.ForPublish].Packets > 0 {
		t.Errorf("requests were sent, or it was saved (%v)", o.Err)
	}
}

func TestAnOwnerWithoutItsDiskSignsAboveWhatItHadSigned(t *testing.T) {
	s := newScene()
	// Its clock was ahead then.
	then := s.Now().Add(5 * time.Minute)
	d := record.Draft{Key: offering().Key, Owner: s.env.Self.Key, Seq: record.SeqAt(then), Expires: then.Add(time.Hour), Keep: then.Add(time.Hour)}
	forgotten, _ := d.Sign(s.env.Network, s.env.Keys)
	s.holders[0].Ask(s.holders[20], &wire.Store{Record: forgotten})
	o := s.publish(offering())
	if o.Err != nil || !o.Record.Supersedes(forgotten) || o.Record.Keep().Before(forgotten.Keep()) || s.holding(s.holders, o.Record) != 24 {
		t.Errorf("the error is %v, or the new version does not outlast the old", o.Err)
	}
}

// short is an offering that is renewed several times before the scene's announcements lapse.
func short() Intent {
	in := offering()
	in.Lifetime = 4 * time.Minute
	return in
}

func TestARecordIsRenewedBeforeItExpiresAndAcrossARestart(t *testing.T) {
	s := newScene()
	s.publish(short())
	for second := 0; second < 15*60; second += 10 {
		if second == 5*60 {
			s.restart(s.InPieces()())
		}
		s.Advance(10 * time.Second)
		if c := slices.Collect(s.stores[s.holders[0]].Briefs(wire.Everything))[0]; !c.Live(s.Now().Add(time.Minute)) {
			t.Fatalf("after %d s the holders' version is about to expire", second)
		}
	}
}

func TestAnOldDiskDoesNotBringBackWhatWasWithdrawn(t *testing.T) {
	s := newScene()
	s.publish(short())
	backup := s.InPieces()()
	s.Advance(time.Second)
	withdrawal := s.publish(Intent{Key: short().Key, Withdraw: true}).Record
	s.restart(backup)
	if s.Advance(5 * time.Minute); s.holding(s.holders, withdrawal) != 24 || s.Totals().Standing > 0 {
		t.Errorf("%d hold the withdrawal, and the totals are %+v", s.holding(s.holders, withdrawal), s.Totals())
	}
}

func TestWhatIsEntrustedIsTriedUntilItIsSaved(t *testing.T) {
	s := newScene()
	serve(s.holders, rpctest.Silent)
	s.Entrust([]Intent{offering()}, func(error) {})
	s.Advance(3 * time.Minute)
	s.behave(s.holders)
	if s.Advance(time.Minute); s.Totals() != (Totals{Standing: 1}) || s.holding(s.holders, s.Latest(offering().Key)) != 24 {
		t.Errorf("the totals are %+v", s.Totals())
	}
}

func TestMembersWhoMissedARecordAreGivenItOnlyIfFewHaveIt(t *testing.T) {
	for away, want := range map[int]int{16: 16, 4: 0} {
		s := newScene()
		absent := s.holders[24-away:]
		s.lose(absent)
		o := s.publish(offering())
		s.Advance(5 * time.Minute)
		s.behave(absent)
		if s.Advance(time.Minute); o.Err != nil || s.holding(absent, o.Record) != want {
			t.Errorf("of %d who were away, %d have the record (%v)", away, s.holding(absent, o.Record), o.Err)
		}
	}
}

func TestAMemberWhoReturnsIsGivenTheLatestVersionAtOnce(t *testing.T) {
	s := newScene()
	absent := s.holders[8:]
	s.publish(offering())
	s.lose(absent)
	latest := s.publish(offering()).Record
	s.behave(absent)
	s.Returned(absent[15].Contact)
	if s.Advance(2 * rpctest.RoundTrip); s.holding(absent[15:], latest) != 1 {
		t.Error("it does not have it")
	}
}

func TestHoldersWhoAlwaysDifferCostABoundedUpload(t *testing.T) {
	const keys = 600
	s := newScene()
	var intents []Intent
	for i := range keys {
		intents = append(intents, Intent{Key: record.ProvidersOf([]byte(strconv.Itoa(i))), Lifetime: 24 * time.Hour, Renew: true})
	}
	s.Entrust(intents, func(error) {})
	s.Until(10*time.Minute, func() bool { return s.Totals().Queued == 0 })
	for _, liar := range s.holders[:5] {
		honest := liar.Serve
		liar.Serve = func(q *rpc.Inquiry) {
			if _, ok := q.Body.(*wire.Audit); ok {
				q.Reply(&wire.Audited{Differs: 1<<32 - 1})
			} else {
				honest(q)
			}
		}
	}
	const span = 10 * time.Minute
	before := s.Finder.Endpoint.Counters.Sent[wire.ForRepair].Bytes
	s.Advance(span)
	rate := float64(s.Finder.Endpoint.Counters.Sent[wire.ForRepair].Bytes-before) / span.Seconds()
	if t.Logf("audits send %.0f bytes a second", rate); rate > 1000 || s.Totals() != (Totals{Standing: keys}) {
		t.Errorf("the totals are %+v", s.Totals())
	}
}

func TestSignersWhoIgnoreAuditsHaveAnUpdateOfferedOnlyAFewTimes(t *testing.T) {
	s := newScene()
	stores := 0
	for _, liar := range s.holders[:18] {
		honest := liar.Serve
		liar.Serve = func(q *rpc.Inquiry) {
			if _, ok := q.Body.(*wire.Store); ok && liar == s.holders[0] {
				stores++
			}
			if _, ok := q.Body.(*wire.Audit); !ok {
				honest(q)
			}
		}
	}
	lasting := offering()
	lasting.Lifetime = 24 * time.Hour
	s.publish(lasting)
	s.publish(lasting)
	stores = 0
	s.Advance(time.Hour)
	if stores == 0 || stores > 4 {
		t.Errorf("it is offered %d times in an hour", stores)
	}
}

func TestASybilThatHearsOfANewKeyFirstCannotGetAheadOfItsProvider(t *testing.T) {
	s := newScene()
	sybil, honest, accomplices := s.holders[0], s.holders[1:], s.Scatter(wire.MaxLimit, rpctest.Anywhere)
	sybil.Serve = func(q *rpc.Inquiry) {
		store, ok := q.Body.(*wire.Store)
		if !ok {
			return
		}
		// Its link takes no time at all.
		for _, accomplice := range accomplices {
			decoy := accomplice.Sign(store.Record.Key(), 0)
			for _, node := range honest {
				s.stores[node].Put(s.Now().Add(-rpctest.RoundTrip), storage.Copy{Record: decoy, Point: decoy.Key().Point(s.env.Network, 0)})
			}
		}
	}
	r := s.publish(offering()).Record
	for _, node := range honest {
		a, _ := s.stores[node].Answer(s.Now(), &wire.Get{Point: r.Key().Point(s.env.Network, 0), Page: wire.Page{Limit: 2}}, wire.MaxDatagram)
		if !a.More || a.Page[0] != r.Version() {
			t.Fatalf("a holder's page is %v, and the provider is %v", a.Page, r.Version())
		}
	}
}

func TestAVersionThatIsOfferedAgainGoesBeyondTheFirstEightWhoSign(t *testing.T) {
	s := newSceneOf(96)
	r := s.publish(offering()).Record
	// Of the home only nine are left, who may be Sybils. Those beyond it are who readers will turn to.
	beyond := slices.DeleteFunc(slices.Clone(s.holders), func(node *rpctest.Node) bool { return s.holding([]*rpctest.Node{node}, r) > 0 })
	serve(s.holders[9:len(s.holders)-len(beyond)], rpctest.Silent)
	s.Reoffer(time.Time{})
	if s.Advance(time.Minute); s.holding(beyond, r) == 0 {
		t.Error("nobody beyond the home has it")
	}
}

func TestAnOwnerNoticesWithinAMinuteThatTheHomeOfAnEarlierUpdateHasLostIt(t *testing.T) {
	for seed := range uint64(5) {
		for _, later := range []int{32, 128} {
			if !rescues(sceneOn(rpctest.New(1+seed), 480), later) {
				t.Errorf("with seed %d no member has the update that %d others have followed", 1+seed, later)
			}
		}
	}
}

func TestAnOwnerOfUpdatesInVeryManyHomesNoticesThatOneHasLostItsUpdate(t *testing.T) {
	if !rescues(newSceneOf(2400), 128) {
		t.Error("no member has the update, so readers get what the backups have")
	}
}

// rescues reports whether an update is back a minute after its holders have lost it, when so many have been made elsewhere since.
func rescues(s *scene, others int) bool {
	s.publish(offering())
	update := s.publish(offering()).Record
	point := update.Key().Point(s.env.Network, 0)
	for i, later := 0, 0; later < others; i++ {
		other := offering()
		if other.Key = record.ProvidersOf([]byte(strconv.Itoa(i))); other.Key.Point(s.env.Network, 0).Depth(point) == 0 {
			s.publish(other)
			s.publish(other)
			later++
		}
	}
	s.behave(slices.DeleteFunc(slices.Clone(s.holders), func(node *rpctest.Node) bool { return s.holding([]*rpctest.Node{node}, update) == 0 }))
	s.Advance(time.Minute)
	return s.holding(s.holders, update) > 0
}

func TestARenewalThatIsAboutToLapseDoesNotWaitForANewKey(t *testing.T) {
	s, brief, stuck := newScene(), offering(), offering()
	brief.Lifetime, stuck.Key = 20*time.Second, record.ProvidersOf([]byte{1})
	s.publish(brief)
	for _, holder := range s.holders {
		honestly := holder.Serve
		holder.Serve = func(q *rpc.Inquiry) {
			if store, ok := q.Body.(*wire.Store); !ok || store.Record.Key() != stuck.Key {
				honestly(q)
			}
		}
	}
	s.View = func() view.View { return view.View{Holding: view.CatchingUp} }
	s.Entrust([]Intent{stuck}, func(error) {})
	s.Until(Deadline, func() bool { return !s.Latest(brief.Key).Live(s.env.Now()) })
	if !s.Latest(brief.Key).Live(s.env.Now()) {
		t.Error("it has expired")
	}
}
