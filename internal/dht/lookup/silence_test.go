package lookup

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/wire"
)

// assumePolls has so many of every ten polls been answered, for long.
func (s *scene) assumePolls(answered int) {
	for i := range rpc.History {
		s.us.Endpoint.Gauge.AssumePoll(rpctest.RoundTrip, i%10 < answered)
	}
	s.us.Endpoint.Gauge.Assume()
}

// leave has so many of every 20 listers go on answering.
func (s *scene) leave(answering int, rest func(*rpc.Inquiry)) {
	for i, lister := range slices.Concat(s.listers, s.spares) {
		if i%20 >= answering {
			lister.Serve = rest
		}
	}
}

func TestTimeAloneDoesNotLetPlacedIDsSettleALookup(t *testing.T) {
	s := newScene()
	placed := s.Scatter(membership.HomeSize, home)
	serve(placed, rpctest.Always(&wire.Answer{Replica: true}))
	serve(slices.Concat(s.listers, s.spares), s.naming(placed))
	s.leave(2, rpctest.Silent)
	if r := s.look(); r.settled {
		t.Errorf("it was settled after %v, without any poll", r.took)
	}
}

func TestTheBarForTheControlsDoesNotFallWithTime(t *testing.T) {
	s := newScene()
	s.assumePolls(10)
	serve(slices.Concat(s.members[5:], s.beyond), rpctest.Silent)
	s.leave(8, rpctest.Silent)
	if r := s.look(); r.settled {
		t.Errorf("it was settled after %v", r.took)
	}
}

func TestSybilsWhoAnswerOnlyPingsHideNoSurvivor(t *testing.T) {
	s := newScene()
	s.assumePolls(6)
	serve(slices.Concat(s.members[1:], s.beyond), rpctest.Silent)
	s.leave(6, func(q *rpc.Inquiry) {
		if _, ping := q.Body.(*wire.Ping); ping {
			q.Reply(&wire.Pong{})
		}
	})
	s.leave(12, rpctest.Silent)
	if r := s.look(); !r.settled || r.took > readDeadline/2 {
		t.Errorf("settled is %t after %v", r.settled, r.took)
	}
}

func TestABusyHomeIsNeverTakenForGone(t *testing.T) {
	s := newScene()
	serve(s.beyond, rpctest.Silent)
	serve(s.members[5:], rpctest.Always(&wire.Refusal{Reason: wire.Busy}))
	if r := s.look(); r.settled {
		t.Errorf("five members settled it after %v", r.took)
	}
}

func TestAControlCountsOnce(t *testing.T) {
	s := newScene()
	s.spares = s.listers
	serve(slices.Concat(s.members[5:], s.beyond), rpctest.Silent)
	s.leave(5, rpctest.Silent)
	if r := s.look(); len(r.probes) != len(s.listers) {
		t.Errorf("%d listers made %d controls", len(s.listers), len(r.probes))
	}
}

func TestAnAnswerIsWholeOnlyIfItsHomeAndMostOfTheNetworkAreHeard(t *testing.T) {
	for _, c := range []struct {
		name         string
		home, tenths int
		whole        bool
	}{
		{"silent Sybils and an unlucky home", 11, 7, true},
		{"a home that may have only Sybils left", 9, 10, false},
		{"a small side, and a home that has many Sybils", 14, 3, false},
	} {
		s := newScene()
		s.panel = s
		s.assumePolls(c.tenths)
		serve(slices.Concat(s.members[c.home:], s.beyond[len(s.beyond)*c.tenths/10:]), rpctest.Silent)
		s.leave(2*c.tenths, rpctest.Silent)
		if r := s.look(); !r.settled || r.Whole() != c.whole {
			t.Errorf("with %s, settled is %t and whole %t", c.name, r.settled, r.Whole())
		}
	}
}

func TestASourceAtAPrivateAddressIsNotAsked(t *testing.T) {
	s := newScene()
	source := wire.Source{Contact: s.Add(2).Contact}
	source.Addr = netip.MustParseAddrPort("127.0.0.1:22")
	s.own, s.us.Env.Rules.Private = true, false
	s.members[0].Serve = rpctest.Always(&wire.Answer{Replica: true, Sources: []wire.Source{source}})
	s.us.Sent = func(to netip.AddrPort) {
		if to == source.Addr {
			t.Error("a request went there")
		}
	}
	if r := s.look(); !r.settled || r.heard(s.members[:1]) == 0 {
		t.Error("the member who names it was not heard")
	}
}

func TestOneBusyMemberOfASilentHomeHoldsOffAFarCopy(t *testing.T) {
	s := deadHome()
	s.members[0].Serve = rpctest.Always(&wire.Refusal{Reason: wire.Busy})
	if s.look().settled {
		t.Error("the lookup settled without a member who had said that it is busy")
	}
}

func TestTenLiarsCannotDenyAKeyWhoseHonestHoldersAreAllSilent(t *testing.T) {
	// It does not help them if the other Sybils keep silent, to make that seem usual.
	for _, tenths := range []int{10, 7} {
		s := newScene()
		s.assumePolls(tenths)
		s.leave(2*tenths, rpctest.Silent)
		serve(s.members[10:], rpctest.Silent)
		if r := s.look(); !r.settled || r.Whole() {
			t.Errorf("where %d in 10 answer, settled is %t and whole %t", tenths, r.settled, r.Whole())
		}
	}
}

func TestALookupSlowsDownOnceItHasNoMoreControlsToDraw(t *testing.T) {
	s := newScene()
	s.assumePolls(10)
	s.spares = s.listers
	serve(slices.Concat(s.members[5:], s.beyond), rpctest.Silent)
	s.leave(8, rpctest.Silent)
	s.look()
	if asked := s.members[5].Asked; asked > int(readDeadline/patience)/3+1 {
		t.Errorf("a silent member was asked %d times", asked)
	}
}

// The polls know nothing yet, and a quarter of the listers are Sybils.
func TestPlacedIDsDoNotSettleALookupInTheFirstSecondsOfAnOverload(t *testing.T) {
	s := newScene()
	s.assumePolls(9)
	placed := s.Scatter(membership.HomeSize, home)
	serve(placed, rpctest.Always(&wire.Answer{Replica: true}))
	serve(slices.Concat(s.listers, s.spares), s.naming(placed))
	s.leave(6, rpctest.Silent)
	if r := s.look(); r.settled {
		t.Errorf("it was settled after %v", r.took)
	}
}

func TestPollsThatWereNeverMadeDoNotShowThatTheNetworkIsThere(t *testing.T) {
	s := newScene()
	s.panel = s
	serve(slices.Concat(s.members[13:], s.beyond), rpctest.Silent)
	s.leave(8, rpctest.Silent)
	s.us.Endpoint.Gauge.Begin()
	if s.look().Whole() {
		t.Error("a reader that has just started takes 21 of 44 for most")
	}
}
