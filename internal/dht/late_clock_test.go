//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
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
	s.run(2 * time.Minute)
	knownbug.Shows(t, "late-clock", len(s.reader.ports(content(0))) > 0, "a lease that ended hours ago is published")
	s.owner.lease(content(0), record.Tracker, leaseAt(1, 20*time.Minute))
	s.settles(soon, 1)
}

func TestAClockThatStartsBeforeALeaseWasAskedForDoesNotReviveIt(t *testing.T) {
	s := bootsLate(t, 5*time.Minute)
	s.run(2 * time.Minute)
	knownbug.Shows(t, "late-clock", len(s.reader.ports(content(0))) > 0, "a lease that ended hours ago is published")
}
