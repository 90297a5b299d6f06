package lookup

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// askedShare is a density that 20 IDs fall short of once in 50 times if they are of all the members, and reach once in 300 if they are of a third.
const askedShare = 0.7

// sparse reports whether a newcomer has asked so few members around the point, for the size of network that it expects, that
// Sybils could be all of them. Liars can name only IDs that have worked. But they can name honest IDs at addresses where nobody
// is, so unless its own list has them, enough must also have answered. That is the coarser test, since some always are silent.
func (d *discovery) sparse() bool {
	v := d.View()
	d.expected, d.trust = max(d.expected, v.Size), max(d.trust, v.Trust)
	switch {
	case d.expected == 0:
		return d.members.answered() < v.Least
	case d.trust == view.Stuck:
		return true // Its whole list is too short, so a part that is dense enough is chance.
	case !d.dense:
		listed := slices.DeleteFunc(d.askedInOrder(), func(p *Peer) bool { return p.By >= 0 })
		d.dense = d.asDenseAs(askedShare, d.expected, listed, keyspace.K) || d.denseFor(d.expected, askedShare, threat.Plenty)
	}
	return !d.dense
}

// denseFor reports whether the members who were asked, and those who have answered, stand as close together as
// the given shares of a network of some size.
func (d *discovery) denseFor(size, ofAsked, ofAnswered float64) bool {
	asked := d.askedInOrder()
	if !d.asDenseAs(ofAsked, size, asked, keyspace.K) {
		return false
	}
	answered := slices.DeleteFunc(asked, func(p *Peer) bool { return !p.Outcome.Answered() })
	return d.asDenseAs(ofAnswered, size, answered, cmp.Or(d.plan.Quorum, Quorum))
}

// askedInOrder returns the members who were asked, the closest first.
func (d *discovery) askedInOrder() []*Peer {
	return slices.SortedFunc(slices.Values(d.members), func(a, b *Peer) int {
		return d.plan.Point.Compare(a.Contact.Position, b.Contact.Position)
	})
}

// outlivedDoubt reports whether the peer has come to trust its list, or learned that the network is smaller, while the
// lookup was sparse. That does nothing for those whom the lookup has asked so far, so it must take its route afresh.
func (d *discovery) outlivedDoubt() bool {
	v := d.View()
	onlyUnproven := d.trust == view.Unproven || (d.trust == view.Stuck && d.expected == 0)
	return (onlyUnproven && v.Trust < view.Unproven) || (d.sparse() && v.Size < d.expected)
}

// asDenseAs reports whether at least so many of peers, who are in order of distance, stand as close together
// as a share of the members do in a network of the given size.
func (d *discovery) asDenseAs(share, size float64, peers []*Peer, least int) bool {
	n, last := 0.0, keyspace.Point(0)
	// A list may be sound further out and have only Sybils here. Within two homes, it cannot be dense enough without being sound in the first.
	near := d.ballOf(2*membership.HomeSize, size)
	for _, p := range peers {
		if !near.Has(p.Contact.Position) || p.Contact.Position == last || !d.Env.HasWorked(p.Contact.ID) {
			continue
		}
		n, last = n+1, p.Contact.Position
		if n >= min(float64(least), share*size) && d.plan.Point.To(last) <= keyspace.Radius(n/share, size) {
			return true
		}
	}
	return false
}

// All of a newcomer's paths but one may begin with a Sybil, and that one can fail by a lost datagram, a slow reply or a
// few unlucky names. So its lookup settles only if the home is as dense as each guide says, or that guide's path is
// exhausted.

// A home bears a guide out if those who were asked stand guidedShare as densely as it says, and those who answered
// answeredShare. Sybils who are a third of the members pass the first test once in 3,000 times.
const guidedShare, answeredShare = 0.85, 0.6

// guidance is what a lookup keeps for that.
type guidance struct {
	// pending says that the lookup is waiting for one.
	pending   bool
	referrals map[identity.Key]*referral
	// repeated is when the silent guides were last asked again, and awaited when one last had yet to answer anything.
	repeated, awaited time.Time
}

// A referral is the reply of a peer that began a path. untried are the listers in it, until all have been asked.
type referral struct {
	from    *Peer
	late    bool
	untried []wire.Contact
}

// noteReferral takes any reply about the home. A whole list needs no following up, since an honest one is enough.
func (d *discovery) noteReferral(p *Peer, find *wire.Find, found *wire.Found, timely bool) {
	first := d.guidance.referrals[p.Contact.Key] == nil && find.Ring == 0
	if !d.guided || p.By >= 0 || !first {
		return
	}
	r := &referral{from: p, late: !timely}
	if !found.Whole {
		r.untried = found.Contacts
	}
	d.guidance.referrals[p.Contact.Key] = r
}

// consultGuides goes on along the path of each guide that speaks of more members than the lookup has found. It
// reports whether one is still pending.
func (d *discovery) consultGuides() bool {
	gs := &d.guidance
	gs.pending = false
	if !d.guided {
		return false
	}
	// An honest peer answers within ReplyWait, and a liar must not hold the lookup for any longer.
	early := min(d.Env.Since(d.began), d.Env.Since(gs.awaited)) < rpc.ReplyWait
	doubters := slices.DeleteFunc(d.Guides(), d.doesWithout)
	var unheard []membership.Guide
	for _, g := range doubters {
		if g.Awaited {
			gs.awaited = d.Env.Now()
		}
		heard := d.exhaustPath(g)
		inTime := early || g.Awaited
		if !heard && inTime {
			unheard, gs.pending = append(unheard, g), true
		}
	}
	d.repeatTo(unheard)
	anyLate := slices.ContainsFunc(d.lists.all, func(list *list) bool { return list.late })
	if early && anyLate && len(doubters) > 0 {
		d.admitLateLists()
		gs.pending = true
	}
	if gs.pending {
		d.wakeIn(d.timeout(nil) / 4)
	}
	return gs.pending
}

// repeatTo asks guides again, at intervals that grow with the lookup's age.
func (d *discovery) repeatTo(guides []membership.Guide) {
	if d.Env.Since(d.guidance.repeated) < max(d.timeout(nil), d.Env.Since(d.began)/4) {
		return
	}
	for _, g := range guides {
		d.guidance.repeated = d.Env.Now()
		d.askForList(d.rootFor(g.Contact), 0, maxReferrals)
	}
}

// doesWithout reports whether the home has as many members as a guide could show, and that is reason enough. Sybils
// alone are that dense at a few keys. So no reply is ignored for being late, and a peer that has no count to hold
// its lists against waits for the silent.
func (d *discovery) doesWithout(g membership.Guide) bool {
	if g.Size == 0 || !d.denseFor(g.Size, guidedShare, answeredShare) {
		return false
	}
	if r := d.guidance.referrals[g.Key]; r != nil {
		return !r.late
	}
	return g.Awaited || d.expected > 0
}

// exhaustPath asks all the listers whom a guide has first named, and reports whether it has replied.
func (d *discovery) exhaustPath(g membership.Guide) (heard bool) {
	r := d.guidance.referrals[g.Key]
	if r == nil {
		return false
	}
	if len(r.untried) > 0 || r.from.late {
		d.refer(r.from, r.untried, routing.Paths)
		d.admitLateLists()
		r.untried, d.guidance.pending = nil, true
	}
	return true
}

// rootFor returns the step by which c has begun a path, or a new one.
func (d *discovery) rootFor(c wire.Contact) *Peer {
	same := func(p *Peer) bool { return p.Contact.Key == c.Key && p.Contact.Addr == c.Addr }
	if i := slices.IndexFunc(d.steps, func(p *Peer) bool { return p.By < 0 && p.namers == 0 && same(p) }); i >= 0 {
		return d.steps[i]
	}
	return d.root(c)
}
