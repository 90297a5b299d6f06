package rollcall

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestACallerThatReconsidersIsSparedTheFullPanel(t *testing.T) {
	s := newScene(3000)
	s.Assume()
	if !s.passes(ToDeny) || s.Dear(new(rpc.Job), s.Now()) {
		t.Fatal("a call among members who all answer has failed, or is dear")
	}
	s.answer(1900, wire.Pong{})
	s.pings = 0
	var stop func()
	call := Call{Job: new(rpc.Job), Bar: ToDeny, Since: s.Now(), Reconsider: func() { stop() }}
	stop = s.Call(call, func(bool) { t.Error("the call has gone on to its end") })
	if s.Advance(5 * time.Second); s.pings > 2*fairPanel || !s.Dear(new(rpc.Job), s.Now()) {
		t.Errorf("it has taken %d pings, and Dear is %v", s.pings, s.Dear(new(rpc.Job), s.Now()))
	}
	if s.run(Lifetime + rpc.Tick); s.Dear(new(rpc.Job), s.Now()) {
		t.Error("it stays dear")
	}
}

func TestACallerIsNotToldThatTheRoundUnderWayForItIsDear(t *testing.T) {
	s, passed := newScene(120), false
	s.Assume()
	s.ep.SetUploadCap(100_000)
	for range 100 {
		for sent := 0; sent < 3000; {
			sent += s.ep.Tell(wire.ForPublish, s.members[0].Contact, &wire.Ping{})
		}
		s.Advance(50 * time.Millisecond)
	}
	call := Call{Job: new(rpc.Job), Bar: ToDeny, Since: s.Now(), Reconsider: func() { t.Error("it was told so") }}
	s.Call(call, func(p bool) { passed = p })
	if s.Advance(time.Second); !passed {
		t.Error("the call has not passed")
	}
}
