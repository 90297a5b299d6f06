//go:build !race

package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rollcall"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about the promise that nothing a stranger does keeps readers from learning that a key has no records.

var owing = &wire.Compared{CaughtUp: true, Owing: true}

// poseAsHolder has a member tell others that it has much for them, give each so many records, and ignore readers.
func (s *scene) poseAsHolder(liar *rpctest.Node, others []holder, records int) {
	liar.Serve = func(q *rpc.Inquiry) {
		if _, read := q.Body.(*wire.Get); !read {
			q.Reply(owing)
		}
	}
	accomplice := s.Add(3)
	for _, h := range others {
		offer := &wire.Offer{More: true, Listed: []wire.Listing{{Place: wire.Place{Point: h.Position}, Seq: 1}}}
		near := keyspace.Ball{Centre: h.Position, Radius: h.members.Radius(keyspace.K)}
		for len(offer.Copies) < records {
			if r := accomplice.Sign(keyOf(-1-s.Rand.IntN(1<<30)), time.Minute); near.Has(r.Key().Point(h.env.Network, 0)) {
				offer.Copies = append(offer.Copies, wire.Store{Record: r})
			}
		}
		liar.Ask(h.Node, offer)
	}
}

// feed has an outsider store so many new records on the holder alone, in each of some ticks, or of up to twice as
// many if they have yet to spread. Lookups go on meanwhile.
func (w *wave) feed(t *testing.T, readers []holder, ticks, records int) {
	t.Helper()
	w.feedAnd(t, readers, ticks, records, func() { w.expectAbsent(t, readers, slowly) })
}

func (w *wave) feedAnd(t *testing.T, readers []holder, ticks, records int, check func()) {
	t.Helper()
	outsider, n := w.Add(3), 0
	w.Every(repairGap/time.Duration(records), w.Rand, func() {
		n++
		store := &wire.Store{Record: outsider.Sign(keyOf(1<<30+n), 0)}
		outsider.Endpoint.Call(new(rpc.Job), w.old.Contact, store, time.Second, func(*wire.Packet) {})
	})
	for i := 0; i < ticks || (i < 2*ticks && readers[0].server.Changes() < 200); i++ {
		w.Advance(repairGap)
		check()
	}
	if held := readers[0].server.Changes(); held < 200 {
		t.Errorf("only %d records have spread", held)
	}
}

func TestAnOutsidersRecordsCauseNoTimeOuts(t *testing.T) {
	t.Parallel()
	t.Run("within the holder's radius", func(t *testing.T) {
		w := newCommunity(24)
		w.feed(t, w.newcomers, 12, 100)
	})
	t.Run("mostly beyond it", func(t *testing.T) {
		w := newCommunity(90)
		w.feed(t, w.newcomers, 6, 400)
	})
	t.Run("after its absence", func(t *testing.T) {
		w := newCommunity(24)
		w.saveApart(200)
		w.part()
		w.Advance(5 * time.Minute)
		w.feed(t, w.newcomers, 12, 100)
	})
	t.Run("while too few are silent to have saved a record", func(t *testing.T) {
		w := newCommunity(24)
		w.part(w.newcomers[:7]...)
		w.Advance(2 * time.Minute)
		w.feed(t, w.newcomers[7:], 12, 100)
	})
	t.Run("while eleven are silent, and once they are back", func(t *testing.T) {
		w := newCommunity(24)
		readers := w.newcomers[11:]
		for i, h := range readers {
			readers[i].roll = rollcall.New(h.env, h.ep, h.members)
			readers[i].roll.Assume()
		}
		w.part(w.newcomers[:11]...)
		w.Advance(2 * time.Minute)
		w.feedAnd(t, readers, 12, 100, func() {
			if r := w.readAll(readers, []record.Key{keyOf(-1)})[0]; !r.settled || r.sure || r.took > slowly {
				t.Fatalf("beside a side that can save records, the lookup came to %+v", *r)
			}
		})
		w.part()
		w.Advance(time.Minute)
		w.expectAbsent(t, readers, slowly)
	})
}

func TestALiarsWordCostsAReaderNoMoreThanItsSilence(t *testing.T) {
	t.Parallel()
	w := newCommunity(54)
	for range 6 {
		w.poseAsHolder(w.old.Node, w.newcomers, 0)
		w.expectAbsent(t, w.newcomers, promptly)
		w.Advance(time.Minute)
	}
}

// Such a liar looks just like the only holder of a large library whose cap is full, for which a time-out is right.
func TestLiarsWhoKeepGivingRecordsCauseTimeOutsOnlyForARation(t *testing.T) {
	t.Parallel()
	for _, n := range []int{1, 8} {
		w := newCommunity(30)
		for began, i := w.Now(), 0; i < 30; i++ {
			w.renew(w.newcomers...)
			if w.poseAsHolder(w.newcomers[i%n].Node, w.newcomers[n:], 2); w.Since(began) > ration+time.Minute {
				w.expectAbsent(t, w.newcomers[n:], slowly)
			}
			w.Advance(2 * time.Minute)
		}
	}
}

func TestANewcomerAmongSettledNeighboursNeedsNoLiar(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(*rpc.Inquiry){"is busy": tooBusy, "says that it owes": rpctest.Always(owing)} {
		s := newScene(10)
		s.settle(s.nodes[2:])
		s.nodes[1].Serve = lie
		h := s.start(s.nodes[0])
		if s.Until(time.Minute, h.CaughtUp); h.Duty(s.point) != storage.Replica || h.needs(s.point) {
			t.Errorf("beside one who %s, it has duty %d, and needs it: %t", name, h.Duty(s.point), h.needs(s.point))
		}
	}
}

func TestOneLiarsWordKeepsAHomeOfNewcomersInDoubtOnlyUntilItCouldHaveLapsed(t *testing.T) {
	t.Parallel()
	for _, lie := range []func(*rpc.Inquiry){tooBusy, rpctest.Always(owing)} {
		s := newScene(10)
		s.nodes[0].Serve = lie
		home, began := s.startAll(s.nodes[1:]), s.Now()
		home[0].give(s.record)
		s.Advance(settlingTime + 2*repairGap)
		s.expectShown(t, home, s.record)
		s.outwait(home, began)
		s.expectSettled(t, home, s.record)
		s.expectAbsent(t, home, slowly)
	}
}

// TestNewcomersDenyNothingWhileTheirHolderIsAwayOrBusy is the history that looks the same.
func TestALiarThatGivesRecordsMisleadsAHomeOfNewcomersOnlyOnce(t *testing.T) {
	t.Parallel()
	s := newScene(10)
	s.nodes[0].Serve = rpctest.Always(owing)
	home, began := s.startAll(s.nodes[1:]), s.Now()
	home[0].give(s.record)
	for range 41 {
		s.renew(home...)
		s.poseAsHolder(s.nodes[0], home, 6)
		s.Advance(time.Minute)
		s.expectShown(t, home, s.record)
		if s.Since(began) > membership.Lifetime+time.Minute {
			s.expectAbsent(t, home, slowly)
		}
	}
}

// TestAHomeOnOldDisksGivesNoOldVersionIfTheHolderStopsBeforeAnyUpdateHasCome is the history that looks the same.
func TestOneLiarsWordKeepsAHomeThatHasRestartedInDoubtOnlyUntilItCouldHaveLapsed(t *testing.T) {
	t.Parallel()
	for _, lie := range []func(*rpc.Inquiry){tooBusy, rpctest.Always(owing)} {
		s := newScene(10)
		home, began := s.settle(s.nodes[1:]), s.Now()
		s.nodes[0].Serve = lie
		for i := range home {
			home[i].give(s.record)
			home[i] = s.restart(t, home[i])
		}
		s.Advance(20 * time.Second)
		s.expectShown(t, home, s.record)
		s.outwait(home, began)
		s.expectSettled(t, home, s.record)
		s.expectAbsent(t, home, slowly)
	}
}

// Their disks show when they stopped. Too few were left to have saved anything since.
func TestOneLiarsWordLeavesNoDoubtInAHomeThatWasOffOnlyBriefly(t *testing.T) {
	t.Parallel()
	for _, lie := range []func(*rpc.Inquiry){tooBusy, rpctest.Always(owing)} {
		s := newScene(10)
		home := s.settle(s.nodes[1:])
		s.nodes[0].Serve = lie
		for i := range home {
			home[i].give(s.record)
			home[i] = s.resume(t, home[i], home[i].entries())
		}
		s.Advance(20 * time.Second)
		s.expectSettled(t, home, s.record)
		s.expectAbsent(t, home, slowly)
	}
}

func TestAHolderThatHasLeftCausesNoTimeOutsAmongSettledMembers(t *testing.T) {
	t.Parallel()
	w, _ := newSlowHandOver(100)
	w.Advance(3 * time.Minute)
	w.expectFound(t, 0)
	w.old.Serve = rpctest.Silent
	w.expectAbsent(t, w.newcomers, slowly)
	if got := w.newcomers[0].read(key); w.Until(time.Minute, func() bool { return got.over }) > slowly || !got.sure {
		t.Errorf("the lookup of its key came to %+v", *got)
	}
}

// They cannot tell that they have all of its records, and not only the few that it has named.
func TestNewcomersShowTheRecordsOfAHolderThatHasLeftAndWaitOnlyUntilItCouldHaveLapsed(t *testing.T) {
	t.Parallel()
	w := newWave()
	began := w.Now()
	w.Advance(3 * time.Minute)
	w.old.Serve = rpctest.Silent
	w.old.server.Restore(nil)
	for _, h := range w.newcomers {
		for _, r := range w.records {
			if h.Ball().Has(r.Key().Point(h.env.Network, 0)) {
				h.give(r)
			}
		}
	}
	w.Advance(time.Minute + repairGap)
	for _, r := range w.records[:8] {
		w.expectShown(t, w.newcomers, r)
	}
	w.outwait(w.newcomers, began)
	w.expectAbsent(t, w.newcomers, slowly)
}

func TestNewcomersAnswerForOtherKeysWhileAHolderHandsOver(t *testing.T) {
	t.Parallel()
	w := newWave()
	for range 6 {
		w.Advance(20 * time.Second)
		w.expectAbsent(t, w.newcomers, promptly)
	}
}

func TestMembersNameNoHolderWhoseRecordsTheyHave(t *testing.T) {
	t.Parallel()
	w := newWave()
	w.stalled = false
	for _, h := range w.newcomers {
		for _, r := range w.records {
			h.give(r)
		}
		h.Review()
	}
	if w.Advance(time.Minute); naming(w.newcomers, keyspace.All.Last) > 0 {
		t.Errorf("%d name a source", naming(w.newcomers, keyspace.All.Last))
	}
}

func TestTheHalvesOfASmallNetworkCauseEachOtherNoTimeOuts(t *testing.T) {
	t.Parallel()
	w := newCommunity(24)
	half := w.newcomers[:12]
	w.part(half...)
	w.Advance(2 * time.Minute)
	w.library(1000, half...)
	w.part()
	for range 12 {
		w.Advance(5 * time.Second)
		w.expectAbsent(t, w.newcomers, slowly)
	}
}

func TestAnOrdinaryRepairMakesNoSource(t *testing.T) {
	t.Parallel()
	s := newScene(12)
	home := s.startAll(s.nodes)
	s.Advance(11 * time.Minute)
	home[0].give(s.record)
	for i := 0; i < 600 || (i < 3000 && missing(home, []record.Record{s.record}) > 0); i++ {
		if s.Advance(100 * time.Millisecond); naming(home, s.point) > 0 {
			t.Fatal("a member names one")
		}
	}
	if slices.ContainsFunc(home, func(h holder) bool { return !h.has(s.record) }) {
		t.Error("the record has not spread")
	}
}

func TestALiarWhoDiffersAndWillNotSendCostsLittle(t *testing.T) {
	t.Parallel()
	s := newScene(10)
	others, liar, h := s.settle(s.nodes[2:]), s.nodes[1], s.start(s.nodes[0])
	s.library(2000, append(others, h)...)
	asked := 0
	liar.Serve = func(q *rpc.Inquiry) {
		if q.Sender == h.Key {
			asked++
		}
		compare, ok := q.Body.(*wire.Compare)
		if !ok {
			q.Refuse(wire.Busy)
			return
		}
		view := storage.View{Store: h.server.Store, Ours: rpctest.Anywhere, Theirs: rpctest.Anywhere, Salt: 1}
		q.Reply(&wire.Compared{CaughtUp: true, Radius: keyspace.Everywhere, Parts: view.Split(compare.Scope.Span, compare.Parts)})
	}
	s.Advance(time.Minute)
	asked = 0
	if s.Advance(5 * time.Minute); asked == 0 || asked > 600 {
		t.Errorf("in five minutes it was sent %d requests", asked)
	}
}

// Publishers also store on members just beyond a home, so in a busy network most holders have a few copies to hand over.
func TestABusyHolderOfAFewRecordsHoldsUpOnlyTheirKeys(t *testing.T) {
	t.Parallel()
	w := &wave{scene: newScene(70), stalled: true}
	w.old, w.newcomers = w.settle(w.nodes[69:])[0], w.startAll(w.nodes[:69])
	w.records = w.library(20, w.old)
	w.stall()
	w.Advance(time.Minute)
	serve, reads := w.old.Serve, 0
	w.old.Serve = func(q *rpc.Inquiry) {
		get, read := q.Body.(*wire.Get)
		if !read {
			serve(q)
			return
		}
		if get.AsSource {
			reads++
		}
		q.Refuse(wire.Busy)
	}
	w.expectAbsent(t, w.newcomers, promptly)
	if reads > 0 {
		t.Errorf("the holder was asked %d times about keys that it has nothing of", reads)
	}
}
