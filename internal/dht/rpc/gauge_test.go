package rpc

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/identity"
)

// gauged returns a gauge after many polls, of which the ith took as long as took says, or went unanswered for 0.
func gauged(took func(i int) time.Duration) *Gauge {
	g := new(Gauge)
	for i := range 10 * Samples {
		if s := g.Begin(); took(i) > 0 {
			g.End(s, took(i))
		}
	}
	return g
}

func TestAThirdOfThePeersCannotMovePatienceBeyondTheHonestRoundTrips(t *testing.T) {
	const fastest, slowest = 200 * time.Millisecond, 300 * time.Millisecond
	for _, lie := range []time.Duration{0, time.Nanosecond, time.Hour} {
		g := gauged(func(i int) time.Duration {
			if i%3 == 0 {
				return lie
			}
			return fastest + time.Duration(i%11)*(slowest-fastest)/10
		})
		if p := g.FullPatience(); p < fastest*patienceHalves/2 || p > slowest*patienceHalves/2 {
			t.Errorf("liars who take %v make patience %v", lie, p)
		}
	}
}

func TestFlightFollowsTheHonestMembers(t *testing.T) {
	const quick, far = time.Millisecond, 100 * time.Millisecond
	for name, c := range map[string]struct {
		honest, least, most time.Duration
	}{
		"all are near":          {quick, quick, 5 * quick},
		"only Sybils are near":  {far, far, minPatience / 2},
		"only Sybils are heard": {0, minPatience / 2, minPatience / 2},
	} {
		g := gauged(func(i int) time.Duration {
			if i%3 == 0 {
				return time.Nanosecond
			}
			return c.honest
		})
		if flight := g.Flight(); flight < c.least || flight > c.most {
			t.Errorf("%s: %v", name, flight)
		}
	}
	if flight := new(Gauge).Flight(); flight != minPatience/2 {
		t.Errorf("before any poll: %v", flight)
	}
}

func TestNoMeasurementTakesPatienceOutOfItsBounds(t *testing.T) {
	for _, took := range []time.Duration{0, time.Nanosecond, time.Hour} {
		g := gauged(func(int) time.Duration { return took })
		if p := g.Patience(); p < minPatience || p > maxPatience || g.FullPatience() < p {
			t.Errorf("round trips of %v make patience %v, or %v in full", took, p, g.FullPatience())
		}
	}
}

func TestTheResponseRateIsThatOfTheLatestPolls(t *testing.T) {
	if rate := new(Gauge).ResponseRate(); rate != 1 {
		t.Errorf("before any poll it is %v", rate)
	}
	if rate := gauged(func(i int) time.Duration { return time.Duration(i % 4) }).ResponseRate(); rate != 0.75 {
		t.Errorf("with a quarter silent it is %v", rate)
	}
}

func TestAReplyThatWasHeldBackCannotTakeALaterPollsPlace(t *testing.T) {
	var g Gauge
	old := g.Begin()
	for range Samples {
		g.Begin()
	}
	if g.End(old, time.Millisecond); g.ResponseRate() != 0 {
		t.Errorf("the rate is %v", g.ResponseRate())
	}
}

func TestARunOfQuickRepliesDoesNotShortenPatience(t *testing.T) {
	var g Gauge
	for i := range History {
		took := 400 * time.Millisecond
		if i >= History-Samples {
			took = time.Millisecond
		}
		g.End(g.Begin(), took)
	}
	if p := g.Patience(); p != time.Second {
		t.Errorf("it is %v", p)
	}
}

func TestSybilsWhoAreMostOfThoseWhoAnswerCannotStretchTheFullPatience(t *testing.T) {
	g := gauged(func(i int) time.Duration {
		return [10]time.Duration{20 * time.Second, 20 * time.Second, 20 * time.Second, time.Millisecond}[i%10]
	})
	if g.Assume(); g.FullPatience() > maxPatience || g.Slow() {
		t.Errorf("it is %v", g.FullPatience())
	}
}

func TestSilenceMeansGoneOnlyOnceALateReplyHasHadTimeToCome(t *testing.T) {
	for late, want := range map[bool]float64{true: 1, false: 0} {
		g := gauged(func(int) time.Duration { return time.Millisecond })
		g.Assume()
		var polls []Sample
		for range Samples {
			polls = append(polls, g.Begin())
		}
		for range ripeAfter - 1 {
			if g.Tick(); g.AliveRate() != 1 {
				t.Fatalf("after a short silence, the share that is alive is %v", g.AliveRate())
			}
		}
		for _, s := range polls {
			if late {
				g.End(s, 20*time.Second)
			}
		}
		if g.Tick(); g.AliveRate() != want || g.Slow() != late {
			t.Errorf("with late replies %t, the share that is alive is %v, and slow is %t", late, g.AliveRate(), g.Slow())
		}
	}
}

func TestAThirdWhoAnswerLateSeldomMakeTheNetworkSlow(t *testing.T) {
	slowShare := func(late float64) float64 {
		var g Gauge
		dice, slow := rand.New(rand.NewPCG(1, 2)), 0
		const polls = 20_000
		for i := range polls {
			switch s := g.Begin(); {
			case dice.Float64() < late:
				g.End(s, 4*time.Second)
			case dice.Float64() < 0.85:
				g.End(s, 100*time.Millisecond)
			}
			if i%3 == 0 {
				g.Tick()
			}
			if g.Slow() {
				slow++
			}
		}
		return float64(slow) / polls
	}
	if third, most := slowShare(1.0/3), slowShare(2.0/3); third > 0.02 || most < 0.99 {
		t.Errorf("it is slow %.3f of the time with a third late, and %.3f with two thirds", third, most)
	}
}

// silentPolls returns a gauge whose latest polls have all been silent for long, and the members whom they went to.
func silentPolls() (g *Gauge, members []identity.Key) {
	g = new(Gauge)
	for range Samples {
		g.Begin()
	}
	for i := range Samples {
		members = append(members, identity.Key{byte(1 + i)})
		g.Overdue(g.Begin(), members[i])
	}
	g.Assume()
	return g, members
}

func TestMembersWhoAreHeardAndDoNotAnswerShowLossUntilTheyFallSilent(t *testing.T) {
	g, members := silentPolls()
	for _, member := range members[:Samples/2] {
		g.heard(member)
	}
	if !g.Losing() || g.AliveRate() != 0.5 {
		t.Errorf("losing is %t, and the share that is alive is %v", g.Losing(), g.AliveRate())
	}
	for range RipeAfter / Tick {
		g.Tick()
	}
	if g.Losing() || g.AliveRate() != 0 {
		t.Errorf("once they have died, losing is %t, and the share that is alive is %v", g.Losing(), g.AliveRate())
	}
}

func TestSybilsCannotMakeADisasterPassForLossHoweverMuchTheySend(t *testing.T) {
	g, members := silentPolls()
	for i := range 1000 {
		g.heard(members[i%(Samples/3)])
		g.heard(identity.Key{0xff, byte(i), byte(i >> 8)})
	}
	if g.Losing() || g.AliveRate() >= threat.Plenty {
		t.Errorf("losing is %t, and the share that is alive is %v", g.Losing(), g.AliveRate())
	}
}
