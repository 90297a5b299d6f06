package sim

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// maxRetries bounds the lookups in a row that a watch makes because the last has failed. A node spaces those out
// instead.
const maxRetries = 20

// A watch does what a node does for a caller of Watch: it looks the key up at first, after each hint, and after a
// failure.
type watch struct {
	id   dht.Call
	step plan.Step
	// due says that a lookup is, and looking that one is under way.
	due, looking bool
	failures     int
}

func (s *shard) startWatch(n *node, step plan.Step) {
	if !n.awake() {
		return
	}
	step.Do, step.Want = plan.Lookup, 0 // What the key will have by the time of a hint is not known.
	id := n.core.Watch(s.clock(n), s.RecordKey(step.Key, s.keyOf))
	n.watches = append(n.watches, &watch{id: id, step: step, due: true})
	s.drain(n)
}

// hinted takes a result that is none of a call's.
func (n *node) hinted(r *dht.Result) {
	if i := slices.IndexFunc(n.watches, func(w *watch) bool { return w.id == r.Call }); i >= 0 {
		n.watches[i].due = r.Early
	}
}

// looked takes the line of a lookup that was made for w.
func (w *watch) looked(l *history.Lookup) {
	l.Watch, w.looking = true, false
	if l.Outcome == history.OK || l.Outcome == history.NotFound {
		w.failures = 0
		return
	}
	w.failures++
	w.due = w.due || w.failures < maxRetries
}

// lookForWatches begins the lookups that are due, and reports whether there were any.
func (s *shard) lookForWatches(n *node) (begun bool) {
	for _, w := range n.watches {
		if !w.due || w.looking || s.now >= s.Until {
			continue
		}
		c := &call{Step: w.step, watch: w}
		c.At, w.due, w.looking, begun = s.now, false, true, true
		keys := []record.Key{s.RecordKey(c.Key, s.keyOf)}
		c.id = n.core.Find(s.clock(n), dht.Search{Keys: keys, Watched: true, Online: s.scribe.AsksOnline(c.Step)})
		n.calls = append(n.calls, c)
	}
	return begun
}
