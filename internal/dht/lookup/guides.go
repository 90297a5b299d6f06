package lookup

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// All of a newcomer's paths but one may begin with a Sybil, and that one can fail by a lost datagram, a slow reply or a
// few unlucky names. So its lookup settles only if the home is as dense as each guide says, or that guide's path is
// exhausted. Only the link's count can show that no path is honest, so it also waits while that is Unproven.

// A home bears a guide out if those who were asked stand guidedShare as densely as it says, and those who answered
// answeredShare. Sybils who are a third of the members pass the first test once in 3,000 times.
const guidedShare, answeredShare = 0.85, 0.6

// guidance is what a lookup keeps for that.
type guidance struct {
	// needed says that the peer had guides when the lookup set out, and pending that the lookup is waiting for one.
	needed, pending bool
	referrals       []*referral
	// repeated is when the silent guides were last asked again, and awaited when one last had yet to answer anything.
	repeated, awaited time.Time
	timer             timer.Timer
}

// A referral is the reply of a peer that began a path. untried are the listers in it, until all have been asked.
type referral struct {
	from    *Peer
	late    bool
	untried []wire.Contact
}

func (l *Lookup) needsGuidance(doubt membership.Doubt) bool {
	if l.Guides == nil {
		return false
	}
	return doubt.Unproven || len(l.Guides()) > 0
}

// noteReferral takes any reply about the home. A whole list needs no following up, since an honest one is enough.
func (l *Lookup) noteReferral(p *Peer, find *wire.Find, found *wire.Found, timely bool) {
	if !l.guidance.needed || p.By >= 0 || find.Ring > 0 {
		return
	}
	r := &referral{from: p, late: !timely}
	if !found.Whole {
		r.untried = found.Contacts
	}
	l.guidance.referrals = append(l.guidance.referrals, r)
}

// consultGuides goes on along the path of each guide that speaks of more members than the lookup has found.
func (l *Lookup) consultGuides() {
	gs := &l.guidance
	if !gs.needed {
		return
	}
	// An honest peer answers within ReplyWait, and a liar must not hold the lookup for any longer.
	early := min(l.Env.Since(l.began), l.Env.Since(gs.awaited)) < rpc.ReplyWait
	doubters := slices.DeleteFunc(l.Guides(), l.doesWithout)
	gs.pending = l.Link.Doubt().Unproven
	var unheard []membership.Guide
	for _, g := range doubters {
		if g.Awaited {
			gs.awaited = l.Env.Now()
		}
		heard := l.exhaustPath(g)
		inTime := early || g.Awaited
		if !heard && inTime {
			unheard, gs.pending = append(unheard, g), true
		}
	}
	l.repeatTo(unheard)
	anyLate := slices.ContainsFunc(l.lists.all, func(list *list) bool { return list.late })
	if early && anyLate && len(doubters) > 0 {
		l.admitLateLists()
		gs.pending = true
	}
	if gs.pending {
		l.askMembers()
		l.Env.Reset(&gs.timer, l.patience(nil)/4)
	}
}

// repeatTo asks guides again, at intervals that grow with the lookup's age.
func (l *Lookup) repeatTo(guides []membership.Guide) {
	if l.Env.Since(l.guidance.repeated) < max(l.patience(nil), l.Env.Since(l.began)/4) {
		return
	}
	for _, g := range guides {
		l.guidance.repeated = l.Env.Now()
		l.askForList(l.rootFor(g.Contact), 0, maxReferrals)
	}
}

// doesWithout reports whether the home has as many members as a guide could show, and that is reason enough. Sybils
// alone are that dense at a few keys. So no reply is ignored for being late, and a peer that has no count to hold
// its lists against waits for the silent.
func (l *Lookup) doesWithout(g membership.Guide) bool {
	if g.Size == 0 || !l.denseFor(g.Size, guidedShare, answeredShare) {
		return false
	}
	if r := l.referralOf(g); r != nil {
		return !r.late
	}
	return g.Awaited || l.expected > 0
}

func (l *Lookup) referralOf(g membership.Guide) *referral {
	for _, r := range l.guidance.referrals {
		if r.from.Contact.Key == g.Key {
			return r
		}
	}
	return nil
}

// exhaustPath asks all the listers whom a guide has first named, and reports whether it has replied.
func (l *Lookup) exhaustPath(g membership.Guide) (heard bool) {
	r := l.referralOf(g)
	if r == nil {
		return false
	}
	if len(r.untried) > 0 || r.from.late {
		l.refer(r.from, r.untried, routing.Paths)
		l.admitLateLists()
		r.untried, l.guidance.pending = nil, true
	}
	return true
}

// rootFor returns the step by which c has begun a path, or a new one.
func (l *Lookup) rootFor(c wire.Contact) *Peer {
	for _, p := range l.trail.steps {
		root := p.By < 0 && p.namers == 0
		if root && p.Contact.Key == c.Key && p.Contact.Addr == c.Addr {
			return p
		}
	}
	return l.trail.root(c)
}

// awaitsGuide reports whether the lookup may not settle yet. One that goes on to caches hears the guides there.
func (l *Lookup) awaitsGuide() bool { return l.guidance.pending && !l.diverted }
