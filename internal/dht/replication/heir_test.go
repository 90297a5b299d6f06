package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// provide has n new owners store a record on the holders, gap apart, and returns the owners in that order.
func (s *scene) provide(holders []holder, n int, gap time.Duration) (owners []record.Tag) {
	for _, owner := range s.Scatter(n, rpctest.Anywhere) {
		store := &wire.Store{Record: owner.Sign(key, 0)}
		for _, h := range holders {
			if h.Ball().Has(s.point) {
				owner.Endpoint.Call(new(rpc.Job), h.Contact, store, time.Second, func(*wire.Packet) {})
			}
		}
		owners = append(owners, store.Record.Version().Owner)
		s.Advance(gap)
	}
	s.Advance(time.Second)
	return owners
}

// order returns the key's owners, the one held longest first.
func (s *scene) order(h holder) (owners []record.Tag) {
	for _, c := range h.server.Oldest(s.point, 0, len(h.server.At(s.point))) {
		owners = append(owners, c.Place().Owner)
	}
	return owners
}

// lie has holders say that the given owners came first, long ago and from one subnet.
func lie(holders []holder, owners []record.Tag) {
	for _, h := range holders {
		honest := h.Serve
		h.Serve = func(q *rpc.Inquiry) {
			recall, ok := q.Body.(*wire.Recall)
			if !ok {
				honest(q)
				return
			}
			reply := new(wire.Recalled)
			for i := range recall.Limit {
				reply.Tenures = append(reply.Tenures, wire.Tenure{Owner: owners[i%len(owners)], Age: 1 << 39, Source: 1})
			}
			q.Reply(reply)
		}
	}
}

func TestANewHolderLearnsTheOrderAndSourcesThatMostOfTheHomeGives(t *testing.T) {
	t.Parallel()
	// With 3 owners, they come closer together than honest holders' replies do. With 150, the poll has several pages.
	for owners, gap := range map[int]time.Duration{3: 2 * time.Millisecond, 150: time.Second} {
		s := newScene(25)
		holders := s.settle(s.nodes[1:])
		want := s.provide(holders, owners, gap)
		for i, h := range holders {
			h.Lag = time.Duration(i) * 5 * time.Millisecond
		}
		lie(holders[:11], want[owners-2:])
		h := s.start(s.nodes[0])
		h.Review()
		if s.Advance(2 * time.Minute); !slices.Equal(s.order(h), want) {
			t.Errorf("it has %d owners in another order", owners)
		}
		if !slices.EqualFunc(h.server.At(s.point), holders[23].server.At(s.point), func(a, b storage.Copy) bool { return a.Source == b.Source }) {
			t.Errorf("it has other sources for %d owners", owners)
		}
	}
}

func TestTheOrderOutlastsHoldersWhoAreReplacedHalfAtATime(t *testing.T) {
	t.Parallel()
	s := newScene(24)
	holders := s.settle(s.nodes)
	want := s.provide(holders, 12, 10*time.Millisecond)
	lie(holders[18:], want[10:])
	for generation := range 6 {
		s.Advance(3 * time.Minute) // Nobody renews an announcement here, so all must be over within the life of one.
		for i := generation % 2; i < 18; i += 2 {
			holders[i] = s.start(s.nodes[i])
			holders[i].Review()
		}
	}
	s.Advance(time.Minute)
	for i, h := range holders[:18] {
		if !slices.Equal(s.order(h), want) {
			t.Errorf("holder %d has %d owners in another order", i, len(s.order(h)))
		}
	}
}

func TestAHolderThatSawWhoCameFirstIsNotOutvoted(t *testing.T) {
	t.Parallel()
	s := newScene(24)
	holders := s.settle(s.nodes)
	want := s.provide(holders, 1, 0)
	want = append(want, s.provide(holders[1:], 3, time.Second)...)
	lie(holders[1:], want[1:])
	if s.Advance(5 * time.Minute); len(s.order(holders[0])) != 4 || s.order(holders[0])[0] != want[0] {
		t.Error("liars have put their owners ahead, or they were never pulled")
	}
}

func TestRecordsStoredOnAPeerBeforeItIsAReplicaAreNotFirstThere(t *testing.T) {
	t.Parallel()
	s := newScene(25)
	holders := s.settle(s.nodes[1:])
	want := s.provide(holders, 1, time.Second)
	h, attacker := s.start(s.nodes[0]), s.Add(5)
	decoy := &wire.Store{Record: attacker.Sign(key, 0)}
	for _, to := range append(holders, h) {
		attacker.Ask(to.Node, decoy)
	}
	h.server.At(s.point)[0].Since -= 2 * newFor.Milliseconds()
	h.Review()
	if s.Advance(time.Minute); !slices.Equal(s.order(h), append(want, decoy.Record.Version().Owner)) {
		t.Error("the attacker is first")
	}
}

func TestAFloodThatCameAllAtOnceStaysBehindThoseBeforeIt(t *testing.T) {
	t.Parallel()
	s := newScene(25)
	holders := s.settle(s.nodes[1:])
	first := s.provide(holders, 2, time.Second)
	var flood []record.Record
	for _, owner := range s.Scatter(200, rpctest.Anywhere) {
		flood = append(flood, owner.Sign(key, 0))
	}
	for _, h := range holders {
		s.Rand.Shuffle(len(flood), func(i, j int) { flood[i], flood[j] = flood[j], flood[i] })
		for _, r := range flood {
			h.give(r)
			h.server.Redate(wire.Place{Point: s.point, Owner: r.Version().Owner}, s.Now().UnixMilli()+s.Rand.Int64N(500))
		}
	}
	s.Advance(time.Minute)
	late := s.provide(holders, 1, 0)[0]
	h := s.start(s.nodes[0])
	h.Review()
	s.Advance(3 * time.Minute)
	if c, _ := h.server.Get(s.point, late); !slices.Equal(s.order(h)[:2], first) || c.Source == 0 {
		t.Errorf("the first owners have lost their places, or the poll did not get past the flood (source %d)", c.Source)
	}
}

func TestInventedKeysCauseFewPolls(t *testing.T) {
	t.Parallel()
	s := newScene(3)
	holders, polls := s.settle(s.nodes), 0
	honest := holders[1].Serve
	holders[1].Serve = func(q *rpc.Inquiry) {
		if _, ok := q.Body.(*wire.Recall); ok && q.Sender == holders[0].Key {
			polls++
		}
		honest(q)
	}
	for _, owner := range s.Scatter(2, rpctest.Anywhere) {
		for i := range 600 {
			holders[1].give(owner.Sign(record.ProvidersOf([]byte{byte(i), byte(i >> 8)}), 0))
		}
	}
	const watched = 10 * time.Minute
	if s.Advance(watched); polls < pollBurst || float64(polls) > pollBurst+pollsPerSecond*watched.Seconds() {
		t.Errorf("there were %d polls", polls)
	}
}

func (h holder) onDisk() (entries []disk.Entry) {
	for b := range h.server.Briefs(wire.Everything) {
		c, _ := h.server.Get(b.Point, b.Place().Owner)
		entries = append(entries, c.Entry())
	}
	return entries
}

// restart starts a holder again from what it has on disk.
func (s *scene) restart(t *testing.T, h holder) holder {
	t.Helper()
	h.FallBehind()
	entries := h.onDisk()
	h.server.Restore(nil) // The earlier life's timers go on.
	h = s.start(h.Node)
	for _, e := range entries {
		if err := h.server.Load(h.env.Network, e); err != nil {
			t.Fatal(err)
		}
	}
	h.Review()
	return h
}

func TestWhoCameFirstIsNotForgottenInARestart(t *testing.T) {
	t.Parallel()
	s := newScene(24)
	holders := s.settle(s.nodes)
	want := s.provide(holders, 1, time.Second)
	liars := holders[:3]
	for i := 3; i < len(holders); i++ {
		holders[i] = s.restart(t, holders[i])
		s.Advance(time.Second)
	}
	late := s.provide(liars, 1, 0)
	lie(liars, late)
	for _, h := range holders[3:] {
		h.enqueue(liars[0].Contact)
	}
	s.Advance(3 * time.Minute)
	for i, h := range holders[3:] {
		if !slices.Equal(s.order(h), append(want, late...)) {
			t.Fatalf("holder %d has %d owners, or the liars' first", i, len(s.order(h)))
		}
	}
}

func TestNoSingleVoterDecidesWhoCameFirst(t *testing.T) {
	t.Parallel()
	s := newScene(17)
	holders := s.settle(s.nodes)
	first := s.Add(2).Sign(key, 0)
	for _, h := range holders {
		h.give(first)
	}
	s.Advance(time.Second)
	late := s.provide(holders[:1], 1, 0)
	lie(holders[:1], late)
	for _, h := range holders[1:] {
		h.enqueue(holders[0].Contact)
	}
	s.Advance(5 * time.Minute)
	for i, h := range holders[1:] {
		if s.order(h)[0] != first.Version().Owner {
			t.Fatalf("at holder %d the liar is first", i)
		}
	}
}

func TestTheSeniorsOfAPopularKeyOutlastTheirHoldersBesideThousandsOfSharedKeys(t *testing.T) {
	t.Parallel()
	s := newScene(12)
	s.quota = 22 << 20
	holders := s.settle(s.nodes)
	want := s.provide(holders, 40, 100*time.Millisecond)
	for _, owner := range s.Scatter(2, rpctest.Anywhere) {
		for n := range 2000 {
			for _, h := range holders {
				h.server.HoldLast(&wire.Store{Record: owner.Sign(keyOf(n), 0)}, keyOf(n).Point(h.env.Network, 0), h.Contact)
			}
		}
	}
	for i := range holders {
		holders[i].server.Restore(nil)
		holders[i] = s.restart(t, holders[i])
		s.Advance(15 * time.Second)
	}
	s.Advance(time.Minute)
	for i, h := range holders {
		if !slices.Equal(s.order(h), want) {
			t.Fatalf("holder %d has %d owners in another order", i, len(s.order(h)))
		}
	}
}

func TestAHolderThatHasYetToLearnTheOrderStillSaysSoAfterARestart(t *testing.T) {
	t.Parallel()
	s := newScene(8)
	h := s.settle(s.nodes[:1])[0]
	for _, node := range s.nodes[1:] {
		node.Serve = rpctest.Always(&wire.Compared{CaughtUp: true, Radius: h.radius})
	}
	for _, owner := range s.Scatter(2, rpctest.Anywhere) {
		h.give(owner.Sign(key, 0))
	}
	h = s.restart(t, h)
	if s.Advance(30 * time.Second); !h.CaughtUp() {
		t.Fatal("it has not caught up")
	}
	if _, refused := s.nodes[1].Ask(h.Node, &wire.Recall{Point: s.point, Limit: 2}).(*wire.Refusal); !refused {
		t.Error("it gives the order in which repair brought them")
	}
}

func TestWhoCameFirstIsHandedOverWithAKey(t *testing.T) {
	t.Parallel()
	s := newScene(200)
	holders := s.settle(s.nodes)
	old := holders[191:]
	var want []record.Tag
	for _, owner := range s.Scatter(30, rpctest.Anywhere) {
		r := owner.Sign(key, 0)
		for _, h := range old {
			h.server.HoldLast(&wire.Store{Record: r}, s.point, owner.Contact)
		}
		want = append(want, r.Version().Owner)
		s.Advance(10 * time.Millisecond)
	}
	s.Advance(5 * time.Minute)
	for i, h := range holders[:keyspace.K] {
		if !slices.Equal(s.order(h), want) {
			t.Errorf("member %d has %d owners in another order", i, len(s.order(h)))
		}
	}
}

func TestTheSourcesOfOwnersWhoCameByRepairAreLearnedUnderAKnownKey(t *testing.T) {
	t.Parallel()
	s := newScene(22)
	holders := s.settle(s.nodes)
	want := s.provide(holders, 25, 10*time.Millisecond)
	s.provide(holders[:9], 15, 0)
	s.Advance(2 * time.Minute)
	for i, h := range holders {
		same := slices.EqualFunc(h.server.At(s.point), holders[0].server.At(s.point), func(a, b storage.Copy) bool { return a.Source == b.Source })
		if !same || !slices.Equal(s.order(h)[:25], want) {
			t.Fatalf("holder %d has the sources: %t, or another order", i, same)
		}
	}
}

func TestLiarsWhoNameNobodyDoNotMakeANewHolderForgetTheOrder(t *testing.T) {
	t.Parallel()
	s := newScene(25)
	holders := s.settle(s.nodes[1:])
	want := s.provide(holders, 30, time.Second)
	for _, h := range holders[:13] {
		honest := h.Serve
		h.Serve = func(q *rpc.Inquiry) {
			if _, ok := q.Body.(*wire.Recall); ok {
				q.Reply(new(wire.Recalled))
			} else {
				honest(q)
			}
		}
	}
	h := s.start(s.nodes[0])
	h.Review()
	if s.Advance(5 * time.Minute); !slices.Equal(s.order(h), want) {
		t.Error("it has the owners in another order")
	}
}

// Two histories bring a newcomer the same records and the same votes: 13 holders say that one of two owners came first,
// and 11 that the other did. In one the 11 lie, and in the other the 13 do. The home is no denser than most, so nothing
// tells them apart, and the newcomer goes by the majority, which is honest far more often.
func TestAHomeThatIsMostlyHonestGivesANewHolderTheTrueOrder(t *testing.T) {
	t.Parallel()
	s := newScene(25)
	holders := s.settle(s.nodes[1:])
	owners := s.Scatter(2, rpctest.Anywhere)
	records := []record.Record{owners[0].Sign(key, 0), owners[1].Sign(key, 0)}
	for turn := range records {
		for i, h := range holders {
			h.server.HoldLast(&wire.Store{Record: records[(turn+i/13)%2]}, s.point, h.Contact)
		}
		s.Advance(time.Second)
	}
	h := s.start(s.nodes[0])
	h.Review()
	if s.Advance(2 * time.Minute); len(s.order(h)) != 2 {
		t.Fatal("it has not caught up")
	}
	if s.order(h)[0] != records[0].Version().Owner {
		t.Error("11 liars among 24 have put the last provider first")
	}
}

func TestAFewLiarsCannotMakeAWholeHomeDoubtWhomItSawFirst(t *testing.T) {
	t.Parallel()
	for name, arrive := range map[string]func(s *scene, h holder, first, late record.Record){
		"they race the first Store, whose place is reserved": func(s *scene, h holder, first, late record.Record) {
			h.server.ServeReserve(&wire.Reserve{Commitment: wire.CommitmentTo(first)})
			s.Advance(time.Millisecond)
			h.give(late)
			h.store(first, storage.Replica)
		},
		"the home was unsure when the first Store came": func(s *scene, h holder, first, late record.Record) {
			h.store(first, storage.Unsure)
			s.Advance(time.Millisecond)
			h.give(late)
		},
	} {
		s := newScene(24)
		holders, first, late := s.settle(s.nodes), s.nodes[23].Sign(key, 0), s.nodes[0].Sign(key, 0)
		lie(holders[:5], []record.Tag{late.Version().Owner})
		for _, h := range holders {
			arrive(s, h, first, late)
		}
		s.Advance(10 * time.Minute)
		if slices.ContainsFunc(holders[5:], func(h holder) bool { return s.order(h)[0] != first.Version().Owner }) {
			t.Errorf("if %s, the liars come first", name)
		}
	}
}

// store has h serve a Store at once.
func (h holder) store(r record.Record, duty storage.Duty) {
	q := &rpc.Inquiry{Packet: &wire.Packet{Header: wire.Header{Sender: h.Key}, Position: h.Position}, Addr: h.Addr, Reply: func(wire.Body) {}}
	h.server.ServeStore(q, &wire.Store{Record: r}, func(keyspace.Point) storage.Duty { return duty })
}

// A holder that is unsure cannot tell that a key is new, and so does not take its first owner for the first.
func TestWhoCameFirstIsHandedOverWithAKeyThatWasBornAmongTheUnsure(t *testing.T) {
	t.Parallel()
	s := newScene(200)
	all := s.grid
	s.grid = membershiptest.NewGrid(s.nodes[180:])
	holders := s.settle(s.nodes[180:])
	for _, h := range holders {
		honest := h.Serve
		h.Serve = func(q *rpc.Inquiry) {
			if store, ok := q.Body.(*wire.Store); ok {
				h.server.ServeStore(q, store, func(keyspace.Point) storage.Duty { return storage.Unsure })
			} else {
				honest(q)
			}
		}
	}
	want := s.provide(holders, 30, 10*time.Millisecond)
	s.Advance(2 * time.Minute)
	s.grid = all
	for _, old := range holders {
		h := s.settle([]*rpctest.Node{old.Node})[0]
		for _, e := range old.onDisk() {
			h.server.Load(h.env.Network, e)
		}
	}
	home := s.settle(s.nodes[:180])[:keyspace.K]
	s.Advance(5 * time.Minute)
	for i, h := range home {
		if !slices.Equal(s.order(h), want) {
			t.Errorf("member %d has %d owners in another order", i, len(s.order(h)))
		}
	}
}
