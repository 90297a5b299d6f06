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
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/wire"
)

// newLateWave is a wave whose newcomers have long caught up with each other, and whose holder has only now come on. All have the least upload cap.
func newLateWave(members, records int) *wave {
	net := rpctest.New(1)
	net.UploadCap = rpc.MinCap
	w := &wave{scene: sceneOn(net, members)}
	w.quota = 22 << 20
	owner, last := w.Add(3), len(w.nodes)-1
	for i := range records {
		w.records = append(w.records, owner.Sign(keyOf(i), 0))
	}
	w.nodes[last].Serve, w.newcomers = rpctest.Silent, w.startAll(w.nodes[:last])
	w.Advance(11 * time.Minute)
	w.old = w.settle(w.nodes[last:])[0]
	for _, r := range w.records {
		w.old.give(r)
	}
	return w
}

// Most homes are too far from the holder for a roll call.
func TestEveryHomeLearnsAtOnceThatAHolderHasMuchForIt(t *testing.T) {
	t.Parallel()
	w := newLateWave(160, 4000)
	w.Advance(40 * time.Second)
	if homeless(w.newcomers, w.records, 1) < len(w.records)/4 {
		t.Fatal("the hand-over is nearly over")
	}
	w.expectNoDenial(t, time.Minute)
}

// The holder's uplink is full from its first seconds on, and the members do not list it yet when its first records come.
func TestHomesStopDenyingWithinSecondsOfALateHoldersStart(t *testing.T) {
	t.Parallel()
	net := rpctest.New(1)
	net.UploadCap = 100_000
	w := &wave{scene: sceneOn(net, 140)}
	holder, all := w.nodes[139], w.grid
	w.quota, w.grid, holder.Serve = 22<<20, membershiptest.NewGrid(w.nodes[:139]), rpctest.Silent
	records := w.library(4000)
	w.records, w.newcomers = records[:400], w.startAll(w.nodes[:139])
	w.Advance(11 * time.Minute)
	w.grid = all
	w.old = w.start(holder)
	for _, r := range records {
		w.old.give(r)
	}
	w.old.Review()
	w.Advance(2 * time.Second)
	for _, h := range w.newcomers {
		h.list(t, holder)
	}
	if w.Advance(time.Second); w.denied() > 0 {
		t.Fatalf("a second after it was listed, readers would be told that %d keys have nothing", w.denied())
	}
	w.expectNoDenial(t, 15*time.Second)
}

// expectLagging fails unless most replicas of each record that none of them has would send readers on to the holder.
func (w *wave) expectLagging(t *testing.T) {
	t.Helper()
	awaited := 0
	for _, r := range w.records {
		if slices.ContainsFunc(w.newcomers, func(h holder) bool { return h.has(r) }) {
			continue
		}
		point, lead := r.Key().Point(w.old.env.Network, 0), 0
		for _, h := range w.newcomers {
			if duty := h.Duty(point); duty == storage.Unsure && h.creditor.lags(point) {
				lead++
			} else if duty >= storage.Unsure {
				lead--
			}
		}
		if awaited++; lead <= 0 {
			t.Fatal("a home would have readers settle without the holder")
		}
	}
	if awaited == 0 {
		t.Fatal("the hand-over is over")
	}
}

// giveEarlier gives the newcomers an earlier version of each record, as if they had just copied it from each other.
func (w *wave) giveEarlier() {
	for i := range w.records {
		earlier := w.owner.Sign(keyOf(i), 20*time.Minute)
		for _, h := range w.newcomers {
			if h.Ball().Has(earlier.Key().Point(h.env.Network, 0)) {
				h.give(earlier)
			}
		}
	}
}

func TestNewcomersWhoHaveCopiedOldVersionsSendReadersOnToTheHolder(t *testing.T) {
	t.Parallel()
	w := newWave()
	w.Advance(20 * time.Second)
	w.giveEarlier()
	w.expectLagging(t)
}

// The large side has never fallen behind, and has compared with the holder. All that the holder has was signed since.
func TestAHolderFromAPartitionsSmallSideIsWaitedFor(t *testing.T) {
	t.Parallel()
	w := &wave{scene: newCappedScene(54)}
	all := w.startAll(w.nodes)
	w.old, w.newcomers = all[53], all[:53]
	w.Advance(11 * time.Minute)
	w.old.Admits = func(netip.AddrPort) bool { return false }
	for _, h := range w.newcomers {
		h.Admits = func(from netip.AddrPort) bool { return from != w.old.Addr }
	}
	w.Advance(3 * time.Minute)
	records := w.library(12_000, w.old)
	w.records = records[:200]
	w.giveEarlier()
	for _, h := range all {
		h.Admits = nil
	}
	for range 200 {
		if w.Advance(time.Second); !w.old.courier.heralded.IsZero() {
			break
		}
	}
	w.Advance(5 * time.Second)
	w.expectLagging(t)
}

func TestNewcomersWhoHaveComparedDoNotTakeEachOtherForMissedHolders(t *testing.T) {
	t.Parallel()
	s := newScene(12)
	home := s.startAll(s.nodes)
	for _, h := range home {
		h.Review()
	}
	s.Advance(11 * time.Minute)
	home[0].give(s.record)
	for range 600 {
		if s.Advance(100 * time.Millisecond); slices.ContainsFunc(home, func(h holder) bool { return h.creditor.debtOf(home[0].Contact) != nil }) {
			t.Fatal("an ordinary repair has made one doubt all its keys")
		}
	}
	if !home[1].has(s.record) {
		t.Error("the record has not spread")
	}
}

// list has h hear of a member.
func (h holder) list(t *testing.T, member *rpctest.Node) {
	h.members.Joined = func(e membership.Entry) { h.Listed(e.Position) }
	if _, err := h.members.Admit(membershiptest.Announce(member)); err != nil {
		t.Fatal(err)
	}
}

func TestAHolderThatIsListedTooLateForTheRollCallIsWaitedFor(t *testing.T) {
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
		w.expectNoDenial(t, 30*time.Second)
		w.expectEnd(t)
	}
}

// drip has a neighbour of a member that has caught up send it n records a second, which were signed before, and always say that it has more.
// It returns whether the member is unsure after each of the given times.
func drip(n int, times ...time.Duration) (unsure []bool) {
	s := newScene(10)
	s.quota = 22 << 20
	s.settle(s.nodes[2:])
	holder, h := s.nodes[1], s.start(s.nodes[0])
	records := s.library(max(n*int(times[len(times)-1].Seconds()), 1))
	holder.Serve = rpctest.Silent
	s.Advance(time.Minute)
	holder.Serve = rpctest.Always(boast(0))
	began := s.Now()
	for _, until := range times {
		for ; s.Since(began) < until; s.Advance(time.Second) {
			offer := new(wire.Offer)
			for len(records) > 0 && len(offer.Copies) < max(n, 1) {
				offer.Copies, records = append(offer.Copies, wire.Store{Record: records[0]}), records[1:]
			}
			holder.Endpoint.Call(new(rpc.Job), h.Contact, offer, time.Second, func(*wire.Packet) {})
		}
		unsure = append(unsure, h.Duty(s.point) != storage.Replica)
	}
	return unsure
}

func TestAHandOverIsWaitedForAsLongAsItsRecordsKeepComing(t *testing.T) {
	t.Parallel()
	if unsure := drip(6, time.Minute, 15*time.Minute); !unsure[0] || !unsure[1] {
		t.Errorf("after a minute and after 15, it is unsure: %v", unsure)
	}
}

func TestALiarThatSendsFewRecordsUsesUpAMembersDoubt(t *testing.T) {
	t.Parallel()
	if unsure := drip(1, 13*time.Minute, 20*time.Minute); unsure[0] || unsure[1] {
		t.Errorf("after 13 minutes and after 20, it is unsure: %v", unsure)
	}
}
