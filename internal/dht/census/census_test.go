package census

import (
	"math"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A scene is a client's Census of some members.
type scene struct {
	*rpctest.Network
	*Census
	members []*rpctest.Node
	pings   int
}

// newScene has the first so many of the members be silent. So is a crowd of further IDs around one point.
func newScene(size, silent, crowd int) *scene {
	s := &scene{Network: rpctest.New(1)}
	s.members = append(s.Scatter(size, rpctest.Anywhere), s.Scatter(crowd, keyspace.Ball{Radius: 1 << 30})...)
	for i, member := range s.members {
		member.Serve = func(q *rpc.Inquiry) {
			s.pings++
			if i >= silent && i < size {
				q.Reply(&wire.Pong{Usual: 100})
			}
		}
	}
	us := s.Add(1 << 63)
	listed, _ := membershiptest.NewGrid(s.members).Settle(us)
	s.Census = New(us.Env, us.Endpoint, listed)
	return s
}

func (s *scene) count() Count {
	began := s.env.Now()
	s.Take(Wave, func() {})
	s.Until(time.Minute, func() bool { return s.Count(began).Over })
	return s.Count(began)
}

func (s *scene) latest() Count { return s.Count(s.env.Now()) }

func TestASmallNetworkIsCountedExactlyAndOnce(t *testing.T) {
	s := newScene(100, 30, 0)
	s.Take(Wave, func() {})
	const pings = 100 + 30 // The silent get a second.
	if c := s.count(); c.All != (Tally{70, 100}) || s.pings != pings {
		t.Errorf("%d pings counted %+v", s.pings, c)
	}
	if s.count(); s.pings != pings {
		t.Errorf("a count that stands was taken again, and %d pings were sent", s.pings)
	}
	if s.Advance(Lifetime); s.latest() != (Count{}) {
		t.Errorf("%+v still stands after its lifetime", s.latest())
	}
}

func TestASecondWaveIsSentOnlyIfSomeoneStillWaits(t *testing.T) {
	s := newScene(2000, 800, 0)
	s.Take(Wave, func() {})()
	if s.Advance(rpc.ReplyWait); s.pings != Wave {
		t.Errorf("with nobody waiting, %d pings counted %+v", s.pings, s.count())
	}
	s.Advance(Lifetime)
	if c := s.count(); c.All.Asked != mostAsked || math.Abs(c.All.Share()-0.6) > 0.1 {
		t.Errorf("three fifths answer, and the count is %+v", c)
	}
}

func TestLossDoesNotPassForSilence(t *testing.T) {
	s := newScene(2000, 0, 0)
	for _, member := range s.members {
		member.Serve = func(q *rpc.Inquiry) {
			if s.Rand.Float64() < 0.36 {
				q.Reply(&wire.Pong{})
			}
		}
	}
	if c := s.count(); c.All.Share() < 0.7 {
		t.Errorf("with two fifths of all packets lost, the count is %+v", c)
	}
}

func TestASilentCrowdDoesNotPassForHalfOfTheNetwork(t *testing.T) {
	if c := newScene(100, 0, 100).count(); c.All.Share() < 0.75 {
		t.Errorf("the count is %+v", c)
	}
}

func TestACallerWhoWaitsGetsTheCountThatIsRetaken(t *testing.T) {
	s := newScene(100, 30, 0)
	var told Count
	s.Take(Wave, func() { told = s.latest() })
	s.Until(time.Minute, func() bool { return told.MaySave(100) })
	for _, member := range s.members[:60] {
		member.Serve = func(*rpc.Inquiry) {}
	}
	s.Retake()
	if s.Advance(Lifetime); !told.Over || told.All != (Tally{40, 100}) {
		t.Errorf("two fifths answer, and the caller was last told %+v", told)
	}
}
