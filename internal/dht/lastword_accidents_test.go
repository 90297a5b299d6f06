//go:build !race

package dht

import (
	"maps"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

func TestAnOfferCanBeWithdrawnWhateverHasFailedTheCallBeforeIt(t *testing.T) {
	for name, fail := range map[string]func(*node){
		"a full disk":     func(n *node) { n.full = true },
		"a refused clock": func(n *node) { n.offset = time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.owner.kill()
			fail(s.owner)
			s.owner.start()
			s.owner.Publish(s.owner.clock(), forOnce(offerAt(0, elsewhere, 1)))
			s.owner.Publish(s.owner.clock(), offerAt(0, elsewhere, 2))
			s.owner.drain()
			s.run(2 * time.Minute)
			if s.owner.full = false; s.owner.offset != 0 {
				s.owner.kill()
				s.owner.offset = 0
				s.owner.start()
			}
			s.settles(6*time.Minute, 2)
			s.owner.save(withdrawal(0))
			s.run(30 * time.Minute)
			s.reader.expect(content(0))
		})
	}
}

func TestAListForOnceThatWasWaitingInABackupGetsNoSecondLifetime(t *testing.T) {
	s := newStage(t)
	s.isolate(s.owner)
	s.owner.restartOn(s.owner.saved)
	in := forOnce(offerAt(0, elsewhere, 1))
	s.owner.handOver(in)
	backup := maps.Clone(s.owner.saved)
	s.tap = nil
	s.settles(time.Minute, 1)
	s.run(2 * in.Lifetime)
	s.owner.restartOn(backup)
	s.run(time.Minute)
	s.reader.expect(content(0))
}

func TestAnAnnounceAfterALookupOnALostDiskKeepsTheUsersOffer(t *testing.T) {
	s := newStage(t)
	s.owner.save(offerAt(0, elsewhere, 1))
	s.owner.restartOn(map[Entry]string{})
	s.run(10 * time.Second)
	s.owner.find(content(0))
	s.owner.lease(content(0), record.Tracker, leaseAt(2, time.Hour))
	s.settles(2*time.Second, 1, 2)
}

func TestAWithdrawalThatWasWaitingOutlastsAStartUnderAnotherIdentity(t *testing.T) {
	s := newStage(t)
	stranger := s.add()
	s.owner.save(offerAt(0, elsewhere, 1))
	s.isolate(s.owner)
	s.owner.handOver(withdrawal(0))
	s.owner.kill()
	s.tap = nil
	stranger.restartOn(maps.Clone(s.owner.saved))
	s.run(30 * time.Second)
	stranger.stop()
	s.owner.restartOn(stranger.saved)
	s.run(time.Minute)
	s.reader.expect(content(0))
}

func TestTheLastMemberCanSetAPointerForOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	owner, reader := w.nodes[0], w.addBehindNAT()
	kill(w.nodes[:2])
	w.run(time.Hour)
	owner.start()
	w.run(time.Minute)
	in := forOnce(owner.pointerAt(1))
	call := owner.Publish(w.now, in)
	for owner.drain(); len(owner.results[call]) == 0; w.run(time.Second) {
		reader.find(in.Key)
	}
	if got := reader.valuesOf(in.Key); len(got) != 1 {
		t.Errorf("the reader gets %v, and the call has ended with %v", got, owner.results[call][0].Err)
	}
}
