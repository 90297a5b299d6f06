package sim

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// settledWorld returns a world whose first peers are up, and the keys of its first records.
func settledWorld(t *testing.T, text string) (w *world, keys []plan.KeyID) {
	t.Helper()
	w = worldOf(t, text)
	out, err := history.Create(t.TempDir(), history.Run{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = out.Close() }) // Nothing reads it.
	w.out = out
	w.start()
	for _, step := range w.Setup {
		keys = append(keys, step.Key)
	}
	if len(keys) == 0 {
		t.Fatal("the plan has no records")
	}
	return w, keys
}

// Holders keep a version after it has run out, so that they can refuse older ones. It is no copy of a later version.
func TestAVersionThatHasRunOutIsNotHeldLive(t *testing.T) {
	w, keys := settledWorld(t, `records = { per_node = 1, ttl = "5m" }
network = { nodes = 30 }`)
	if len(w.liveHolders(keys[0])) == 0 {
		t.Error("a live record is not held")
	}
	w.now = 6 * time.Minute
	if len(w.holders(keys[0])) == 0 || len(w.liveHolders(keys[0])) > 0 {
		t.Error("a record that has run out must be there still, and not count as live")
	}
}

// A real owner signs nothing before it has compared clocks, and then makes up for a slow one.
func TestASettledOwnerKnowsThatItsClockIsSlow(t *testing.T) {
	w, _ := settledWorld(t, `records = { per_node = 3, ttl = "3m" }
network = { nodes = 40, clock_skew = "4m" }`)
	for _, saved := range w.settled.saved {
		if !saved.record.Live(epoch) {
			t.Errorf("the record of an owner whose clock is %v ahead has run out at the start", w.Peers[saved.owner].Clock)
		}
	}
	for id, p := range w.Peers {
		if got := w.node(plan.PeerID(id)).core.Status(epoch.Add(p.Clock)).ClockAhead; (got - p.Clock).Abs() > 2*time.Minute {
			t.Errorf("a peer whose clock is %v ahead takes it to be %v ahead", p.Clock, got)
		}
	}
}
