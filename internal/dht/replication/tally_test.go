package replication

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// In a network that has grown, every holder has strays, and owes them anew to each member that comes back.
func TestAMemberDoesNotWaitForStraysThatItHolds(t *testing.T) {
	for name, c := range map[string]struct {
		holders      int
		held, stayed bool
		after        time.Duration
		want         doubt
	}{
		"three who stayed owe what it holds": {3, true, true, 0, noDoubt},
		"two do":                             {2, true, true, 0, mayBeOld},
		"three who were away do":             {3, true, false, 0, mayBeOld},
		"and still do after a minute":        {3, true, false, time.Minute, noDoubt},
		"two still do":                       {2, true, false, time.Minute, mayBeOld},
		"they owe what it lacks":             {3, false, true, 0, isBehind},
	} {
		s := newScene(6)
		nodes := s.settle(s.nodes)
		h, given := nodes[0], nodes[1].Sign(key, time.Hour)
		owed := wire.Listing{Place: wire.Place{Point: s.point, Owner: given.Version().Owner}, Seq: given.Seq()}
		if c.held {
			h.give(given)
		}
		now := h.env.Now()
		h.absence, h.catchUp.fell = absence{lastMissed: now.Add(-c.after)}, now.Add(-c.after)
		h.sources.caughtUp = h.catchUp.fell
		h.absence.begin(now, true)
		for _, holder := range nodes[1 : 1+c.holders] {
			position := holder.env.Self.Position
			source := h.sources.hear(position, time.Hour)
			source.mayOweAnywhere()
			source.early, source.overflows, source.given, source.owed = true, true, 1, []wire.Listing{owed}
			h.absence.reports[position] = report{
				caughtUp: true, signs: true, compared: true, settled: c.stayed, stayed: c.stayed, radius: h.radius,
			}
		}
		if got := h.inDoubt(s.point).judge(); got != c.want {
			t.Errorf("%s: the doubt is %d, want %d", name, got, c.want)
		}
	}
}
