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

// ErrUnsure is the time-out of a query whose home has nothing, and cannot say that there is nothing.
var ErrUnsure = fmt.Errorf("%w: too few of the peers that should hold this key have answered for it, so it may have records that they could not show", ErrTimedOut)

// errGaps ends a walk that may have passed over some owners.
var errGaps = fmt.Errorf("%w. That was during an earlier page, so begin again without a cursor", ErrUnsure)

// whyPartial returns why the key may have records beyond these versions, or NoReason if it has none.
func (g *Reading) whyPartial(versions []record.Record) Reason {
	// A version that has ended does not say that its owner has left. The unheard may have a later one.
	live := func(r record.Record) bool { return r.Live(g.env.Now()) }
	switch {
	case g.query.From.Gaps:
		return lookup.EarlierGap
	case g.query.Key.HasOneOwner() && slices.ContainsFunc(versions, live):
		return lookup.NoReason
	case g.env.Since(g.began) > Deadline:
		return lookup.Overloaded // The peer has stood still, and what it had heard may have been renewed since.
	case g.clockMayHideMembers():
		return g.whyClockIsDoubted()
	case g.renewalMayBeLate(versions) || slices.ContainsFunc(g.tally.dead(g.env.Now()), g.mayStillBeLive):
		return lookup.JustExpired
	case g.tally.cached:
		return g.detour.group.Verdict().Partial
	case g.home == nil:
		return lookup.NoReason // A spot check has no home, and repeats a page that was whole.
	case g.search != nil && g.home.Crowded() && len(g.search.elders.Members) == 0:
		return g.search.whyPartial(g.home)
	}
	return g.home.Verdict().Partial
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

// whyClockIsDoubted blames the clock only once peers have. After a night, all members have lapsed by a right one too.
func (g *Reading) whyClockIsDoubted() Reason {
	if g.env.ClockIsOff() {
		return lookup.WrongClock
	}
	return lookup.UnverifiedNetwork
}

// mayStillBeLive reports whether a version has run out by this peer's clock, and not by those of the members whom it
// polls or of most holders. It cannot be returned, since they may lie. But its owner may have such a clock too.
func (g *Reading) mayStillBeLive(r record.Record) bool {
	t, agreed := g.tally, g.env.EarliestNow()
	if t.page.After > 0 {
		// Some owner of a large key is always about to end, and the mere spread of clocks must not spoil every walk.
		agreed = g.env.LatestNow()
	}
	// A holder's page has only what is live, whereas a cache's is from a while ago.
	listed := !t.cached && 2*len(t.owner(r.Version().Owner).places) > t.voters()
	justOver := r.Live(g.began.Add(-network.Skew)) && (t.page.After == 0 || !r.Live(g.asked))
	return r.Live(agreed) || (listed && justOver)
}

// renewalMayBeLate reports whether a version has just run out that its owner may be renewing. That is so for any if
// most of its home answers late, since the owner's requests are then late too.
//
// It is also so for one that is renewed at such short intervals that a publish can take longer, however quick the
// home is by now. Some owner of a large key has always just left, so that only keeps a key from being not found.
func (g *Reading) renewalMayBeLate(page []record.Record) bool {
	t, now := g.tally, g.env.Now()
	most := func(wanted func(*witness) bool) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(t.witnesses), wanted)) < len(t.witnesses)
	}
	return slices.ContainsFunc(t.dead(now), func(r record.Record) bool {
		if !r.Live(now.Add(-renewalTime)) {
			return false
		}
		lifetime := r.Expires().Sub(r.Issued())
		renewed := slices.ContainsFunc(r.Claims(), func(c record.Claim) bool { return c.Lifetime > 0 })
		overdue := renewed && lifetime <= 2*renewalTime && r.Live(now.Add(-2*lifetime))
		alone := t.page.After == 0 && !slices.ContainsFunc(page, func(other record.Record) bool { return other.Live(now) })
		// Liars can show such a record of their own under any key.
		held := most(func(w *witness) bool { return w.lists(r.Version().Owner) })
		return (overdue && alone && held) || most(func(w *witness) bool { return w.RoundTrip > lookup.LateAnswer })
	})
}

// lacksRollCall reports whether a page was read as one with records, and nothing else keeps it from being
// called whole. Such a reading does less to rule out a partition, and a spot check does nothing.
func (g *Reading) lacksRollCall(partial Reason) bool {
	otherDoubt := partial != lookup.NoReason && partial != lookup.NetworkSplit && partial != lookup.UnverifiedNetwork
	onlyHome := !g.tally.cached && g.search == nil && len(g.query.About) == 0
	if g.stopped || otherDoubt || !onlyHome {
		return false
	}
	return g.home == nil || g.home.SkippedRoll()
}

// takesRollCall reports whether the page is to wait for one in any case. A light client may spare a first page that,
// so it does not spare a caller who has followed the cursor.
func (g *Reading) takesRollCall() bool {
	return g.needsRollCall || (g.Finder.Panel != nil && g.tally.page.After > 0)
}

// groupFellShort reports whether too few caches have answered for a page to be whole. Their home may be sure of it.
func (g *Reading) groupFellShort() bool {
	group := g.detour.group
	if g.stopped || !g.tally.cached {
		return false
	}
	verdict := group.Verdict()
	return group.Vouched() && verdict.Partial != lookup.NoReason && !verdict.Lasting
}

// mayReadAgain reports whether an unsure home is worth waiting for. One that has answered quickly is
// mostly new, and sure within seconds. One that has taken long is mostly dead, and stays unsure for minutes.
// A congested peer does not wait, since to read again would take the room that homes need to become sure.
func (g *Reading) mayReadAgain() bool {
	if g.home != nil && g.home.Crowded() {
		return false // Its salted homes are unsure for minutes, and anyone can make them so.
	}
	if g.home != nil && g.home.Verdict().Lasting {
		return false
	}
	hasTime := g.env.Since(g.asked) < againGap && g.env.Left(&g.deadline) > 2*againGap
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
