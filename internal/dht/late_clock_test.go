//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// bootsLate has an owner go off a minute after a lease was asked for. Hours later it starts with a clock that shows
// so much less than the time at which it stopped, and that is then put right.
func bootsLate(t *testing.T, less time.Duration) stage {
	const off = 3 * time.Hour
	s := newStage(t)
	s.owner.monotonic = true
	s.owner.restartWithClock(0)
	s.owner.lease(content(0), record.Tracker, leaseAt(1, 20*time.Minute))
	s.settles(time.Minute, 1)
	s.owner.kill()
	s.settles(off)
	s.owner.restartWithClock(-off - less)
	s.stepClock(0)
	return s
}

func TestAClockThatIsPutRightAfterTheStartRevivesNoLease(t *testing.T) {
	s := bootsLate(t, 0)
	s.settles(2 * time.Minute)
	s.owner.lease(content(0), record.Tracker, leaseAt(1, 20*time.Minute))
	s.settles(soon, 1)
}

func TestAClockThatStartsBeforeALeaseWasAskedForDoesNotReviveIt(t *testing.T) {
	s := bootsLate(t, 5*time.Minute)
	s.settles(2 * time.Minute)
}

func TestASlightlyLateClockThatIsPutRightProlongsNoLease(t *testing.T) {
	s := newStage(t)
	s.owner.monotonic = true
	s.owner.lease(content(0), record.Tracker, leaseAt(1, 20*time.Minute))
	s.settles(10*time.Minute, 1)
	s.owner.restartWithClock(-8 * time.Minute)
	s.stepClock(0)
	s.settles(8*time.Minute, 1)
	s.settles(2 * time.Minute)
}

func TestAClockThatIsSetBackBetweenTwoRunsProlongsNoLease(t *testing.T) {
	const off = 4 * time.Minute
	for name, c := range map[string]struct {
		fast time.Duration
		end  func(stage)
	}{
		"a day, after a stop":       {day, func(s stage) { s.owner.stop() }},
		"a day, after a kill":       {day, func(s stage) { s.owner.kill() }},
		"a little, after a kill":    {8 * time.Minute, func(s stage) { s.owner.kill() }},
		"a day, just before a stop": {day, func(s stage) { s.isolate(s.owner); s.stepClock(0); s.owner.stop(); s.tap = nil }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.owner.monotonic = true
			s.owner.restartWithClock(c.fast)
			s.owner.lease(content(0), record.Tracker, leaseAt(1, 20*time.Minute))
			s.run(10 * time.Minute)
			c.end(s)
			s.run(off)
			s.owner.restartWithClock(0)
			s.owner.restartWithClock(0)
			s.settles(4*time.Minute, 1)
			s.settles(2 * time.Minute)
		})
	}
}

func TestALeaseKeepsWhatItHadLeftWhenEveryClockIsSetBackBetweenTwoRuns(t *testing.T) {
	s := newStage(t)
	s.owner.lease(content(0), record.Tracker, leaseAt(1, time.Hour))
	s.run(50 * time.Minute)
	for _, n := range s.nodes {
		n.stop()
		n.offset = -day
	}
	for _, n := range s.nodes {
		n.start()
	}
	s.settles(9*time.Minute, 1)
	s.settles(2 * time.Minute)
}

func TestLiarsWhoAreAllThatAnOwnerHearsProlongNoRecord(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	owner, liars := w.nodes[1], w.nodes[16:]
	w.rewrite(liars, func(_ *node, reply *wire.Packet) { reply.Clock = reply.Clock.Add(9 * time.Minute) })
	lie := w.tap
	w.tap = func(from *node, d Datagram) bool {
		to := w.at(d.To)
		blocked := (from == owner && !slices.Contains(liars, to)) || (to == owner && !slices.Contains(liars, from))
		return !blocked && lie(from, d)
	}
	owner.stop()
	owner.start()
	w.run(time.Minute)
	if ahead := owner.Status(w.now).ClockAhead; ahead > -8*time.Minute {
		t.Fatalf("the liars have not been heard: the clock seems %v ahead", ahead)
	}
	brief := offerAt(0, elsewhere, 1)
	brief.Lifetime = 30 * time.Second
	owner.handOver(brief)
	saved := false
	for i := range 180 {
		if i == 60 {
			w.tap = lie
		}
		w.run(time.Second)
		saved = saved || owner.hasSaved(content(0))
		if v := owner.recordOf(content(0)); !v.IsZero() && v.Live(w.now.Add(31*time.Second)) {
			t.Fatalf("it has signed a record of 30 s until %v from now", v.Expires().Sub(w.now))
		}
	}
	if !saved {
		t.Error("the record is not saved")
	}
}
