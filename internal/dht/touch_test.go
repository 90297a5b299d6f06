//go:build !race

package dht

import (
	"testing"
	"time"
)

func TestAPeerWhoseStatusIsShownSoonKnowsThatNobodyAnswers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	n := w.nodes[0]
	show := func(times int) (longest time.Duration) {
		for range times {
			w.run(2 * time.Second)
			longest = max(longest, n.AskedInVain(n.clock()))
			n.drain()
		}
		return longest
	}
	if got := show(60); got > 0 {
		t.Errorf("in a sound network it has been unanswered for %v", got)
	}
	if kill(w.nodes[1:]); show(4) < 4*time.Second {
		t.Error("it has not noticed in 8 s that all others have stopped")
	}
}
