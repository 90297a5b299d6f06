package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// After a miss the driver asks again six times, ten seconds apart. A peer or two that it asks may be stopped during
// the call, and that should not hide a loss.
const (
	leastFollowUps = 4
	longestGap     = 30 * time.Second
)

// An answer is a lookup and the first page that it returned. later has the honest owners on its other pages.
type answer struct {
	*lookup
	page  page
	later map[history.PeerID]bool
}

func answerOf(n *network, l *lookup) answer {
	a := answer{lookup: l, page: pageOf(n, l)}
	if len(l.rest) > 0 {
		a.later = map[history.PeerID]bool{}
	}
	for _, later := range l.rest {
		for _, owner := range pageOf(n, later).honest {
			a.later[owner] = true
		}
	}
	return a
}

func (a answer) reached(o *owner) bool { return a.page.has(o.id) || a.later[o.id] }

// whole returns the call with all its pages.
func (l *lookup) whole() history.Call {
	c := l.Call
	c.End = l.lastPage().End
	return c
}

func (l *lookup) lastPage() *lookup {
	if len(l.rest) > 0 {
		return l.rest[len(l.rest)-1]
	}
	return l
}

// cutShort reports whether a lookup says nothing of what can be found, because its peer or the run stopped before its last page.
func (l *lookup) cutShort(n *network) bool {
	return l.lastPage().More || n.interrupted(l.whole())
}

// judgeWalks gives each follow-up its later pages, and counts the walks that left out an owner.
func (k *key) judgeWalks(n *network, all owners) {
	type walk struct {
		peer  history.PeerID
		began time.Duration
	}
	firsts := map[walk]*lookup{}
	for i := range k.lookups {
		if l := &k.lookups[i]; l.Page == 0 && l.More {
			firsts[walk{l.Peer, l.Start}] = l
		} else if first := firsts[walk{l.Peer, l.Began}]; l.Page > 0 && first != nil {
			first.rest = append(first.rest, l)
		}
	}
	for _, l := range firsts {
		if l.cutShort(n) {
			continue
		}
		a, result := answerOf(n, l), right
		if slices.ContainsFunc(all, func(o *owner) bool { return o.due(l.whole()) != nil && !a.reached(o) }) {
			result = incomplete
		}
		k.walks.add(result)
	}
}

// A streak is a run of lookups that all missed one owner's record.
type streak []answer

// judgeLosses looks for records that lookups kept missing.
func (k *key) judgeLosses(n *network, all owners) {
	if !slices.ContainsFunc(k.lookups, func(l lookup) bool { return l.FollowUp }) {
		return
	}
	// Leaving out pages full of honest records spares a key with many owners from going through them once for each.
	var telling, followUps []answer
	for i := range k.lookups {
		l := &k.lookups[i]
		if a := answerOf(n, l); l.Page == 0 && (l.FollowUp || len(a.page.honest) < a.page.limit) && !l.cutShort(n) {
			if telling = append(telling, a); l.FollowUp {
				followUps = append(followUps, a)
			}
		}
	}
	for _, o := range all {
		if !slices.ContainsFunc(followUps, func(l answer) bool { return k.misses(n, all, l, o) }) {
			continue
		}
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
		missed := k.misses(n, all, l, o)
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

// misses reports whether o had a record to find, and l returned no version of it. The later pages count, unless the first
// had room for o or owed it a senior's place. Where not all honest owners fit, that holds only of a first page with none of them.
func (k *key) misses(n *network, all owners, l answer, o *owner) bool {
	v := o.findable(l.whole())
	if v == nil || l.page.has(o.id) || k.answersUnconfirmed(n, l.lookup, o) {
		return false
	}
	owed := !l.page.full() || k.queue.senior(n, l.lookup, l.page, v)
	return !l.later[o.id] || owed && (len(l.page.honest) == 0 || !k.overflows(all, l))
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
	start, end := s[0].Start, s[len(s)-1].whole().End
	held := func(v *version) bool {
		return end < min(v.doubtful, v.Record.Expires-n.skew-n.lag) && v.signerUp(n, max(start, v.End), end)
	}
	return n.healed(start, end) && !n.starved(start, end) && held(o.at(start)) && held(o.at(s[len(s)-1].Start))
}

func (s streak) followUps() streak {
	return slices.DeleteFunc(slices.Clone(s), func(l answer) bool { return !l.FollowUp })
}
