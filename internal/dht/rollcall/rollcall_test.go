package rollcall

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A scene is a client that has no roll yet, and the members whom it lists. They all answer at first.
type scene struct {
	*rpctest.Network
	*Roll
	members []*rpctest.Node
	pings   int
	disk    map[string]string
}

func newScene(size int) *scene {
	net := rpctest.New(1)
	us := net.Add(1)
	s := &scene{Network: net, members: net.Scatter(size, rpctest.Anywhere), disk: map[string]string{}}
	m, _ := membershiptest.NewGrid(s.members).Settle(us)
	s.Roll = New(us.Env, us.Endpoint, m)
	s.Save = func(e disk.Entry) { s.disk[e.Key] = e.Value }
	s.answer(size, wire.Pong{})
	return s
}

// answer has so many members answer, and the rest be silent.
func (s *scene) answer(n int, pong wire.Pong) {
	for i, node := range s.members {
		node.Serve = func(q *rpc.Inquiry) {
			if s.pings++; i < n {
				q.Reply(&pong)
			}
		}
	}
}

func (s *scene) passes(bar Bar) bool { return s.passesAs(Call{Bar: bar}) }

func (s *scene) passesAs(call Call) (passed bool) {
	over := false
	call.Job, call.Since = new(rpc.Job), s.Now()
	s.Call(call, func(p bool) { passed, over = p, true })
	s.Until(time.Minute, func() bool { return over })
	s.Advance(rpc.ReplyWait)
	return passed
}

func (s *scene) run(d time.Duration) {
	for range d / rpc.Tick {
		s.Tick()
		s.Advance(rpc.Tick)
	}
}

func TestAWriterSharesAnHonestMemberWithEveryReaderAndWriter(t *testing.T) {
	for n := 1.0; n <= 3000; n++ {
		writer, reader, liars := math.Floor(ToSave(n))+1, math.Floor(ToDeny(n))+1, math.Floor(n/5)
		if writer+reader != n+liars+1 || 2*writer <= n+liars || writer < record.Quorum {
			t.Fatalf("among %v, a writer needs %v and a reader %v", n, writer, reader)
		}
	}
}

func TestASmallNetworkIsCountedExactly(t *testing.T) {
	for _, c := range []struct{ size, writer, reader int }{{12, 8, 7}, {40, 25, 24}, {200, 121, 120}} {
		s := newScene(c.size)
		s.Assume()
		for heard := c.reader - 1; heard <= c.writer; heard++ {
			s.answer(heard, wire.Pong{})
			if saves, denies := s.passes(ToSave), s.passes(ToDeny); saves != (heard >= c.writer) || denies != (heard >= c.reader) {
				t.Errorf("%d of %d: saving is %v and denying %v", heard, c.size, saves, denies)
			}
		}
	}
}

func TestALargeNetworkIsCalledThroughAPanel(t *testing.T) {
	s := newScene(3000)
	s.Assume()
	if !s.passes(ToSave) || s.pings > firstPanel {
		t.Errorf("with everyone there it took %d pings, or failed", s.pings)
	}
	if s.answer(2100, wire.Pong{}); !s.passes(ToSave) {
		t.Error("70% do not save")
	}
	if s.answer(1770, wire.Pong{}); s.passes(ToDeny) {
		t.Error("59% deny")
	}
}

func TestAFirstPanelThatIsLuckyByThreeDeviationsIsNotEnough(t *testing.T) {
	s, heard := newScene(3000), 0
	s.Assume()
	for _, node := range s.members {
		node.Serve = func(q *rpc.Inquiry) {
			if heard++; heard <= 51 {
				q.Reply(&wire.Pong{})
			}
		}
	}
	if s.passes(ToDeny) {
		t.Error("51 members of 3,000 deny")
	}
}

func TestOnlyPingsFromAfterACallCountForIt(t *testing.T) {
	s := newScene(40)
	s.Call(Call{Job: new(rpc.Job), Bar: ToSave, Since: s.Now()}, func(bool) {})
	s.Advance(rpctest.RoundTrip * 3 / 4) // The replies are on their way.
	if s.answer(20, wire.Pong{}); s.passes(ToSave) {
		t.Error("half of the members save")
	}
}

func TestSimultaneousCallsShareTheirPings(t *testing.T) {
	s, passed := newScene(40), 0
	for range 100 {
		s.Call(Call{Job: new(rpc.Job), Bar: ToDeny, Since: s.Now()}, func(p bool) {
			if p {
				passed++
			}
		})
		s.Advance(time.Millisecond)
	}
	// They came over two and a half round trips. Each of those has a round, and the last callers need one more.
	if s.Advance(time.Second); passed != 100 || s.pings > 4*40 {
		t.Errorf("%d calls passed, with %d pings", passed, s.pings)
	}
}

func TestACallerWhoKnowsThatMembersAreSlowWaitsForThem(t *testing.T) {
	s, passed := newScene(40), false
	for _, node := range s.members {
		node.Lag = 10 * time.Second
	}
	s.Call(Call{Job: new(rpc.Job), Bar: ToSave, Since: s.Now(), Until: s.Now().Add(15 * time.Second)}, func(p bool) { passed = p })
	if s.passes(ToDeny) {
		t.Error("another caller has waited too")
	}
	if s.Advance(10 * time.Second); !passed {
		t.Error("the call has not passed")
	}
}

// Newcomers on empty disks say the same until they have caught up, and a young network has few others.
func TestMembersWhoHaveLostTheirDisksCountOnlyForWriters(t *testing.T) {
	s := newScene(40)
	s.Assume()
	if s.answer(40, wire.Pong{Forgot: true}); s.passesAs(Call{Bar: ToDeny, Witnesses: true}) {
		t.Error("they are enough to deny")
	}
	if !s.passes(ToSave) {
		t.Error("they are too few to save")
	}
}

// The other half of 80 have lapsed, and the members who are left miss them too.
func TestASideOfHalfWaitsForTheLongestLifetimeThroughRestarts(t *testing.T) {
	s := newScene(40)
	s.answer(40, wire.Pong{Short: true})
	s.Restore(nil, 80)
	longest := s.env.Rules.MaxLifetime
	s.run(longest - time.Hour)
	save := s.Save
	s.Roll = New(s.env, s.ep, s.Roll.members)
	s.Save = save
	s.Restore(s.disk, 40)
	if s.passes(ToSave) || s.passes(ToDeny) || !s.Pong().Short {
		t.Error("the side is taken for the network")
	}
	if s.run(time.Hour); !s.passes(ToSave) || s.Pong().Short {
		t.Error("the wait has not ended")
	}
}

func TestTheRollFallsOnceAWritersCallPasses(t *testing.T) {
	s := newScene(40)
	s.Restore(nil, 60)
	s.answer(36, wire.Pong{Short: true})
	if s.run(time.Minute); !strings.HasPrefix(s.disk[rollKey], "60 ") {
		t.Errorf("with 36 of 60 the disk has %q", s.disk[rollKey])
	}
	s.answer(37, wire.Pong{Short: true})
	if s.run(2 * reviewGap); !strings.HasPrefix(s.disk[rollKey], "40 0 0 ") {
		t.Errorf("with 37 of 60 the disk has %q", s.disk[rollKey])
	}
}

func TestAPeerThatWasAwayTakesTheWordOfMoreThanTheLiars(t *testing.T) {
	for remembered, want := range map[float64]bool{80: true, 200: false} {
		s := newScene(40)
		if s.Restore(nil, remembered); s.passes(ToDeny) != want {
			t.Errorf("it remembers %v, and 40 say that they are all: denying is not %v", remembered, want)
		}
	}
}

func TestANewcomerDoesNotTakeASideForTheNetwork(t *testing.T) {
	s := newScene(40)
	if s.answer(40, wire.Pong{Short: true}); s.passes(ToSave) || s.passes(ToDeny) {
		t.Error("it goes by members who miss others")
	}
	s.answer(40, wire.Pong{})
	if s.Told = func() float64 { return 200 }; s.passes(ToSave) || s.passes(ToDeny) {
		t.Error("it goes by a fifth of its link's members")
	}
}

// callAgainAndAgain calls the roll every second for so long, and returns how many calls have passed.
func (s *scene) callAgainAndAgain(d time.Duration) (passed int) {
	for range d / time.Second {
		s.Call(Call{Job: new(rpc.Job), Bar: ToDeny, Since: s.Now()}, func(p bool) {
			if p {
				passed++
			}
		})
		s.Advance(time.Second)
	}
	return passed
}

func TestCallsThatGoOnFailingCostLittleAndPassOnceTheMembersAreBack(t *testing.T) {
	for _, size := range []int{60, 3000} {
		s := newScene(size)
		s.Assume()
		s.answer(size*2/5, wire.Pong{})
		s.passes(ToDeny)
		round := s.pings
		s.callAgainAndAgain(30 * time.Second)
		s.pings = 0
		if passed := s.callAgainAndAgain(2 * time.Minute); passed > 0 || s.pings > 8*round {
			t.Errorf("among %d, %d calls passed. One round took %d pings, and two minutes %d", size, passed, round, s.pings)
		}
		s.answer(size, wire.Pong{})
		if s.Advance(rpc.ReplyWait + time.Second); !s.passes(ToDeny) {
			t.Errorf("among %d, the first call after their return has failed", size)
		}
	}
}

// Of a roll of 45, nine lie and five have stayed off after a night.
func TestAFifthOfTheRollCannotClaimALargerOne(t *testing.T) {
	for claimants, want := range map[int]bool{9: true, 10: false} {
		s := newScene(40)
		s.Restore(nil, 45)
		s.answer(40, wire.Pong{Back: true, Short: true, Enrolled: 45})
		for _, node := range s.members[:claimants] {
			node.Serve = func(q *rpc.Inquiry) { q.Reply(&wire.Pong{Enrolled: 1000}) }
		}
		if s.passes(ToSave) != want {
			t.Errorf("%d claim a larger roll: saving is not %v", claimants, want)
		}
	}
}

func TestTheWaitForARollThatOthersClaimEndsWithTheLongestLifetime(t *testing.T) {
	s := newScene(40)
	s.Restore(nil, 40)
	s.answer(40, wire.Pong{Back: true, Enrolled: 40})
	for _, node := range s.members[:11] {
		node.Serve = func(q *rpc.Inquiry) { q.Reply(&wire.Pong{Enrolled: 1000}) }
	}
	if s.run(s.env.Rules.MaxLifetime); !s.passes(ToSave) {
		t.Error("the wait has not ended")
	}
}
