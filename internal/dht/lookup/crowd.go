package lookup

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// askForProof has a lister who claims a crowd show the signed announcements in a stretch of our
// choosing. So one honest lister is believed against any number of liars, and a false alarm costs two datagrams.
//
// Members who have lapsed count against the network that they were part of. If that was much larger,
// a crowd that is there and one that has gone need a proof each. A peer that was not there to count them cannot tell
// how large it was. So it takes the lapsed for a crowd only if half of a lookup's listers do.
func (l *Lookup) askForProof(lister *Peer) {
	now, size := l.Env.Now(), l.Size()
	lately, counted := l.Directory.LatelySize()
	counts := l.lists.votes(func(f *wire.Found) int { return int(f.Count) })
	if denials, _ := slices.BinarySearch(counts, routing.CrowdCount+1); !counted && len(counts)-denials < routing.Paths/2 {
		l.askForStretch(lister, size, now)
		return
	}
	if lately > l.Directory.Size() && lately > size {
		l.askForStretch(lister, size, now)
		size = lately
	}
	l.askForStretch(lister, size, now.Add(-membership.CrowdLingers))
}

// askForStretch asks for a crowd of members who were live at some time since then, in a network of the given size.
func (l *Lookup) askForStretch(lister *Peer, size float64, then time.Time) {
	if l.crowded {
		return
	}
	stretch := routing.Stretch(l.Env, keyspace.Ball{Centre: l.plan.Point, Radius: keyspace.Radius(membership.HomeSize, size)}, size)
	l.listing.Ask(lister.Contact, &wire.Sync{Range: stretch, Lapsed: true}, l.patience(lister), func(reply *wire.Packet, _ bool) {
		if synced, ok := rpc.BodyOf[*wire.Synced](reply); ok && !l.crowded && proves(l.Env, stretch, then, synced.Announcements) {
			l.foundCrowd()
		}
	})
}

// proves reports whether shown are enough members of stretch to make a crowd, of whom none had lapsed by then.
func proves(e *env.Env, stretch keyspace.Range, then time.Time, shown []wire.Announcement) bool {
	if len(shown) < routing.CrowdProof {
		return false
	}
	for i, a := range shown[:routing.CrowdProof] {
		repeated := slices.ContainsFunc(shown[:i], func(b wire.Announcement) bool { return b.Key == a.Key })
		if repeated || !stretch.Has(a.Position) || !membership.Live(a, then) {
			return false
		}
		if !membership.Authentic(a, e.Network, e.Verify) || !e.HasWorked(a.ID) || !membership.MeetsRaises(e, a) {
			return false
		}
	}
	return true
}

func (l *Lookup) foundCrowd() {
	if l.crowded = true; l.plan.Crowded != nil {
		l.plan.Crowded()
	}
}

// maxCanvass is the largest crowd that a publisher asks in full.
const maxCanvass = 1024

// Canvassed reports whether all of a crowded home have been asked, and not only a sample.
func (l *Lookup) Canvassed() bool { return l.canvassed }

// canvass has a publisher ask all of a crowd, if most of its sample are silent and its own list has the rest. Nothing less shows
// which of them are reachable. Asking would not help against a crowd that answers, since that is among the closest reachable members.
func (l *Lookup) canvass() {
	silent := len(slices.DeleteFunc(slices.Clone(l.members), (*Peer).Replied))
	if !l.crowded || l.canvassed || !l.lists.ofAge || 2*silent <= len(l.members) || l.plan.Enough(l) {
		return
	}
	found := l.Directory.List(l.plan.find(0, l.Directory.Size()), l.Endpoint.Families, maxCanvass)
	if l.canvassed = found.Whole && found.Count <= maxCanvass; l.canvassed {
		l.lists.take(l.plan.Point, &list{Found: found}, l.trail.newPath())
	}
}

// Unheard returns the members of the home who were asked the question, and have answered at none of their addresses.
func (l *Lookup) Unheard() (unheard []*Peer) {
	home := l.home()
	for _, p := range l.Members() {
		counted := slices.ContainsFunc(unheard, func(other *Peer) bool { return other.Contact.Key == p.Contact.Key })
		if p.Outcome < Lied && home.Has(p.Contact.Position) && !counted {
			unheard = append(unheard, p)
		}
	}
	return unheard
}

// A vigil is a reader's wait for the holders of a home whose crowd has answered. It takes the place of the last
// phase, which would ask hundreds more of the crowd and fill the reader's uplink.
type vigil struct {
	tries int
	next  time.Time
}

// crowdHasAnswered reports whether a reader has a quorum of a crowded home, and so lacks only particular members.
func (l *Lookup) crowdHasAnswered() bool {
	return l.crowded && l.plan.Fetched != nil && len(l.Replicas()) >= Quorum
}

// awaitHolders asks the unheard again, at growing intervals, and once through other members.
func (l *Lookup) awaitHolders() {
	v, now, patience := &l.vigil, l.Env.Now(), l.Endpoint.Gauge.Patience()
	l.Env.Reset(&l.last.timer, patience/4)
	if now.Before(v.next) || !l.Endpoint.MayRetry(l.job, false) {
		return
	}
	v.tries++
	v.next = now.Add(time.Duration(v.tries) * patience)
	l.askAgain()
	if v.tries == minRounds {
		l.fetch()
	}
}
