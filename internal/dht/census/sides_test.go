package census

import (
	"testing"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// The liars are up to a fifth of those who are on, and answer on both sides.
func TestNoSideSavesWhatTheOtherWouldDeny(t *testing.T) {
	for size := SmallCommunity + 1; size <= Wave; size++ {
		for on := size / 2; on <= size; on++ {
			counted := func(heard int) Count {
				return Count{All: Tally{heard, size}, Usual: float64(on) / float64(size), Everyone: true}
			}
			for liars := range on/5 + 1 {
				for side := 1; side < on-liars; side++ {
					if counted(side+liars).MaySave(float64(size)) && !counted(on-side).MayBeSplit(float64(size)) {
						t.Fatalf("%d of %d members are on, and %d save with %d liars", on, size, side, liars)
					}
				}
			}
		}
	}
}

// A third of those who answer say that nobody usually does, or that all do.
func TestLiarsDoNotMoveTheUsualShare(t *testing.T) {
	for _, lie := range []uint8{0, 255} {
		s := newScene(90, 0, 0)
		for i, member := range s.members {
			member.Serve = func(q *rpc.Inquiry) { q.Reply(&wire.Pong{Usual: []uint8{lie, 80, 80}[i%3]}) }
		}
		if c := s.count(); c.Usual != 0.8 {
			t.Errorf("with liars who say %d, the usual share is %v", lie, c.Usual)
		}
	}
}

func TestACountThatShowsNoSplitStandsOnlyWhileItIsFresh(t *testing.T) {
	s := newScene(2000, 40, 0)
	began := s.env.Now()
	s.Take(FirstWave, func() {})()
	if s.Advance(rpc.ReplyWait/2 + Fresh); s.Count(began).MayBeSplit(2000) || s.pings != FirstWave {
		t.Errorf("on an ordinary day, %d pings counted %+v", s.pings, s.Count(began))
	}
	if c := s.latest(); c != (Count{}) {
		t.Errorf("%+v stands for a later caller", c)
	}
	if s.Take(FirstWave, func() {}); s.latest().All.Heard > 0 {
		t.Errorf("the next count begins with the old replies: %+v", s.latest())
	}
}

// In one history all members are there. In the other half are cut off, and by chance none of those who are asked.
// Whatever number are asked, short of a quarter of all, some partition spares them.
func TestASampleOfALargeNetworkCanMissAPartition(t *testing.T) {
	calm, parted := newScene(2000, 0, 0), newScene(2000, 0, 0)
	want, cutOff := calm.count(), 0
	for _, member := range parted.members {
		if asked, _ := calm.Asked(member.Position); !asked && cutOff < 1000 {
			member.Serve = func(*rpc.Inquiry) {}
			cutOff++
		}
	}
	if got := parted.count(); got != want || cutOff != 1000 || got.MayBeSplit(2000) {
		t.Errorf("with %d cut off the count is %+v, and in calm %+v", cutOff, got, want)
	}
}

func TestOnlyAFallAfterACountBeganOutdatesIt(t *testing.T) {
	s := newScene(100, 30, 0)
	c := s.count()
	later := c.Began.Add(1)
	if !c.Outdated(0.42, later) || c.Outdated(0.42, c.Began) || c.Outdated(0.6, later) {
		t.Errorf("%+v is misjudged", c)
	}
}
