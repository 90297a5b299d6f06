package check

import (
	"testing"

	"github.com/lanternway/lanternway/lab/history"
)

func (s *story) setsClock(who history.PeerID, when, ahead float64) {
	s.add(history.Line{Change: &history.Change{Peer: who, At: at(when), Kind: history.ClockSet, Clock: at(ahead)}})
}

func TestARecordExpiresByTheClockThatItsReaderHasAtTheTime(t *testing.T) {
	s := tell(t)
	r := s.saved(10, expiring(seq(1), 1000)).Record
	s.setsClock(bob, 100, 3600)
	s.finds(bob, 110, r)
	s.setsClock(bob, 200, 0)
	s.finds(bob, 210, r)
	s.breaks(Violations{Expired: 1})
}

func TestAHolderOwesItsRecordsAgainOnceItsClockIsRight(t *testing.T) {
	s := tell(t)
	s.saved(10, seq(1))
	for _, signer := range peers(1, 8) {
		s.setsClock(signer, 100, 2*day)
		s.setsClock(signer, 300, 0)
	}
	s.keepsFinding(310)
	s.breaks(Violations{Lost: 1})
}

func TestAnOfferThatANodeRevivesByItselfIsStale(t *testing.T) {
	for name, c := range map[string]struct {
		then  func(*story)
		stale int
	}{
		"after a restore":              {func(s *story) { s.restarts(200, history.OldDisk, alice) }, 1},
		"unless its user has asked":    {func(s *story) { s.notSaved(200, seq(3)) }, 0},
		"or the withdrawal is no more": {func(s *story) { s.restarts(200, history.OldDisk, peers(1, 8)...) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t)
			s.saved(10, seq(1))
			s.saved(100, withdrawal(2))
			c.then(s)
			s.finds(bob, 300, seq(3))
			s.breaks(Violations{Stale: c.stale})
		})
	}
}
