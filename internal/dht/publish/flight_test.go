package publish

import (
	"testing"

	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
)

func TestAReservationWaitsAsLongAsAWholeHomeHasTakenToAnswer(t *testing.T) {
	s := newScene()
	usual := s.reservationTime()
	serve(s.holders[12:], rpctest.Silent)
	s.publish(offering())
	if wait := s.reservationTime(); wait != usual {
		t.Errorf("half of a home has made it %v", wait)
	}
	s.behave(s.holders)
	s.publish(offering())
	if wait := s.reservationTime(); wait <= rpctest.RoundTrip || wait >= usual {
		t.Errorf("with round trips of %v it is %v", rpctest.RoundTrip, wait)
	}
	s.Resume()
	if wait := s.reservationTime(); wait != usual {
		t.Errorf("after a move it is still %v", wait)
	}
}
