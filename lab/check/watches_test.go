package check

import (
	"math"
	"testing"
)

func TestAWatcherMustShowEachPublishAfterItsFirstPage(t *testing.T) {
	s := tell(t)
	s.saved(0, seq(1))
	s.finds(bob, 10, seq(1)).Watch = true
	s.saved(100, seq(2))
	s.finds(bob, 101, seq(2)).Watch = true
	s.saved(200, withdrawal(3))
	s.finds(bob, 201).Watch = true
	s.saved(300, seq(4))
	s.finds(bob, 301, seq(4)) // That is another caller's lookup.
	s.saved(500, seq(5))
	s.finds(bob, 700, seq(5)).Watch = true

	w := s.breaksNothing().Watches
	equal(t, "publishes that were watched", w.Count, 4)
	equal(t, "shown in time", w.Shown, 0.5)
	equal(t, "the longest wait", w.P99, Millis(math.Inf(1)))
}
