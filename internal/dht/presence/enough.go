package presence

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
)

// This file is for a Search whose caller needs only some of the owners to be online. It decides which checks are made
// and waited for, and never what one finds.

// A begunCheck is one that a Search has started.
type begunCheck struct {
	owner identity.Key
	at    time.Time
}

// needsAnotherCheck reports whether too few owners are online, or are likely to be found so soon.
func (s *Search) needsAnotherCheck() bool {
	if s.query.Enough <= 0 {
		return true
	}
	likely, failed := 0, false
	for owner := range s.states {
		// An owner who has been seen early may not be on the page after all.
		onPage := s.settled.IsZero() || s.isShown(owner)
		if onPage && s.counts(owner) {
			likely++
		}
	}
	if likely >= s.query.Enough {
		return false
	}
	for _, c := range s.begun {
		failed = failed || (s.states[c.owner] != Online && !s.isHopeful(c))
		if s.isHopeful(c) && (s.settled.IsZero() || s.isShown(c.owner)) {
			likely++
		}
	}
	// Where some have left, most may have. To check a few at a time would then take too many round trips.
	return failed || likely <= s.query.Enough
}

// hasEnough reports whether a search that has found someone online may end. It may once it has as many as the caller
// needs, or all that are left to learn is who is offline.
func (s *Search) hasEnough() bool {
	if s.query.Enough <= 0 {
		return false
	}
	online, unchecked := 0, false
	for _, r := range s.shown() {
		if s.counts(r.Owner()) {
			online++
		}
		_, ended := s.states[r.Owner()]
		i := slices.IndexFunc(s.begun, func(c begunCheck) bool { return c.owner == r.Owner() })
		unchecked = unchecked || (!ended && (i < 0 || !s.reached(s.hopeEnds(s.begun[i]))))
	}
	return online >= s.query.Enough || !unchecked
}

// isHopeful reports whether c is still running, and has not yet had the time in which an online owner is usually found.
func (s *Search) isHopeful(c begunCheck) bool {
	_, ended := s.states[c.owner]
	return !ended && s.env.Now().Before(s.hopeEnds(c))
}

// hopeEnds allows for a slow lister and a slow witness.
func (s *Search) hopeEnds(c begunCheck) time.Time { return c.at.Add(s.ep.Gauge.Patience() * 3 / 2) }

// counts reports whether an owner is one of those whom the caller needs.
func (s *Search) counts(owner identity.Key) bool {
	blocked := s.query.Blocked != nil && s.query.Blocked(owner)
	return s.states[owner] == Online && !blocked && owner != s.env.Self.Key
}

func (s *Search) isShown(owner identity.Key) bool {
	return slices.ContainsFunc(s.shown(), func(r record.Record) bool { return r.Owner() == owner })
}
