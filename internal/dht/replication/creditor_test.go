package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func (s *scene) startAll(nodes []*rpctest.Node) (holders []holder) {
	for _, node := range nodes {
		holders = append(holders, s.start(node))
	}
	return holders
}

func unsureOf(holders []holder, point keyspace.Point) int {
	return len(slices.DeleteFunc(slices.Clone(holders), func(h holder) bool { return h.Duty(point) != storage.Unsure }))
}

// boast is the reply of one who says that it owes a version at point, and more.
func boast(point keyspace.Point) *wire.Compared {
	return &wire.Compared{CaughtUp: true, Owing: true, More: true, Listed: []wire.Listing{{Place: wire.Place{Point: point}, Seq: 1}}}
}

// A wave is newcomers who have all joined the one holder of a library. They refuse every Offer while stalled is set.
type wave struct {
	*scene
	old       holder
	newcomers []holder
	records   []record.Record
	stalled   bool
}

func newWave() *wave {
	w := &wave{scene: newScene(70), stalled: true}
	w.old, w.newcomers = w.settle(w.nodes[69:])[0], w.startAll(w.nodes[:69])
	w.records = w.library(600, w.old)
	w.stall()
	return w
}

func (w *wave) stall() {
	for _, h := range w.newcomers {
		serve := h.Serve
		h.Serve = func(q *rpc.Inquiry) {
			if _, offer := q.Body.(*wire.Offer); offer && w.stalled {
				q.Refuse(wire.Busy)
			} else {
				serve(q)
			}
		}
	}
}

// denied counts the records that no newcomer has, and of whose keys most replicas are sure.
func (w *wave) denied() (n int) {
	for _, r := range w.records {
		point, lead := r.Key().Point(w.old.env.Network, 0), 0
		for _, h := range w.newcomers {
			if duty := h.Duty(point); duty == storage.Replica {
				lead++
			} else if duty >= storage.Unsure {
				lead--
			}
		}
		if lead > 0 && !slices.ContainsFunc(w.newcomers, func(h holder) bool { return h.has(r) }) {
			n++
		}
	}
	return n
}

func (w *wave) expectNoDenial(t *testing.T, lasts time.Duration) {
	t.Helper()
	for began := w.Now(); w.Since(began) < lasts; {
		if w.Advance(5 * time.Second); w.denied() > 0 {
			t.Fatalf("after %v, readers would be told that %d keys have nothing", w.Since(began), w.denied())
		}
	}
}

func (w *wave) expectEnd(t *testing.T) {
	t.Helper()
	w.stalled = false
	if w.expectNoDenial(t, time.Minute); unsureOf(w.newcomers, w.point) > 0 || homeless(w.newcomers, w.records, 1) > 0 {
		t.Errorf("in the end %d are unsure, and %d records have not come", unsureOf(w.newcomers, w.point), homeless(w.newcomers, w.records, 1))
	}
}

func TestNewcomersWaitForAHolderThatIsAwayOrBusy(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]func(*rpc.Inquiry){"silent": rpctest.Silent, "busy": rpctest.Always(&wire.Refusal{Reason: wire.Busy})} {
		t.Run(name, func(t *testing.T) {
			w := newWave()
			w.expectNoDenial(t, 30*time.Second)
			serve := w.old.Serve
			w.old.Serve = away
			w.expectNoDenial(t, 3*time.Minute)
			w.old.Serve = serve
			w.expectEnd(t)
		})
	}
}

func TestNewcomersWaitForAHolderThatRestarts(t *testing.T) {
	t.Parallel()
	w := newWave()
	w.expectNoDenial(t, 30*time.Second)
	w.old = w.restart(t, w.old)
	w.old.radius = 0
	if _, owing := w.old.courier.called(w.newcomers[0].ID, wire.Scope{}, 1); !owing {
		t.Error("before it knows its place, it says that it owes nothing")
	}
	w.expectNoDenial(t, time.Minute)
	w.expectEnd(t)
}

func TestNewcomersWhoRestartInTheMiddleOfAHandOverGoOnWaiting(t *testing.T) {
	t.Parallel()
	w := newWave()
	saved := make([]map[string]string, len(w.newcomers))
	for i, h := range w.newcomers {
		h.Save = func(e disk.Entry) { saved[i] = map[string]string{e.Key: e.Value} }
		h.give(w.record)
	}
	w.expectNoDenial(t, 30*time.Second)
	for i, h := range w.newcomers {
		w.newcomers[i] = w.restart(t, h)
		w.newcomers[i].Restore(saved[i])
	}
	w.stall()
	w.expectNoDenial(t, 3*time.Minute)
}

// comeBack makes the newcomers members who have been away, and have kept their disks.
func (w *wave) comeBack(t *testing.T) {
	for i, h := range w.newcomers {
		h.give(w.record)
		w.newcomers[i] = w.restart(t, h)
	}
	w.stall()
}

func TestMembersWhoComeBackWaitThroughALongHandOver(t *testing.T) {
	t.Parallel()
	w := newWave()
	w.comeBack(t)
	w.expectNoDenial(t, 5*time.Minute)
	w.expectEnd(t)
}

func TestNewcomersWaitForAHolderThatWasTooBusyToSayWhatItOwes(t *testing.T) {
	t.Parallel()
	w := newWave()
	serve := w.old.Serve
	w.old.Serve = rpctest.Always(&wire.Refusal{Reason: wire.Busy})
	w.expectNoDenial(t, 45*time.Second)
	w.old.Serve = serve
	w.expectNoDenial(t, time.Minute)
	w.expectEnd(t)
}

func TestNewcomersWaitForTheHolderThatTheyHaveOverloadedByJoiningThroughIt(t *testing.T) {
	t.Parallel()
	w := newWave()
	for _, h := range w.newcomers {
		h.Elders = func() []keyspace.Point { return []keyspace.Point{w.old.Position} }
	}
	serve := w.old.Serve
	w.old.Serve = func(q *rpc.Inquiry) {
		if w.Rand.IntN(3) == 0 {
			q.Refuse(wire.Busy)
		}
	}
	w.expectNoDenial(t, 3*time.Minute)
	w.old.Serve = serve
	w.expectEnd(t)
}

func TestNewcomersWaitForAHolderThatDropsHalfOfItsRequests(t *testing.T) {
	t.Parallel()
	w := newWave()
	serve := w.old.Serve
	w.old.Serve = func(q *rpc.Inquiry) {
		if w.Rand.IntN(2) == 0 {
			serve(q)
		}
	}
	w.expectNoDenial(t, 2*time.Minute)
	w.old.Serve = serve
	w.expectEnd(t)
}

func TestNewcomersDoNotWaitForAHolderThatHasLeftOnceAnotherHasBroughtItsRecords(t *testing.T) {
	t.Parallel()
	w := newWave()
	if w.Advance(3 * time.Minute); unsureOf(w.newcomers, w.point) == 0 {
		t.Fatal("while the holder has more, nobody is unsure")
	}
	w.old.Serve = rpctest.Silent
	w.old.server.Restore(nil)
	for _, h := range w.newcomers {
		for _, r := range w.records {
			if h.Ball().Has(r.Key().Point(h.env.Network, 0)) {
				h.give(r)
			}
		}
	}
	if w.Advance(time.Minute + repairGap); unsureOf(w.newcomers, w.point) > 0 {
		t.Errorf("%d are still unsure", unsureOf(w.newcomers, w.point))
	}
}

func TestAHolderThatOwesAFewCopiesCastsNoDoubtOnOtherKeys(t *testing.T) {
	t.Parallel()
	w := newWave()
	w.old.server.Restore(nil)
	w.old.give(w.record)
	w.Advance(20 * time.Second)
	if home := w.newcomers[:keyspace.K]; unsureOf(home, w.point) < len(home) || unsureOf(home, w.point+1) > 0 {
		t.Errorf("%d are unsure of the key that is owed, and %d of another", unsureOf(home, w.point), unsureOf(home, w.point+1))
	}
}

func TestMembersAreSureOnceTheyHaveSeenThatTheyHaveAllThatIsOwed(t *testing.T) {
	t.Parallel()
	w := newWave()
	for _, h := range w.newcomers {
		for _, r := range w.records {
			h.give(r)
		}
		h.Review()
	}
	last := keyspace.All.Last
	if w.Advance(2 * time.Second); unsureOf(w.newcomers, last) > 0 || !w.newcomers[0].CaughtUp() {
		t.Errorf("%d are unsure", unsureOf(w.newcomers, last))
	}
}

func TestAHolderThatAnswersAgainIsAskedAtOnce(t *testing.T) {
	t.Parallel()
	w := newWave()
	w.Advance(time.Minute)
	serve := w.old.Serve
	w.old.Serve = rpctest.Silent
	w.Advance(time.Minute)
	w.old.server.Restore(nil)
	w.old.Serve = serve
	for _, h := range w.newcomers {
		h.ep.Call(&h.job, w.old.Contact, &wire.Ping{}, rpc.ReplyWait, func(*wire.Packet) {})
	}
	last := keyspace.All.Last
	if w.Advance(time.Second); 2*unsureOf(w.newcomers, last) > membership.HomeSize {
		t.Errorf("%d are still unsure", unsureOf(w.newcomers, last))
	}
}

var lies = map[string]wire.Body{"is busy": &wire.Refusal{Reason: wire.Busy}, "says that it owes": &wire.Compared{CaughtUp: true, Owing: true}, "names a version": boast(0)}

func TestOneLiarDoesNotLeaveANewcomerUnsureAmongSettledNeighbours(t *testing.T) {
	t.Parallel()
	for name, lie := range lies {
		s := newScene(10)
		s.settle(s.nodes[2:])
		s.nodes[1].Serve = rpctest.Always(lie)
		h := s.start(s.nodes[0])
		if s.Until(time.Minute, h.CaughtUp); h.Duty(s.point) != storage.Replica {
			t.Errorf("beside one who %s, it has duty %d", name, h.Duty(s.point))
		}
	}
}

func TestALiarWhoNamesWhatItWillNotSendCostsLittle(t *testing.T) {
	t.Parallel()
	s := newScene(10)
	others, liar, h := s.settle(s.nodes[2:]), s.nodes[1], s.start(s.nodes[0])
	s.library(2000, append(others, h)...)
	liar.Serve = func(q *rpc.Inquiry) {
		compare, ok := q.Body.(*wire.Compare)
		if !ok {
			q.Refuse(wire.Busy)
			return
		}
		view := storage.View{Store: h.server.Store, Ours: rpctest.Anywhere, Theirs: rpctest.Anywhere, Salt: 1}
		reply := &wire.Compared{CaughtUp: true, Radius: keyspace.Everywhere, Parts: view.Split(compare.Scope.Span, compare.Parts)}
		if compare.Naming {
			reply.Listed = []wire.Listing{{Place: compare.Scope.First, Seq: 1}}
		}
		q.Reply(reply)
	}
	s.Advance(time.Minute)
	asked, serve := 0, liar.Serve
	liar.Serve = func(q *rpc.Inquiry) {
		if q.Sender == h.Key {
			asked++
		}
		serve(q)
	}
	if s.Advance(5 * time.Minute); asked == 0 || asked > 600 {
		t.Errorf("in five minutes it was sent %d requests", asked)
	}
}

func TestOneLiarLeavesAHomeThatHasRestartedUnsureOnlyBriefly(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]time.Duration{"is busy": 20 * time.Second, "says that it owes": 20 * time.Second, "names a version": 65 * time.Second} {
		s := newScene(10)
		home := s.settle(s.nodes[1:])
		s.nodes[0].Serve = rpctest.Always(lies[name])
		for i := range home {
			home[i].give(s.record)
			home[i] = s.restart(t, home[i])
		}
		if s.Advance(limit); unsureOf(home, s.point) > 0 {
			t.Errorf("beside one who %s, %d are unsure after %v", name, unsureOf(home, s.point), limit)
		}
	}
}

func TestMembersWhoComeBackWaitAgainForAHolderThatWasDown(t *testing.T) {
	t.Parallel()
	w := newWave()
	serve := w.old.Serve
	w.old.Serve = rpctest.Silent
	w.comeBack(t)
	w.Advance(90 * time.Second)
	w.old.Serve = serve
	for _, h := range w.newcomers {
		h.Noticed(w.old.Position, false)
	}
	w.Advance(30 * time.Second)
	w.expectNoDenial(t, 3*time.Minute)
	w.expectEnd(t)
}

func TestNewcomersWhoRestartBeforeABusyHolderHasNamedAnythingGoOnWaiting(t *testing.T) {
	t.Parallel()
	w := newWave()
	w.old.Serve = rpctest.Always(&wire.Refusal{Reason: wire.Busy})
	saved := make([]map[string]string, len(w.newcomers))
	for i, h := range w.newcomers {
		h.Save = func(e disk.Entry) { saved[i] = map[string]string{e.Key: e.Value} }
		h.give(w.record)
	}
	w.expectNoDenial(t, 20*time.Second)
	for i, h := range w.newcomers {
		w.newcomers[i] = w.restart(t, h)
		w.newcomers[i].Restore(saved[i])
	}
	w.stall()
	w.expectNoDenial(t, 45*time.Second)
}
