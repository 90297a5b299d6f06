package replication

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// newCommunity is a wave whose members have all long caught up with each other. The last is to be the holder. All have the least upload cap.
func newCommunity(members int) *wave {
	net := rpctest.New(1)
	net.UploadCap = rpc.MinCap
	w := &wave{scene: sceneOn(net, members)}
	w.quota = 22 << 20
	all := w.startAll(w.nodes)
	w.old, w.newcomers = all[members-1], all[:members-1]
	w.Advance(11 * time.Minute)
	return w
}

// renew gives holders the members' latest announcements, which no gossip does here.
func (s *scene) renew(holders ...holder) {
	for _, node := range s.nodes {
		latest := membershiptest.Announce(node)
		for _, h := range holders {
			_, _ = h.members.Admit(latest) // It may have that one.
		}
	}
}

// part cuts one side off from the rest, and ends any other partition.
func (w *wave) part(side ...holder) {
	in := func(addr netip.AddrPort) bool {
		return slices.ContainsFunc(side, func(h holder) bool { return h.Addr == addr })
	}
	for _, h := range append(slices.Clone(w.newcomers), w.old) {
		h.Admits = func(from netip.AddrPort) bool { return in(from) == in(h.Addr) }
	}
}

// saveApart cuts the holder off, and leaves it the only one of a library.
func (w *wave) saveApart(records int) {
	w.renew(append(slices.Clone(w.newcomers), w.old)...)
	w.part(w.old)
	w.Advance(2 * time.Minute)
	w.records = w.library(records, w.old)[:200]
}

// awaitPass runs until the holder has found out that the others lack much.
func (w *wave) awaitPass() {
	began := w.Now()
	w.Until(time.Minute, func() bool { return w.old.courier.heralded.After(began) })
}

// The holder has no strays. Its copies leave it only as fast as its neighbours pull them.
func TestAHolderFromBeyondAPartitionIsWaitedForInASmallNetwork(t *testing.T) {
	t.Parallel()
	w := newCommunity(24)
	w.saveApart(3000)
	w.giveEarlier()
	w.part()
	w.Advance(30 * time.Second)
	w.expectLagging(t)
	if w.Advance(10 * time.Minute); unsureOf(w.newcomers, w.point) > 0 || homeless(w.newcomers, w.records, 1) > 0 {
		t.Errorf("in the end %d are unsure, and %d records have not come", unsureOf(w.newcomers, w.point), homeless(w.newcomers, w.records, 1))
	}
}

func TestMembersWhomASampleDidNotReachGetAnother(t *testing.T) {
	t.Parallel()
	w := newCommunity(90)
	w.saveApart(5000)
	first := []holder{w.old}
	for i := 0; i < len(w.newcomers); i += 3 {
		first = append(first, w.newcomers[i])
	}
	w.part(first...)
	w.awaitPass()
	w.Advance(25 * time.Second)
	w.part()
	w.Advance(15 * time.Second)
	unaware := slices.DeleteFunc(slices.Clone(w.newcomers), func(h holder) bool { return h.creditor.debtOf(w.old.Contact) != nil })
	if len(unaware) > len(w.newcomers)/10 {
		t.Errorf("%d members do not wait for the holder", len(unaware))
	}
	w.expectLagging(t)
}

func TestAHolderIsWaitedForThoughAnotherHasLeftInTheMiddleOfAHandOver(t *testing.T) {
	t.Parallel()
	w := newCommunity(54)
	for range 2 {
		w.saveApart(2500)
		w.part()
		w.awaitPass()
		w.Advance(10 * time.Second)
		w.expectLagging(t)
		w.part(w.old) // It stays cut off, since it is no longer one of the wave.
		w.old, w.newcomers = w.newcomers[0], w.newcomers[1:]
		w.Advance(12 * time.Minute)
	}
}

func TestAHolderThatLeftInTheMiddleOfAHandOverIsWaitedForAgainWhenItIsBack(t *testing.T) {
	t.Parallel()
	w := newCommunity(54)
	w.saveApart(4000)
	w.part()
	w.awaitPass()
	w.Advance(10 * time.Second)
	w.part(w.old)
	w.Advance(12 * time.Minute)
	w.part()
	w.Advance(40 * time.Second)
	w.expectLagging(t)
}

// Readers hear both halves, so doubt would only cost them time.
func TestTheHalvesOfASmallNetworkDoNotAlarmEachOther(t *testing.T) {
	t.Parallel()
	w := newCommunity(24)
	half := w.newcomers[:12]
	w.part(half...)
	w.Advance(2 * time.Minute)
	w.library(1000, half...)
	w.part()
	for range 60 {
		if w.Advance(time.Second); 2*unsureOf(w.newcomers, w.point) > len(w.newcomers) {
			t.Fatal("most are unsure")
		}
	}
}

// poseAsHolder has a member send h a sample, and always say that it has more.
func (s *scene) poseAsHolder(liar *rpctest.Node, h holder) { poseWith(s.library(1)[0], liar, h) }

// poseWith is poseAsHolder with a given sample.
func poseWith(r record.Record, liar *rpctest.Node, h holder) {
	listing := wire.Listing{Place: wire.Place{Point: r.Key().Point(h.env.Network, 0), Owner: r.Version().Owner}, Seq: r.Seq()}
	liar.Serve = rpctest.Always(boast(0))
	liar.Endpoint.Call(new(rpc.Job), h.Contact, &wire.Offer{Listed: []wire.Listing{listing}, Copies: []wire.Store{{Record: r}}}, time.Second, func(*wire.Packet) {})
}

func TestLiarsWhoPoseAsHoldersInTurnGetABoundedShareOfAMembersTime(t *testing.T) {
	t.Parallel()
	for liars, most := range map[int]int{1: 35, 8: 45} {
		s := newScene(20)
		s.settle(s.nodes[10:])
		h, unsure := s.start(s.nodes[0]), 0
		s.Advance(time.Minute)
		for i := range 120 {
			s.renew(h)
			s.poseAsHolder(s.nodes[1+i/5%liars], h)
			for range 2 {
				if s.Advance(time.Minute); h.creditor.awaits(s.point) {
					unsure++
				}
			}
			// One liar never leaves it deaf to another holder.
			if liars == 1 && !h.creditor.affords(account{}) {
				t.Fatalf("after %d minutes it would wait for nobody else", 2*i)
			}
		}
		if unsure < 10 || unsure > most {
			t.Errorf("%d liars have kept it unsure for %d minutes of 240", liars, unsure)
		}
	}
}

// A session with a busy holder may show nothing, and so end its debt. Its next sample opens that again.
func TestAHolderWhoseDebtHasEndedEarlyGetsTheRestOfItsTime(t *testing.T) {
	t.Parallel()
	s := newScene(20)
	s.settle(s.nodes[10:])
	h, holder := s.start(s.nodes[0]), s.nodes[1]
	s.Advance(time.Minute)
	warn := func(lasts time.Duration) (awaited bool) {
		for range lasts / repairGap {
			s.renew(h)
			s.poseAsHolder(holder, h)
			s.Advance(repairGap)
		}
		return h.creditor.awaits(s.point)
	}
	warn(6 * time.Minute)
	holder.Serve = rpctest.Always(&wire.Compared{CaughtUp: true})
	if s.Advance(4 * repairGap); h.creditor.debtOf(holder.Contact) != nil {
		t.Fatal("the debt has not ended")
	}
	if !warn(2 * time.Minute) {
		t.Error("it is not waited for in the ninth minute")
	}
	if warn(4 * time.Minute) {
		t.Error("it is waited for beyond its time, though it sends too few")
	}
}
