//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const day = 24 * time.Hour

// skip has all nodes off for a time, which costs nothing to simulate.
func (w *world) skip(d time.Duration) {
	running := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.Peer == nil })
	for _, n := range running {
		n.stop()
	}
	w.run(d)
	for _, n := range running {
		n.start()
	}
	w.run(3 * time.Minute)
}

func (w *world) isolate(n *node) { w.cut(func(a, _ *node) bool { return a == n }) }

// loseReceipts drops those that are sent to n, and nothing else.
func (w *world) loseReceipts(n *node) {
	tap := w.wiretap()
	w.tap = func(from *node, d Datagram) bool {
		if w.at(d.To) != n {
			return true
		}
		_, packet := tap.open(from, d)
		if packet == nil {
			return true
		}
		_, isReceipt := packet.Body.(*wire.Stored)
		return !isReceipt
	}
}

// pointerAt is offerAt for a pointer of n's.
func (n *node) pointerAt(value byte) Intent {
	key := record.PointerOf(n.contact.Key, "p")
	return Intent{Key: key, Label: []byte("p"), Addresses: [][]byte{{value}}, Lifetime: 10 * time.Minute, Renew: true}
}

func forOnce(in Intent) Intent {
	in.Renew = false
	return in
}

func TestAProgramsWordIsFoundByThoseWhoSawTheUsersExpiredOffer(t *testing.T) {
	s := newStage(t)
	s.owner.save(forOnce(offerAt(0, elsewhere, 1)))
	s.settles(0, 1)
	s.run(time.Hour)
	s.owner.lease(content(0), record.Tracker, leaseAt(2, time.Hour))
	s.settles(10*time.Second, 2)
}

func TestAWithdrawalThatWasGivenOfflineDoesNotEndALaterOffer(t *testing.T) {
	s := newStage(t)
	withdrawals := archive(3000, withdrawal(0))
	last := slices.MaxFunc(withdrawals, func(a, b Intent) int { return int(s.pointOf(a.Key)>>2) - int(s.pointOf(b.Key)>>2) })
	s.isolate(s.owner)
	s.owner.restartOn(s.owner.saved)
	s.owner.handOver(withdrawals...)
	for s.tap = nil; !s.owner.env.ClockIsAgreed(); {
		s.step()
	}
	offer := offerAt(0, elsewhere, 1)
	offer.Key = last.Key
	if s.owner.save(offer).Withdrawn() {
		t.Error("what the call has saved is a withdrawal")
	}
}

func TestACallForOnceThatAStopCutsShortLeavesWhatStood(t *testing.T) {
	s := newStage(t)
	s.owner.save(offerAt(0, elsewhere, 1))
	s.loseReceipts(s.owner)
	call := s.owner.Publish(s.now, forOnce(offerAt(0, elsewhere, 2)))
	s.owner.drain()
	s.run(3 * time.Second)
	s.owner.stop()
	if r := s.owner.results[call]; len(r) != 1 || !errors.Is(r[0].Err, ErrStopped) || !errors.Is(r[0].Err, ErrNotUndone) {
		t.Fatalf("the call got %+v", r)
	}
	s.tap = nil
	s.owner.start()
	s.settles(30*time.Minute, 1)
}

func TestACallForOnceIsToldOfItsFailureOnlyWhenACrashCannotUndoThat(t *testing.T) {
	s := newStage(t)
	s.owner.save(offerAt(0, elsewhere, 1))
	s.isolate(s.owner)
	if s.owner.await(s.owner.Publish(s.now, forOnce(offerAt(0, elsewhere, 2)))).Err == nil {
		t.Fatal("the call has not failed")
	}
	s.tap = nil
	s.owner.restartOn(s.owner.saved)
	s.settles(time.Minute, 1)
}

func TestAFailedCallForOnceDoesNotUndoAWithdrawalFromTheDisk(t *testing.T) {
	s := newStage(t)
	s.owner = s.nodes[1]
	s.owner.save(offerAt(0, elsewhere, 1))
	s.owner.save(withdrawal(0))
	s.owner.restartOn(s.owner.saved)
	s.run(time.Minute)
	s.isolate(s.owner)
	if s.owner.await(s.owner.Publish(s.now, forOnce(offerAt(0, elsewhere, 2)))).Err == nil {
		t.Fatal("the call has not failed")
	}
	s.tap = nil
	s.settles(3 * time.Minute)
}

func TestAPointerThatIsSetForOnceWhileItsOwnerIsCutOffKeepsItsValue(t *testing.T) {
	s := newStage(t)
	s.owner.save(s.owner.pointerAt(1))
	s.isolate(s.owner)
	if s.owner.await(s.owner.Publish(s.now, forOnce(s.owner.pointerAt(2)))).Err == nil {
		t.Fatal("the call has not failed")
	}
	s.tap = nil
	s.run(time.Minute)
	s.reader.expectOffer(s.owner.pointerAt(1))
}

func TestASlowClockDoesNotShortenASavedOfferForOnce(t *testing.T) {
	s := newStage(t)
	s.owner.save(forOnce(offerAt(0, netip.IPv4Unspecified(), 1)))
	s.owner.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	for _, s.owner.offset = range []time.Duration{-9 * time.Minute, 0} {
		s.owner.restartOn(s.owner.saved)
		s.run(15 * time.Second)
	}
	s.settles(8*time.Minute, 1)
}

func TestAListForOnceDoesNotSpendItsLifetimeInAPartition(t *testing.T) {
	s := newStage(t)
	s.owner = s.nodes[5]
	inHouse := func(n *node) bool { return n == s.owner || n == s.nodes[6] }
	s.cut(func(a, b *node) bool { return inHouse(a) != inHouse(b) })
	in := forOnce(offerAt(0, elsewhere, 1))
	in.Lifetime = time.Minute
	s.owner.handOver(in)
	s.run(150 * time.Second)
	s.tap = nil
	for healed := s.now; !s.owner.hasSaved(in.Key); s.step() {
		if s.now.Sub(healed) > 2*time.Minute {
			t.Fatal("it is not saved")
		}
	}
	s.settles(0, 1)
}
