package lookup

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A lister who is sure that a key is hot names the reader's group of caches in place of the home. That is a shortcut.
// The lookup of that group then takes over the listers of the home's lookup, and asks only those again who have named
// something else. If the reader stays at home after all, it is those who gave a shortcut who are asked again.
// Either way every lister is heard about the point that counts, so one honest lister is still enough.

// Fewer than severalShortcuts listers are hardly ever all the honest ones.
const severalShortcuts = 4

// shortcuts is what the lookup of a home keeps for that.
type shortcuts struct {
	// given are those whose listers have not named the home since, out of ever.
	given []*shortcut
	ever  int
	// overruled says that several have been asked for it, so the lookup no longer waits for more advice.
	overruled bool
	// heir is the lookup that has taken over the listers, and headStart how long they had had by then.
	heir      *Lookup
	headStart time.Duration
}

type shortcut struct {
	*wire.Found
	from *Peer
	// One that came late is not followed up before the last phase, or liars could take turns to keep a lookup open.
	late, recalled bool
}

func (ss *shortcuts) index(lister *Peer) int {
	return slices.IndexFunc(ss.given, func(s *shortcut) bool { return s.from == lister })
}

// takeShortcut takes any lister's reply, and reports whether it is about a group and not the point that was asked for.
func (l *Lookup) takeShortcut(lister *Peer, find *wire.Find, found *wire.Found, timely bool) bool {
	ss := &l.shortcuts
	if found.Group != 0 {
		if find.Choice.Limit > 0 {
			ss.given = append(ss.given, &shortcut{Found: found, from: lister, late: !timely})
			ss.ever++
		}
		return true
	}
	if i := ss.index(lister); i >= 0 && find.Ring == 0 {
		found.Advice = ss.given[i].Advice // It keeps its vote.
		ss.given = slices.Delete(ss.given, i, i+1)
	}
	return false
}

// recallListers asks those who have given a shortcut for the home. A few have used up some of their time by that,
// or any liar could lengthen a lookup. Several get all of it again.
func (l *Lookup) recallListers() {
	ss := &l.shortcuts
	for _, s := range ss.given {
		if s.recalled || (s.late && l.last.round == 0) {
			continue
		}
		s.recalled = true
		if ss.ever >= severalShortcuts {
			s.from.Took, ss.overruled = 0, true
		}
		find := l.find(0, true)
		find.Reader = false
		l.askLister(s.from, find, 0)
	}
}

// ledTo counts the listers who have named the group around point.
func (l *Lookup) ledTo(point keyspace.Point) (n int) {
	for _, s := range l.shortcuts.given {
		if s.Group == point {
			n++
		}
	}
	return n
}

// takeOver makes the listers of Plan.After those of l, and reports whether it has. That must be worth it.
func (l *Lookup) takeOver() bool {
	home := l.plan.After
	if home == nil || home.shortcuts.heir != nil || home.last.round > 0 {
		return false
	}
	most := 2*home.ledTo(l.plan.Point) > countAnswers(home.trail.controls)
	if !l.maySample() || len(l.trail.steps) > 0 || !most {
		return false
	}
	ss := &home.shortcuts
	ss.heir, ss.headStart = l, min(l.Env.Since(home.began), listingTime(l.wait))
	l.lists.sampled = true
	for _, lister := range home.trail.controls {
		p := l.trail.root(lister.Contact)
		l.trail.controls = append(l.trail.controls, p)
		l.trail.note(l.Env.Now(), p)
		if lister.Replied() {
			home.passOn(lister)
		}
	}
	return true
}

// passOn gives the heir, if there is one, what a lister has said in its first reply.
func (l *Lookup) passOn(lister *Peer) {
	ss := &l.shortcuts
	heir := ss.heir
	if heir == nil || heir.over {
		return
	}
	// The heir drops its controls if the peer has got a list since they were drawn.
	at := slices.Index(l.trail.controls, lister)
	if at < 0 || at >= len(heir.trail.controls) || heir.trail.controls[at].Contact != lister.Contact {
		return
	}
	p, find := heir.trail.controls[at], heir.find(0, true)
	if i := ss.index(lister); i >= 0 && ss.given[i].Group == heir.plan.Point {
		p.Took = ss.headStart + l.Env.Since(heir.began)
		heir.takeList(p, find, ss.given[i].Found, 0, p.Took <= heir.patience(nil))
		return
	}
	// All who gave the shortcut may be quick liars, so the others are not charged for an ordinary first round trip.
	p.Took = max(min(l.Env.Since(heir.began), l.Env.Since(l.began)-3*listingTime(l.wait)), 0)
	if p.Took <= heir.patience(nil) {
		heir.askLister(p, find, 0)
	}
}

// isHeir reports whether l has taken over the listers of Plan.After.
func (l *Lookup) isHeir() bool { return l.plan.After != nil && l.plan.After.shortcuts.heir == l }

// awaitsListers reports whether any lister still has time to answer. If so, advance will be called again.
func (l *Lookup) awaitsListers() bool {
	return l.listing.Waiting() || (l.isHeir() && l.plan.After.listing.Waiting())
}
