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

// shortcuts is what the lookup of a home keeps for that.
type shortcuts struct {
	// given are those whose listers have not named the home since.
	given []*shortcut
	// overruled says that the lookup has waited for all of its listers' advice, and stays at home.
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
		}
		return true
	}
	if i := ss.index(lister); i >= 0 && find.Ring == 0 {
		found.Advice = ss.given[i].Advice // It keeps its vote.
		ss.given = slices.Delete(ss.given, i, i+1)
	}
	return false
}

// recallListers asks those who have given a shortcut for the home. If their advice has held the lookup up,
// they have not been slow, and get their whole time.
func (l *Lookup) recallListers(heldUp bool) {
	for _, s := range l.shortcuts.given {
		if s.recalled || (s.late && l.last.round == 0) {
			continue
		}
		s.recalled = true
		if heldUp {
			s.from.Took, l.shortcuts.overruled = 0, true
		}
		find := l.find(0, true)
		find.Reader = false
		l.askLister(s.from, find, 0)
	}
}

// mostLedTo reports whether most of the listers who have answered have named the group around point.
func (l *Lookup) mostLedTo(point keyspace.Point) bool {
	n := 0
	for _, s := range l.shortcuts.given {
		if s.Group == point {
			n++
		}
	}
	return 2*n > countAnswers(l.trail.controls)
}

// takeOver makes the listers of Plan.After those of l, and reports whether it has. That must be worth it.
func (l *Lookup) takeOver() bool {
	home := l.plan.After
	if home == nil || home.shortcuts.heir != nil || home.last.round > 0 {
		return false
	}
	if !l.maySample() || len(l.trail.steps) > 0 || !home.mostLedTo(l.plan.Point) {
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
	p, find := heir.trail.controls[slices.Index(l.trail.controls, lister)], heir.find(0, true)
	p.Took = ss.headStart + l.Env.Since(p.Asked)
	timely := p.Took <= heir.patience(nil)
	if i := ss.index(lister); i >= 0 && ss.given[i].Group == heir.plan.Point {
		heir.takeList(p, find, ss.given[i].Found, 0, timely)
	} else if timely {
		heir.askLister(p, find, 0)
	}
}

// isHeir reports whether l has taken over the listers of Plan.After.
func (l *Lookup) isHeir() bool { return l.plan.After != nil && l.plan.After.shortcuts.heir == l }

// awaitsListers reports whether any lister still has time to answer. If so, advance will be called again.
func (l *Lookup) awaitsListers() bool {
	return l.listing.Waiting() || (l.isHeir() && l.plan.After.listing.Waiting())
}

// listersTimeLeft returns how much time that is.
func (l *Lookup) listersTimeLeft() time.Duration {
	if l.isHeir() {
		return max(l.listing.Left(), l.plan.After.listing.Left())
	}
	return l.listing.Left()
}

// timeOwed returns how much longer an heir must last whose shortcut most listers have not borne out. Those who gave it
// may all be liars, and then each honest list has taken two round trips.
func (l *Lookup) timeOwed() time.Duration {
	if !l.isHeir() || l.plan.After.mostLedTo(l.plan.Point) {
		return 0
	}
	return l.wait + 2*listingTime(l.wait) - l.Env.Since(l.began)
}
