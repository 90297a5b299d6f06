package query

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// againGap is the time between two readings of a home that is unsure.
const againGap = 1500 * time.Millisecond

// renewalTime is the longest that a publish takes.
const renewalTime = time.Minute

// A version that has only one part in lastShare of its lifetime left is not being renewed.
const lastShare = 10

// ErrUnsure is the time-out of a query whose home has nothing, and cannot say that there is nothing.
var ErrUnsure = fmt.Errorf("%w: too few of the peers that should hold this key have answered for it, so it may have records that they could not show", ErrTimedOut)

// errGaps ends a walk that may have passed over some owners.
var errGaps = fmt.Errorf("%w. That was during an earlier page, so begin again without a cursor", ErrUnsure)

// unsure reports whether the key may have records beyond these versions that its home has not been given.
func (g *Reading) unsure(versions []record.Record) bool {
	// A version that has run out does not say that its owner has left. The unheard may have its renewal.
	final := func(r record.Record) bool { return r.Withdrawn() || r.Live(g.env.Now()) }
	if g.query.Key.HasOneOwner() && slices.ContainsFunc(versions, final) {
		return false
	}
	switch {
	case g.env.Since(g.began) > Deadline:
		return true // The peer has stood still, and what it had heard may have run out and been renewed since.
	case g.clockMayHideMembers():
		return true
	case g.renewalMayBeLate() || slices.ContainsFunc(g.tally.dead(g.env.Now()), g.mayStillBeLive):
		return true
	case g.tally.cached:
		return !g.detour.group.Whole()
	case g.search != nil && g.home.Crowded() && len(g.search.elders.Members) == 0:
		return !g.search.whole()
	}
	return g.home != nil && !g.home.Whole() // A spot check has no home, and repeats a page that was whole.
}

// clockMayHideMembers reports whether those with the right time may have lapsed by this peer's clock, so that the
// few who share it pass for the whole network.
func (g *Reading) clockMayHideMembers() bool {
	if g.env.ClockIsAgreed() || g.env.ClockIsOff() || g.Census == nil {
		return g.env.ClockIsOff()
	}
	live, lapsed := g.Census()
	return lapsed > live
}

// mayStillBeLive reports whether a version has run out by this peer's clock, and not by those of the members whom it
// polls or of most holders. It cannot be returned, since they may lie. But its owner may have such a clock too.
func (g *Reading) mayStillBeLive(r record.Record) bool {
	t, slack := g.tally, time.Duration(0)
	if t.page.After > 0 {
		// Some owner of a large key is always about to end, and the mere spread of clocks must not spoil every walk.
		slack = r.Expires().Sub(r.Issued()) / lastShare
	}
	// A holder's page has only what is live, whereas a cache's is from a while ago.
	listed := !t.cached && 2*len(t.owner(r.Version().Owner).places) > t.voters()
	justOver := r.Live(g.began.Add(-network.Skew)) && (t.page.After == 0 || !r.Live(g.asked))
	return r.Live(g.env.EarliestNow().Add(slack)) || (listed && justOver)
}

// renewalMayBeLate reports whether a version has just run out while most of its home answers late. Its owner's
// requests are then late too.
func (g *Reading) renewalMayBeLate() bool {
	late := 0
	for _, w := range g.tally.witnesses {
		if w.RoundTrip > lookup.LateAnswer {
			late++
		}
	}
	if 2*late <= len(g.tally.witnesses) {
		return false
	}
	now := g.env.Now()
	return slices.ContainsFunc(g.tally.dead(now), func(r record.Record) bool { return r.Live(now.Add(-renewalTime)) })
}

// groupFellShort reports whether too few caches have answered for a page to be whole. Their home may be sure of it.
func (g *Reading) groupFellShort() bool {
	group := g.detour.group
	return !g.stopped && g.tally.cached && group.Vouched() && !group.Whole()
}

// mayReadAgain reports whether an unsure home is worth waiting for. One that has answered quickly is
// mostly new, and sure within seconds. One that has taken long is mostly dead, and stays unsure for minutes.
// A congested peer does not wait, since to read again would take the room that homes need to become sure.
func (g *Reading) mayReadAgain() bool {
	if g.home != nil && g.home.Crowded() {
		return false // Its salted homes are unsure for minutes, and anyone can make them so.
	}
	if g.home != nil && !g.home.MaySoonBeWhole() {
		return false // Most members are silent, and the rest have no uplink to spare.
	}
	reserve := 2 * againGap
	if g.home != nil && g.home.FounderLost() {
		reserve = Deadline/2 + againGap*5/4 // That can last for minutes, so the caller hears within half of its time.
	}
	hasTime := g.env.Since(g.asked) < againGap && g.env.Left(&g.deadline) > reserve
	return !g.stopped && !g.Finder.Endpoint.Congested() && hasTime
}

// after returns where the page begins that follows records, or 0 if there are none.
func (g *Reading) after(records []record.Record) (next uint64) {
	for _, r := range records {
		if next = max(next, g.tally.page.Rank(r.Version().Owner)); g.tally.page.After == 0 {
			return 1
		}
	}
	return next
}
