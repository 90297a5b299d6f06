package lookup

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file has what a lookup does about hot keys. That a key is hot is only advice, which costs
// time if it is false. So it is taken by a majority, of the listers or else of the members.

// So many must agree that a key is hot, or that it is not, for a lookup to act before it has heard the rest.
// Liars gain one wasted round by the first. By the second they send a reader to holders who may be swamped.
const earlyAdvice, enoughAdvice = 2 * routing.Paths / 5, routing.Paths / 2

// heedAdvice leaves the home alone if the key is hot. It reports whether the lookup must do nothing else for now.
func (l *Lookup) heedAdvice() (hold bool) {
	listing := l.listing.Waiting()
	allHeard := !listing && !l.asking.Waiting()
	listers := l.pollListers()
	// If the listers are divided, the holders can still decide.
	holders := l.members.poll()
	advice := holders.result(allHeard || l.diverted)
	// The liars of a swamped home all answer, and few of the honest. Readers who went by that majority would keep it swamped.
	if allHeard && len(holders.open) < Quorum && holders.hot() > 1 {
		advice = cmp.Or(advice, wire.Advice{Open: uint8(holders.open[holders.cold()])})
	}
	// A reader who has set off turns back only if it is outvoted, since that costs it a whole lookup.
	mostAreSure := 2*len(l.shortcuts.given) > len(listers.open)
	if 2*listers.hot() >= 3*listers.cold() || mostAreSure || l.diverted {
		advice = cmp.Or(listers.result(!listing || l.diverted), advice)
	}
	switch {
	case l.diverted:
	case advice.Hot() && !l.crowded:
		l.diverted, l.plan.Heard = true, func(p *Peer, _ wire.Request, _ wire.Body) { p.Outcome = max(p.Outcome, Routed) }
		l.plan.Hot(advice)
	default:
		// Those who have declined are asked again. Otherwise an attacker could make
		// a key hot for its honest holders alone, and the Sybils would be the only ones heard.
		// Their advice still counts, or that of a swamped home, which trickles in, would never add up.
		// A few are asked at once, since any liar can decline.
		few := holders.cold() >= Quorum/2 && 3*holders.hot() <= holders.cold()
		if few || allHeard || l.Quorate() {
			for _, p := range l.members {
				if p.advice.Hot() && !p.overruled {
					l.ask(p, l.patience(nil))
				}
			}
		}
		// The first lists may be mostly Sybils', so a quarter that say hot are reason to wait for more.
		undecided := !l.crowded && listers.cold() < enoughAdvice && 3*listers.hot() >= listers.cold()
		if listing && undecided && !l.shortcuts.overruled {
			return true
		}
		l.recallListers()
		return false
	}
	if allHeard {
		l.finish(advice.Hot()) // The quickest may have been liars, whom the rest have now outvoted.
	}
	return true
}

// Declined returns the point if members who have called it hot have turned the lookup away, and otherwise 0.
func (l *Lookup) Declined() keyspace.Point {
	if l.diverted && l.members.poll().hot() > 1 {
		return l.plan.Point
	}
	return 0
}

// Advisers returns the listers who have said that the point is hot. Members who have only make up for too few, since they are busy.
func (l *Lookup) Advisers() (contacts []wire.Contact) {
	for _, list := range l.lists.all {
		if list.from != nil && list.Advice.Hot() {
			contacts = append(contacts, list.from.Contact)
		}
	}
	for _, p := range l.members {
		if p.advice.Hot() && len(contacts) < enoughAdvice && !slices.Contains(contacts, p.Contact) {
			contacts = append(contacts, p.Contact)
		}
	}
	return contacts
}

// A poll is the advice of several peers, with each of its two figures sorted by itself.
type poll struct{ open, needed []int }

func (l *Lookup) pollListers() poll {
	p := poll{open: l.lists.votes(func(f *wire.Found) int { return int(f.Advice.Open) })}
	if p.hot() == 0 && len(l.shortcuts.given) == 0 {
		return p
	}
	p.needed = l.lists.votes(func(f *wire.Found) int { return int(f.Advice.Needed) })
	for _, s := range l.shortcuts.given {
		p.open, p.needed = append(p.open, int(s.Advice.Open)), append(p.needed, int(s.Advice.Needed))
	}
	slices.Sort(p.open)
	slices.Sort(p.needed)
	return p
}

func (ms members) poll() (p poll) {
	if !slices.ContainsFunc(ms, func(m *Peer) bool { return m.advice.Hot() }) {
		return p
	}
	for _, m := range ms {
		if m.advice.Hot() || m.Outcome.Answered() {
			p.open, p.needed = append(p.open, int(m.advice.Open)), append(p.needed, int(m.advice.Needed))
		}
	}
	slices.Sort(p.open)
	slices.Sort(p.needed)
	return p
}

func (p poll) hot() int { return len(p.open) - p.cold() }

func (p poll) cold() int {
	n, _ := slices.BinarySearch(p.open, 1)
	return n
}

// result returns the advice of those who say hot, if they are most. Liars may be half of the first to
// answer, so before the poll is final the middle half must nearly agree. A high Needed makes readers wait, so it takes two thirds of the final poll,
// and IDs that are added to a home do not lower that bar.
func (p poll) result(final bool) wire.Advice {
	n, open := p.hot(), p.open[p.cold():]
	if n <= p.cold() {
		return wire.Advice{}
	}
	agreed := n >= earlyAdvice && open[n*3/4] <= 2*open[n/4]
	if !final && !agreed {
		return wire.Advice{}
	}
	advice := wire.Advice{Open: uint8(open[n/2]), Needed: uint8(p.needed[min(len(p.needed), routing.Paths)/3])}
	if !final && advice.Needed >= advice.Open {
		return wire.Advice{}
	}
	return advice
}

// declined returns the advice that a reply gives in place of an answer, if the question allowed that.
func declined(question wire.Request, reply wire.Body) wire.Advice {
	get, _ := question.(*wire.Get)
	if answer, ok := reply.(*wire.Answer); ok && get != nil && get.Optional {
		return answer.Advice
	}
	return wire.Advice{}
}

// retry is the last phase of a lookup among caches. There are other groups to go to, so it never settles for less than a quorum.
// Everyone has had a patience by now, so it waits for nobody in particular, and only leaves longer and longer between rounds.
func (l *Lookup) retry() {
	switch last := &l.last; {
	case last.timer.Running():
	case l.plan.Retry(last.round):
		last.round++
		l.Env.Reset(&last.timer, l.patience(nil)+l.Env.Jitter(l.patience(nil)*time.Duration(last.round-1)/2))
		for _, list := range l.lists.all {
			list.late, l.lists.fresh = false, true
		}
		for _, p := range l.members {
			if p.undecided() && !l.members.answeredElsewhere(p) {
				l.ask(p, 0)
			}
		}
		l.askMembers()
	default:
		l.finish(false)
	}
}
