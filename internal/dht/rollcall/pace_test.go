package rollcall

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestTheRollCallsOfABusyPeerTakeASmallShareOfItsCapAndAllPass(t *testing.T) {
	const limit, seconds, step = 100_000, 30, 50 * time.Millisecond
	s, calls, passed := newScene(60), 0, 0
	s.Assume()
	s.ep.SetUploadCap(limit)
	for range seconds * time.Second / step {
		for sent := 0; sent < limit/2/int(time.Second/step); {
			sent += s.ep.Tell(wire.ForPublish, s.members[0].Contact, &wire.Ping{})
		}
		calls++
		s.Call(Call{Job: new(rpc.Job), Bar: ToDeny, Since: s.Now()}, func(p bool) {
			if p {
				passed++
			}
		})
		s.Advance(step)
	}
	s.Advance(rpc.ReplyWait)
	if sent := s.ep.Counters.Sent[wire.ForLookup].Bytes; passed < calls || sent > limit*seconds/8 {
		t.Errorf("%d of %d calls have passed, with %d bytes a second", passed, calls, sent/seconds)
	}
}

func TestAFailureThatStandsDoesNotFailACallWithALowerBar(t *testing.T) {
	s := newScene(60)
	s.Assume()
	s.answer(30, wire.Pong{})
	for range 20 {
		s.callAgainAndAgain(5 * time.Second)
		if !s.passes(ToSettle) {
			t.Fatal("half of the members settle nothing")
		}
	}
}
