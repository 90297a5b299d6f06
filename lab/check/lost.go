package check

import (
	"fmt"
	"slices"
	"time"
)

// After a miss the driver asks again six times, ten seconds apart. A peer or two that it asks may be stopped during
// the call, and that should not hide a loss.
const (
	leastFollowUps = 4
	longestGap     = 30 * time.Second
)

// An answer is a lookup and the page that it returned.
type answer struct {
	*lookup
	page page
}

// A streak is a run of lookups that all missed one owner's record.
type streak []answer

// judgeLosses looks for records that lookups kept missing.
func (k *key) judgeLosses(n *network, all owners) {
	if !slices.ContainsFunc(k.lookups, func(l lookup) bool { return l.FollowUp }) {
		return
	}
	// Leaving out pages full of honest records spares a key with many owners from going through them once for each.
	var telling []answer
	for i := range k.lookups {
		l := &k.lookups[i]
		if page := pageOf(n, l); (l.FollowUp || len(page.honest) < page.limit) && !n.interrupted(l.Call) {
			telling = append(telling, answer{l, page})
		}
	}
	for _, o := range all {
		s := k.longStreak(n, all, o, telling)
		if s == nil {
			continue
		}
		first, last := s[0], s[len(s)-1]
		calls := []fmt.Stringer{o.at(first.Start).publish, first}
		// A busy key has many follow-ups under way, and the last few tell the story.
		followUps := s[1:].followUps()
		for _, l := range followUps[max(0, len(followUps)-6):] {
			calls = append(calls, l)
		}
		k.violates(lost, last.End, fmt.Sprintf("lookups for key %d missed owner %d's record for %v while an honest signer was up",
			k.id, o.id, last.Start-first.Start), calls...)
		if k.overflows(all, last) {
			return
		}
	}
}

// longStreak returns the first streak that went on for a minute with no excuse, or nil. Any miss is part of a streak,
// but only the driver's follow-ups can complete it or break it.
func (k *key) longStreak(n *network, all owners, o *owner, lookups []answer) streak {
	var s streak
	for _, l := range lookups {
		missed := k.misses(all, l, o)
		if !missed && !l.FollowUp {
			continue
		}
		if !missed || len(s) > 0 && l.Start-s[len(s)-1].Start > longestGap {
			s = nil
		}
		if missed {
			s = append(s, l)
		}
		for len(s) > 0 && !s.owed(n, o) {
			s = s[1:]
		}
		if len(s) > 0 && l.FollowUp && l.Start-s[0].Start >= grace && len(s.followUps()) >= leastFollowUps {
			return s
		}
	}
	return nil
}

// misses reports whether o had a record to find, and l had room for it but returned no version of it. Nothing says
// which records belong on the first page of a key that has more than a page of them, so there only an answer with
// no honest record is a miss, and the key counts once.
func (k *key) misses(all owners, l answer, o *owner) bool {
	v := o.findable(l.Call)
	return v != nil && k.leavesOut(l.page, v) && (len(l.page.honest) == 0 || !k.overflows(all, l))
}

// overflows reports whether the key had more records than l asked for.
func (k *key) overflows(all owners, l answer) bool {
	live := 0
	for _, o := range all {
		if o.liveAt(l.Start) {
			if live++; live > l.limit() {
				return true
			}
		}
	}
	return k.spammed()
}

// owed reports whether the promise was in force for the whole streak: the network was healed and not starved, and the
// versions that were live at its two ends had an honest signer up. The signers of a renewal are not known, so a record
// is owed only until the expiry that they signed for.
func (s streak) owed(n *network, o *owner) bool {
	start, end := s[0].Start, s[len(s)-1].End
	held := func(v *version) bool {
		return end < min(v.doubtful, v.Record.Expires-n.skew-n.lag) && v.signerUp(n, max(start, v.End), end)
	}
	return n.healed(start, end) && !n.starved(start, end) && held(o.at(start)) && held(o.at(s[len(s)-1].Start))
}

func (s streak) followUps() streak {
	return slices.DeleteFunc(slices.Clone(s), func(l answer) bool { return !l.FollowUp })
}
