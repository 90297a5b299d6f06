package query

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/record"
)

// againGap is the time between two readings of a home that is unsure.
const againGap = 1500 * time.Millisecond

// renewalTime is the longest that a publish takes.
const renewalTime = time.Minute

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
	if g.renewalMayBeLate() {
		return true
	}
	if g.tally.cached {
		return g.detour.group != nil && !g.detour.group.Vouched()
	}
	if g.search != nil && g.home.Crowded() {
		// Without elders, only the salted homes can say where a walk ends.
		bySalted := g.tally.page.After > 0 && len(g.search.elders.Members) == 0
		return bySalted && slices.ContainsFunc(g.search.sufficient, func(l *lookup.Lookup) bool { return !l.Vouched() })
	}
	return g.home != nil && !g.home.Crowded() && !g.home.Whole()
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
