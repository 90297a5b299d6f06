package rollcall

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
)

const (
	// missedWithin is the longest that it takes for a member that has gone to lapse, and to be missed in the count.
	missedWithin = membership.Lifetime * 3 / 2
	// waitStep is how often, in seconds, a peer writes down that it is still waiting.
	waitStep = 600
)

// A wait is a time in which the list is short of the roll. It goes by the date, or a club that is on for four hours a
// day would wait for twelve days.
type wait struct {
	// began and last are when the list was first and last found short, in Unix seconds. They are 0 without a wait.
	began, last int64
	// watched is for how long the list has been found short since the peer started or came back.
	watched time.Duration
}

// tick notes that the list is short, and reports whether the missing may have been gone for the longest lifetime.
func (w *wait) tick(now time.Time, longest time.Duration) (over bool) {
	if w.began == 0 {
		w.began, w.last = now.Unix(), now.Unix()
	}
	// The missing may have been back while the peer was off, and its clock may have jumped. So no single gap counts for
	// more than half of the wait, and the peer lets its list fill before it ends one.
	length := int64(max(longest-missedWithin, missedWithin) / time.Second)
	gap := now.Unix() - w.last
	w.began += gap - min(max(gap, 0), length/2)
	w.last, w.watched = now.Unix(), w.watched+rpc.Tick
	return w.last-w.began > length && w.watched >= reviewGap
}
