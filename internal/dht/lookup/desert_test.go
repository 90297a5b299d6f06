package lookup

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/wire"
)

// deadHome returns a scene in which only members from far beyond the home answer.
func deadHome() *scene {
	s := newScene()
	serve(s.members, rpctest.Silent)
	for _, n := range s.beyond {
		if point.To(n.Position) <= home.Radius.Times(maxReach) {
			n.Serve = rpctest.Silent
		}
	}
	return s
}

func TestAFarSurvivorIsBelievedThoughChanceHasFewerControlsAnswerThanPolls(t *testing.T) {
	s := deadHome()
	serve(s.listers[2:], rpctest.Silent)
	serve(s.spares[6:], rpctest.Silent)
	// A tenth of the members are left, and 6 of the 32 polls have gone to them.
	gauge := &s.us.Endpoint.Gauge
	for i := range rpc.Samples {
		if sample := gauge.Begin(); i%6 == 0 {
			gauge.End(sample, rpctest.RoundTrip)
		}
	}
	gauge.Assume()
	if r := s.look(); !r.settled {
		t.Errorf("it was not settled after %v", r.took)
	}
}

func TestKnownLiarsCannotMakeADeadHomeLookBusy(t *testing.T) {
	s := deadHome()
	// It is so far behind that it says "busy" to everything unopened, whomever that was meant for.
	accomplice := s.Add(2)
	accomplice.Admits = func(netip.AddrPort) bool {
		accomplice.Endpoint.SetBacklog(2 * rpc.ReplyWait)
		return true
	}
	named := rpctest.Contacts(s.members)
	for i := range named {
		named[i].Addr = accomplice.Addr
	}
	for _, liar := range slices.Concat(s.listers[4:], s.spares) {
		liar.Serve, s.liars = rpctest.Always(listOf(named)), append(s.liars, liar.Position)
	}
	if r := s.look(); !r.settled || r.took >= readDeadline {
		t.Errorf("after %v settled is %v", r.took, r.settled)
	}
}

func TestARunOfLuckyPollsIsNoSignOfOverload(t *testing.T) {
	s := deadHome()
	serve(s.listers[6:], rpctest.Silent)
	serve(s.spares[15:], rpctest.Silent)
	gauge := &s.us.Endpoint.Gauge
	for i := range 2 * rpc.Samples {
		if sample := gauge.Begin(); i%5 == 0 || i >= rpc.Samples && i%5 < 3 {
			gauge.End(sample, rpctest.RoundTrip)
		}
	}
	gauge.Assume()
	if r := s.look(); !r.settled {
		t.Errorf("it was not settled after %v", r.took)
	}
}

// leaveAQuarterAlive has the polls show that for long only a quarter of the members have answered.
func (s *scene) leaveAQuarterAlive() {
	gauge := &s.us.Endpoint.Gauge
	for i := range 2 * rpc.Samples {
		if sample := gauge.Begin(); i%4 == 0 {
			gauge.End(sample, rpctest.RoundTrip)
		}
	}
	gauge.Assume()
}

// slowSurvivor returns a scene in which a quarter of the members are left. The first of the home takes 2.5 s to answer, and
// the other five who are left of it may be liars. The reader lists none of them, so it knows of no earlier misses.
func slowSurvivor() *scene {
	s := newScene()
	serve(slices.Concat(s.members[6:], s.beyond[6:], s.listers[5:], s.spares[15:]), rpctest.Silent)
	s.leaveAQuarterAlive()
	s.members[0].Serve = func(q *rpc.Inquiry) {
		reply := q.Reply
		s.members[0].Env.After(2500*time.Millisecond, func() { reply(&wire.Answer{Replica: true}) })
	}
	return s
}

func TestASlowSurvivorInAnotherZoneIsHeardBeforeAKeyIsSaidToHaveNothing(t *testing.T) {
	s := slowSurvivor()
	if r := s.look(); !r.settled || r.heard(s.members[:1]) == 0 || r.took > rpc.ReplyWait+time.Second {
		t.Errorf("after %v settled is %v, and the survivor was heard %d times", r.took, r.settled, r.heard(s.members[:1]))
	}
}

func TestASlowSurvivorInAnotherZoneIsHeardThoughOthersHaveShownAVersion(t *testing.T) {
	s := slowSurvivor()
	r := s.look()
	if !r.settled || r.heard(s.members[:1]) == 0 || r.took > rpc.ReplyWait+time.Second {
		t.Errorf("after %v settled is %v, and the survivor was heard %d times", r.took, r.settled, r.heard(s.members[:1]))
	}
}

// The members around the home say that they have taken it over, which Sybils say from the start.
func TestASlowSurvivorIsHeardThoughThoseAroundItsHomeMakeAQuorum(t *testing.T) {
	s := newScene()
	serve(s.members, rpctest.Silent)
	s.members[0].Serve = func(q *rpc.Inquiry) {
		reply := q.Reply
		s.members[0].Env.After(2500*time.Millisecond, func() { reply(&wire.Answer{Replica: true}) })
	}
	r := s.look()
	if !r.settled || r.heard(s.members[:1]) == 0 {
		t.Errorf("after %v settled is %v, and the survivor was heard %d times", r.took, r.settled, r.heard(s.members[:1]))
	}
}
