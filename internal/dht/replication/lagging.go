package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// When most of a home comes back at once, one holder may take minutes to give it what it has missed. Readers cannot
// wait so long, so the members' rounds end, and they lag. A member that lags has not caught up, and signs nothing.
// It shows readers what it has, and tells them whom they must hear before they believe that.

const (
	// indispensableFor is how long after a peer has fallen behind its readers time out unless they hear a source that
	// fills it. A liar can give records and ignore readers, so after that they take what the home has shown.
	indispensableFor = 3 * time.Minute
	// secondLook is the least time between the rounds of a peer that lags.
	secondLook = 3 * time.Second
	// stragglers is how many old records a round may bring although no holder is handing over.
	stragglers = 8
)

// lags reports whether the peer's round is over, and it has yet to get what some holder had more.
// A liar can sign records without end, so that lasts for longestWait at most.
func (r *Repairer) lags() bool {
	return r.catchUp.lagging && r.env.Since(r.catchUp.fell) < longestWait
}

// leftLagging reports whether a round has left a peer that was behind with more to catch up on.
func (r *Repairer) leftLagging(this *round, footing footing) bool {
	// A peer that has kept its store, and has all that settled neighbours do, lacks no more than if it had stayed.
	if footing == amongSettled && r.cameBack() && !r.lags() {
		return false
	}
	// A holder that a whole home calls on at once drops most requests, and so looks dead. What it has given to
	// others shows in the next round, so rounds go on until one brings little that the peer had missed.
	unheard := slices.ContainsFunc(this.neighbours, func(a *attempt) bool { return !a.through() })
	mayHaveMore := r.JustBehind()
	if r.lags() {
		mayHaveMore = this.recovered > stragglers
	}
	looksAgain := r.cameBack() && unheard && mayHaveMore
	filled := r.sources.noteFillers(this)
	gave := func(s *source) bool { return s.filler && s.given > 0 }
	r.catchUp.gathers = looksAgain || slices.ContainsFunc(r.sources.all, gave)
	return filled || looksAgain
}

// endIdleLag has a peer serve that has lagged only for a word, of which nothing has come.
func (r *Repairer) endIdleLag() {
	if r.lags() && !r.catchUp.gathers && !r.sources.anyFills() {
		r.catchUp.lagging = false
		r.env.Inform("caught up with the neighbours")
	}
}

// cameBack reports whether the peer had a store when it fell behind.
func (r *Repairer) cameBack() bool { return r.keptRecords() || r.catchUp.fell.After(r.catchUp.started) }

// missed reports whether a version is from before the peer last came back, by its own clock or by most others'.
// In a busy network some later ones are always on their way.
func (r *Repairer) missed(signed time.Time) bool {
	slow := min(max(-r.env.ClockAhead(), 0), network.Skew)
	return !signed.After(cmp.Or(r.catchUp.returned, r.catchUp.fell).Add(slow))
}

// noteFillers marks the sources that a round has left with records which the peer has missed, and reports whether
// there are any.
func (ss *sources) noteFillers(this *round) bool {
	for _, s := range ss.all {
		tooBusyToSay := s.busy && ss.r.cameBack()
		s.filler = tooBusyToSay || ss.owesMissed(s)
	}
	for _, a := range this.neighbours {
		hasMore := a.pending() && a.Differed
		if s := ss.find(a.with.Position); s != nil && hasMore {
			s.filler = true
		}
	}
	return ss.anyFills()
}

// missedAmong counts the versions in a list that the peer has missed, and still lacks. Renewals do not count.
func (ss *sources) missedAmong(listed []wire.Listing) (n int) {
	for _, l := range listed {
		l.Seq = record.SeqOf(record.EditOf(l.Seq), 0)
		if ss.r.missed(record.TimeOf(l.Seq)) && ss.r.wants(l) {
			n++
		}
	}
	return n
}

// owesMissed reports whether a source has said that it owes such a version.
func (ss *sources) owesMissed(s *source) bool { return s.owes && ss.missedAmong(s.owed) > 0 }

// owesMuch reports whether most of a full sample are such versions.
func (ss *sources) owesMuch(s *source) bool { return s.owes && 2*ss.missedAmong(s.owed) > wire.MaxOwed }

// fills reports whether the peer lags for want of what a source has, and the source is still at it.
func (ss *sources) fills(s *source) bool {
	if !s.filler || ss.silent(s) {
		return false
	}
	// A holder deals to one part of its range after another, so one that has much may pause for longer.
	if ss.lately(s) > 0 && ss.owesMuch(s) {
		return true
	}
	if ss.r.env.Since(s.lastNews) < fillGap {
		return true
	}
	// Any liar can list versions, so a word counts only in the peer's first seconds or while others pass on what the
	// peer has missed, and not among settled neighbours.
	quiet := min(ss.r.env.Since(ss.r.catchUp.fell), ss.r.env.Since(ss.lastNews))
	return ss.footing != amongSettled && quiet < briefly
}

func (ss *sources) anyFills() bool { return slices.ContainsFunc(ss.all, ss.fills) }

// indispensable reports whether a reader should rather time out than go by the peer's word without a source's.
func (ss *sources) indispensable(s *source) bool {
	if !ss.r.lags() || ss.r.env.Since(ss.r.catchUp.fell) >= indispensableFor {
		return false
	}
	return ss.fills(s) && ss.lately(s) > 0
}
