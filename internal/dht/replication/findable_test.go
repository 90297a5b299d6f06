//go:build !race

package replication

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about the promise that a record stays findable, and fresh, while one holder hands it over.

var tooBusy = rpctest.Always(&wire.Refusal{Reason: wire.Busy})

// newSlowHandOver returns one newcomer, in the home of a record that only the farthest member has. Every Offer is refused.
func newSlowHandOver(members int) (w *wave, joiner holder) {
	w = &wave{scene: newScene(members), stalled: true}
	settled := w.settle(w.nodes[1:])
	w.old, joiner = settled[len(settled)-1], w.start(w.nodes[0])
	w.newcomers, w.records = append(slices.Clone(settled[:len(settled)-1]), joiner), []record.Record{w.record}
	w.old.give(w.record)
	for _, node := range w.nodes {
		serve := node.Serve
		node.Serve = func(q *rpc.Inquiry) {
			if offer, ok := q.Body.(*wire.Offer); ok && w.stalled && len(offer.Copies) > 0 {
				q.Refuse(wire.Busy)
			} else {
				serve(q)
			}
		}
	}
	return w, joiner
}

func TestARecordIsFoundWhileAFarHolderHandsItOver(t *testing.T) {
	t.Parallel()
	for _, members := range []int{100, 400} {
		w, _ := newSlowHandOver(members)
		w.Advance(time.Minute)
		w.expectFound(t, 0)
		w.expectEnd(t)
	}
}

func TestARecordIsFoundThroughAHandOverOfElevenMinutes(t *testing.T) {
	t.Parallel()
	w, _ := newSlowHandOver(100)
	w.Advance(9 * time.Minute)
	w.expectFound(t, 2*time.Minute)
	w.expectEnd(t)
}

func TestANewcomerNamesAHolderThatHasMissedItsRollCall(t *testing.T) {
	t.Parallel()
	w, joiner := newSlowHandOver(100)
	serve, missed := w.old.Serve, 0
	w.old.Serve = func(q *rpc.Inquiry) {
		if compare, ok := q.Body.(*wire.Compare); ok && compare.Calling && !joiner.CaughtUp() {
			missed++
		} else {
			serve(q)
		}
	}
	if w.Advance(time.Minute); missed == 0 || !joiner.names(w.old, w.point) {
		t.Errorf("the holder has missed %d calls, and is named: %t", missed, joiner.names(w.old, w.point))
	}
}

func TestARecordIsFoundOnceItsHolderIsBack(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		from, lasts time.Duration
		away        func(*rpc.Inquiry)
	}{
		"too busy to say what it owes": {0, 30 * time.Second, tooBusy},
		"silent":                       {time.Minute, 45 * time.Second, rpctest.Silent},
		"without its place":            {time.Minute, 45 * time.Second, rpctest.Always(&wire.Refusal{Reason: wire.TooFar})},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := newSlowHandOver(100)
			w.Advance(c.from)
			serve := w.old.Serve
			w.old.Serve = c.away
			w.Advance(c.lasts)
			w.old.Serve = serve
			w.Advance(5 * time.Second)
			w.expectFound(t, 30*time.Second)
			w.expectEnd(t)
		})
	}
}

func TestARecordIsFoundOnceItsHolderHasRestarted(t *testing.T) {
	t.Parallel()
	w, _ := newSlowHandOver(100)
	w.Advance(time.Minute)
	w.old.Serve = rpctest.Silent
	w.Advance(45 * time.Second)
	w.old = w.restart(t, w.old)
	w.Advance(5 * time.Second)
	w.expectFound(t, 30*time.Second)
	w.expectEnd(t)
}

// The holder looks just like a liar who has given each newcomer one record of its own, and ignores readers. For the
// holder a time-out is right, and beside the liar "not found" would be. The time-out is the safer.
func TestNewcomersDenyNothingWhileTheirHolderIsAwayOrBusy(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]func(*rpc.Inquiry){"silent": rpctest.Silent, "busy": tooBusy} {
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

func TestNewcomersSendReadersToAHolderThatRestarts(t *testing.T) {
	t.Parallel()
	w := newWave()
	w.expectNoDenial(t, 30*time.Second)
	w.old = w.restart(t, w.old)
	w.old.radius = 0
	var reply wire.Compared
	w.old.courier.called(w.newcomers[0].ID, wire.Scope{}, &reply)
	if !reply.Owing || !reply.Where.Passes(w.point) {
		t.Error("before it knows its place, it says that it owes nothing")
	}
	w.expectFound(t, time.Minute)
	w.expectEnd(t)
}

func TestNewcomersWhoRestartInTheMiddleOfAHandOverDenyNothing(t *testing.T) {
	t.Parallel()
	w := newWave()
	w.expectNoDenial(t, 30*time.Second)
	w.restartAll(t)
	w.expectNoDenial(t, 3*time.Minute)
}

func TestNewcomersWhoRestartBesideABusyHolderDenyNothing(t *testing.T) {
	t.Parallel()
	w := newWave()
	w.old.Serve = tooBusy
	w.expectNoDenial(t, 20*time.Second)
	w.restartAll(t)
	w.expectNoDenial(t, 45*time.Second)
}

func TestMembersWhoComeBackSendReadersToTheHolderThroughALongHandOver(t *testing.T) {
	t.Parallel()
	w := newWave()
	w.comeBack(t)
	w.expectNoDenial(t, 20*time.Second)
	w.expectFound(t, 5*time.Minute)
	w.expectEnd(t)
}

func TestNewcomersDenyNothingWhileTheHolderIsTooBusyToSayWhatItOwes(t *testing.T) {
	t.Parallel()
	w := newWave()
	serve := w.old.Serve
	w.old.Serve = tooBusy
	w.expectNoDenial(t, 45*time.Second)
	w.old.Serve = serve
	w.expectFound(t, time.Minute)
	w.expectEnd(t)
}

func TestNewcomersDenyNothingBesideTheHolderThatTheyHaveOverloadedByJoiningThroughIt(t *testing.T) {
	t.Parallel()
	w := newWave()
	for _, h := range w.newcomers {
		h.Bootstrap = func() []wire.Contact { return []wire.Contact{w.old.Contact} }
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

func TestNewcomersDenyNothingBesideAHolderThatDropsHalfOfItsRequests(t *testing.T) {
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

func TestAReaderThatIsBlockedFromTheHolderAsksItThroughTheHome(t *testing.T) {
	t.Parallel()
	w := newWave()
	w.Advance(30 * time.Second)
	reader := w.newcomers[0]
	w.old.Admits = func(from netip.AddrPort) bool { return from != reader.Addr }
	for _, want := range w.owed()[:20] {
		if got := w.readAll([]holder{reader}, []record.Key{want.Key()})[0]; got.newest != want || !got.sure {
			t.Fatalf("the lookup came to %+v", *got)
		}
	}
}

func TestMembersWhoComeBackNameAHolderThatWasDown(t *testing.T) {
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
	w.expectFound(t, 3*time.Minute)
	w.expectEnd(t)
}

func TestNewcomersWhoHaveCopiedOldVersionsSendReadersOnToTheHolder(t *testing.T) {
	t.Parallel()
	w := newWave()
	w.Advance(20 * time.Second)
	w.giveEarlier(len(w.records))
	w.expectFound(t, 30*time.Second)
}

func TestAHolderThatIsListedTooLateForTheRollCallIsNamed(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 20 * time.Second} {
		w := &wave{scene: newScene(70), stalled: true}
		w.old, w.grid = w.settle(w.nodes[69:])[0], membershiptest.NewGrid(w.nodes[:69])
		w.newcomers, w.records = w.startAll(w.nodes[:69]), w.library(600, w.old)
		w.stall()
		w.Advance(after)
		for _, h := range w.newcomers {
			if h.CaughtUp() != (after > 0) {
				t.Fatalf("after %v, caught up is %t", after, h.CaughtUp())
			}
			h.list(t, w.old.Node)
		}
		w.Advance(time.Second)
		w.expectNoDenial(t, 30*time.Second)
		w.expectEnd(t)
	}
}

// The roll call has gone to the address that the holder has left.
func TestAHolderThatHasMovedIsAskedAtItsNewAddress(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 3 * time.Second} {
		w := newWave()
		w.old.Move(netip.MustParseAddrPort("99.9.9.9:7500"))
		w.Advance(after)
		e, addrs := w.old.env, [2]netip.AddrPort{w.old.Addr}
		moved, _ := membership.NewChain(e.Network, e.Keys, e.Self, addrs, membership.EpochAt(w.old.Position, e.Now())+1).At(e.Now())
		for _, h := range w.newcomers {
			h.members.Moved = func(e membership.Entry) { h.Noticed(e.Position, false) }
			if news, err := h.members.Admit(moved); !news {
				t.Fatal(err)
			}
		}
		w.Advance(time.Second)
		w.expectNoDenial(t, 30*time.Second)
		w.expectEnd(t)
	}
}

// Most homes are too far from the holder for a roll call, and all have the least upload cap.
func TestEveryHomeSoonNamesAHolderThatComesOnLate(t *testing.T) {
	t.Parallel()
	net := rpctest.New(1)
	net.UploadCap = rpc.MinCap
	w := &wave{scene: sceneOn(net, 160)}
	w.quota = 22 << 20
	w.nodes[159].Serve, w.newcomers = rpctest.Silent, w.startAll(w.nodes[:159])
	w.Advance(11 * time.Minute)
	w.old = w.settle(w.nodes[159:])[0]
	w.records = w.library(8000, w.old)
	w.Advance(40 * time.Second)
	w.expectFound(t, time.Minute)
}

// The holder's uplink is full from its first seconds on, and the members do not list it yet when its first records come.
func TestHomesStopDenyingWithinSecondsOfALateHoldersStart(t *testing.T) {
	t.Parallel()
	net := rpctest.New(1)
	net.UploadCap = 100_000
	w := &wave{scene: sceneOn(net, 140)}
	holder, all := w.nodes[139], w.grid
	w.quota, w.grid, holder.Serve = 22<<20, membershiptest.NewGrid(w.nodes[:139]), rpctest.Silent
	w.records, w.newcomers = w.library(4000), w.startAll(w.nodes[:139])
	w.Advance(11 * time.Minute)
	w.grid = all
	w.old = w.start(holder)
	for _, r := range w.records {
		w.old.give(r)
	}
	w.old.Review()
	w.Advance(2 * time.Second)
	for _, h := range w.newcomers {
		h.list(t, holder)
	}
	w.Advance(time.Second)
	w.expectFound(t, 15*time.Second)
}

// The large side has never fallen behind. With 24 members the holder has no strays, and finds out for itself that they lack much.
func TestAHolderFromAPartitionsSmallSideIsAsked(t *testing.T) {
	t.Parallel()
	for _, members := range []int{24, 54} {
		w := newCommunity(members)
		w.saveApart(6000)
		w.giveEarlier(3000)
		w.part()
		w.Advance(30 * time.Second)
		w.expectFound(t, 30*time.Second)
		w.Advance(8 * time.Minute)
		if n := homeless(w.newcomers, w.records, 1); n > 0 || naming(w.newcomers, w.point) > 0 {
			t.Errorf("in the end %d name a source, and %d records have not come", naming(w.newcomers, w.point), n)
		}
	}
}

// The owners were cut off from most of the home, and the holder was not. The other signers are under a third of its neighbours.
func TestAHolderThatReachedBothSidesOfAPartitionIsAsked(t *testing.T) {
	t.Parallel()
	w := newCommunity(27)
	w.renew(append(slices.Clone(w.newcomers), w.old)...)
	w.part(w.newcomers[:7]...)
	w.newcomers = w.newcomers[7:]
	w.records = w.library(6000, w.old)
	w.giveEarlier(200)
	w.Advance(30 * time.Second)
	w.expectFound(t, 15*time.Second)
}

func TestAHolderIsNamedThoughItReachedOnlyAThirdOfTheMembersAtFirst(t *testing.T) {
	t.Parallel()
	w := newCommunity(90)
	w.saveApart(10_000)
	first := []holder{w.old}
	for i := 0; i < len(w.newcomers); i += 3 {
		first = append(first, w.newcomers[i])
	}
	w.part(first...)
	w.Advance(35 * time.Second)
	w.part()
	w.Advance(15 * time.Second)
	w.expectFound(t, 15*time.Second)
}

func TestAHolderIsAskedThoughThreeHaveLeftInTheMiddleOfAHandOver(t *testing.T) {
	t.Parallel()
	w := newCommunity(54)
	for range 4 {
		w.saveApart(4000)
		w.part()
		w.Advance(30 * time.Second)
		w.expectFound(t, 0)
		w.part(w.old) // It stays cut off, since it is no longer one of the wave.
		w.old, w.newcomers = w.newcomers[0], w.newcomers[1:]
		w.Advance(12 * time.Minute)
	}
}

func TestAHolderThatLeftInTheMiddleOfAHandOverIsAskedAgainWhenItIsBack(t *testing.T) {
	t.Parallel()
	w := newCommunity(54)
	w.saveApart(8000)
	w.part()
	w.Advance(20 * time.Second)
	w.part(w.old)
	w.Advance(12 * time.Minute)
	w.renew(append(slices.Clone(w.newcomers), w.old)...)
	w.part()
	w.Advance(40 * time.Second)
	w.expectFound(t, 0)
}

func TestAHolderIsAskedThoughSeveralLiarsPoseAsHolders(t *testing.T) {
	t.Parallel()
	w := newCommunity(54)
	liars := w.newcomers[:4]
	w.newcomers = w.newcomers[4:]
	for _, liar := range liars {
		w.renew(append(slices.Clone(w.newcomers), w.old)...)
		w.poseAsHolder(liar.Node, w.newcomers, 1)
		w.Advance(11 * time.Minute)
	}
	w.saveApart(4000)
	w.part()
	w.Advance(30 * time.Second)
	w.expectFound(t, 15*time.Second)
}

// A home in another zone does not list the holder and cannot name it, so it must soon have the records themselves.
func TestHomesInAnotherZoneGetAHoldersRecordsWithinAMinute(t *testing.T) {
	t.Parallel()
	s := newCappedScene(12_000)
	lister, far := s.settle(s.nodes[:1])[0], s.settle(s.nodes[len(s.nodes)-1:])[0]
	given := map[record.Record][]keyspace.Point{}
	for _, node := range s.nodes[1 : len(s.nodes)-1] {
		node.Serve = func(q *rpc.Inquiry) {
			switch request := q.Body.(type) {
			case *wire.Ping:
				q.Reply(&wire.Pong{})
			case *wire.Find:
				q.Reply(lister.table.Serve(q, request))
			case *wire.Offer:
				for _, c := range request.Copies {
					given[c.Record] = append(given[c.Record], node.Position)
				}
				q.Reply(&wire.Offered{Wanted: 1<<len(request.Listed) - 1, Held: 1<<len(request.Copies) - 1})
			}
		}
	}
	var abroad []record.Record
	for _, r := range s.library(2000) {
		if lister.members.Knows(r.Key().Point(far.env.Network, 0)) {
			far.give(r)
			abroad = append(abroad, r)
		}
	}
	s.Advance(time.Minute)
	lacking := slices.DeleteFunc(slices.Clone(abroad), func(r record.Record) bool {
		home := lister.table.Home(r.Key().Point(far.env.Network, 0))
		return slices.ContainsFunc(home, func(e membership.Entry) bool { return slices.Contains(given[r], e.Position) })
	})
	if len(lacking) > 0 {
		t.Errorf("the homes of %d of %d records lack them", len(lacking), len(abroad))
	}
}
