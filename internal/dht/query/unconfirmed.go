package query

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/record"
)

// This file ends a reading that cannot be settled. It hands over the records that it has verified, which keep every
// promise but freshness. Like any others, they leave only once their marks are on disk.

// A Reason is why a query could not be settled, or why its page may lack records.
type Reason = lookup.Reason

// ErrOutnumbered is the time-out of a query that its holders have settled, for a peer that hears few of all members.
var ErrOutnumbered = fmt.Errorf("%w: too few of all members answer, and the rest may have newer records", ErrTimedOut)

// markTime is the end of a reading's time, which it leaves for writing the marks of its unconfirmed records.
const markTime = 250 * time.Millisecond

// GiveUp has g time out now, for a caller that cannot wait for its deadline.
func (g *Reading) GiveUp() {
	if !g.stopped {
		g.timeOut()
	}
}

// timeOut ends a reading that could not settle.
func (g *Reading) timeOut() { g.timeOutWith(Answer{Err: ErrTimedOut, Reason: g.whyUnsettled()}) }

// isOutnumbered reports whether none of g's lookups has heard enough of the network.
// A spot check rests on an earlier one.
func (g *Reading) isOutnumbered() bool {
	heardMany := func(l *lookup.Lookup) bool { return !l.Outnumbered() }
	return len(g.lookups) > 0 && !slices.ContainsFunc(g.lookups, heardMany)
}

func (g *Reading) timeOutWith(failed Answer) {
	if g.tally.fill {
		g.finish(failed)
		return
	}
	g.stopAsking()
	g.open = 0
	// If the disk takes longer than the call may, the caller gets no records.
	g.deadline.Fire = func() { g.finish(failed) }
	g.env.Reset(&g.deadline, min(g.env.Left(&g.deadline)+markTime, max(Deadline-g.env.Since(g.began), 0)))
	page := g.unconfirmed()
	g.mark(page, func(err error) {
		if err == nil {
			failed.Unconfirmed, failed.Dead = g.Marks.Returnable(page), g.tally.dead(g.env.Now())
		}
		g.finish(failed)
	})
}

// unconfirmed returns a page of the newest live versions that have been verified, whatever is still open about them.
func (g *Reading) unconfirmed() (page []record.Record) {
	g.addOwnKnowledge()
	if g.home != nil && g.tally.voters() == 0 {
		g.tally.enfranchise(g.home)
	}
	for _, o := range g.tally.ranked(g.env.Now()) {
		if o.live(g.env.Now()) && len(page) < g.tally.page.Limit {
			page = append(page, o.best)
		}
	}
	return slices.Clip(page)
}

// whyUnsettled returns the reason of a reading that times out.
func (g *Reading) whyUnsettled() Reason {
	switch {
	case g.clockMayHideMembers():
		return g.whyClockIsDoubted()
	case g.home == nil || g.tally.cached:
		return lookup.Overloaded // It has waited in the queue, or for the caches of a hot key.
	case !g.insisting.IsZero():
		return lookup.NewerVersion
	}
	return cmp.Or(g.home.Verdict().Unsettled, lookup.HoldersSilent)
}
