package link

import (
	"time"

	"github.com/lanternway/lanternway/internal/limit"
)

// Requests that go unanswered are UnansweredGap apart, after the first maxUnanswered.
// Walks leave those past exploreUntil to pings, and repeats those past repeatUntil.
const (
	UnansweredGap                            = 250 * time.Millisecond
	repeatUntil, exploreUntil, maxUnanswered = 48, 96, 512
)

// Answered or not, requests are requestGap apart after the first maxBurst, and
// walks leave half of those to what is under way.
const requestGap, maxBurst = 10 * time.Millisecond, 1600

// A Ration bounds the requests for the routing table's sake, and more tightly those that
// go unanswered. Silence makes a peer ask more, so an overload would otherwise feed itself.
type Ration struct{ sent, unanswered limit.Debt }

// Ask books a request, or reports that there is no room for one.
func (r *Ration) Ask(now time.Time) bool { return r.book(now, maxUnanswered*UnansweredGap) }

// Repeat is Ask for another copy of a request.
func (r *Ration) Repeat(now time.Time) bool { return r.book(now, repeatUntil*UnansweredGap) }

// MayExplore reports whether there is room to begin a walk.
func (r *Ration) MayExplore(now time.Time) bool {
	return r.unanswered.Owed(now) <= exploreUntil*UnansweredGap && r.sent.Owed(now) <= maxBurst/2*requestGap
}

// Answered takes a timely reply. It pays for its request, and for another that gets none.
func (r *Ration) Answered(now time.Time) { r.unanswered.Spend(now, -2*UnansweredGap) }

func (r *Ration) book(now time.Time, most time.Duration) bool {
	if r.unanswered.Owed(now) >= most || r.sent.Owed(now) >= maxBurst*requestGap {
		return false
	}
	r.sent.Spend(now, requestGap)
	r.unanswered.Spend(now, UnansweredGap)
	return true
}
