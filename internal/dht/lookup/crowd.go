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
func (d *discovery) askForProof(lister *Peer) {
	now, size := d.Env.Now(), d.size()
	lately, counted := d.Directory.LatelySize()
	counts := d.lists.counts()
	if denials, _ := slices.BinarySearch(counts, routing.CrowdCount+1); !counted && len(counts)-denials < routing.Paths/2 {
		d.askForStretch(lister, size, now)
		return
	}
	if lately > d.Directory.Size() && lately > size {
		d.askForStretch(lister, size, now)
		size = lately
	}
	d.askForStretch(lister, size, now.Add(-membership.CrowdLingers))
}

// askForStretch asks for a crowd of members who were live at some time since then, in a network of the given size.
func (d *discovery) askForStretch(lister *Peer, size float64, then time.Time) {
	if d.crowded {
		return
	}
	stretch := routing.Stretch(d.Env, d.ballOf(membership.HomeSize, size), size)
	sync := &wire.Sync{Range: stretch, Lapsed: true}
	d.requests.Ask(lister.Contact, sync, d.timeout(lister), func(reply *wire.Packet, _ bool) {
		synced, ok := rpc.BodyOf[*wire.Synced](reply)
		if ok && !d.crowded && proves(d.Env, stretch, then, synced.Announcements) {
			d.foundCrowd()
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

func (d *discovery) foundCrowd() {
	d.crowded = true
	if d.plan.Redirect != nil {
		d.plan.Redirect()
	}
}

// maxCanvass is the largest crowd that a publisher asks in full.
const maxCanvass = 1024

// canvass has a publisher ask all of a crowd, if most of its sample are silent and its own list has the rest. Nothing less shows
// which of them are reachable. Asking would not help against a crowd that answers, since that is among the closest reachable members.
func (d *discovery) canvass() {
	silent := len(d.members) - count(d.members, (*Peer).Replied)
	if d.canvassed || !d.lists.ofAge || 2*silent <= len(d.members) {
		return
	}
	found := d.Directory.List(d.find(0, false), d.Endpoint.Families, maxCanvass)
	d.canvassed = found.Whole && found.Count <= maxCanvass
	if d.canvassed {
		d.lists.take(d.plan.Point, &list{Found: found}, d.newPath())
	}
}

// LonersUnheard reports whether most of the members who stand apart from a Sybil cluster have yet to answer. A packed
// cluster leaves the honest replicas alone in their cells, so they are known although it is too old to have elders.
func (l *Lookup) LonersUnheard() bool {
	home := l.discovery.home()
	cellOf := func(p *Peer) keyspace.Distance {
		return home.Centre.To(p.Contact.Position) / (home.Radius/membership.HomeSize + 1)
	}
	alone := func(p *Peer) bool {
		beside := func(other *Peer) bool { return cellOf(other) == cellOf(p) }
		return home.Has(p.Contact.Position) && countIDs(l.members, beside) < routing.SurelyNamed
	}
	unheard := count(l.Unheard(), alone)
	return unheard >= routing.SurelyNamed && 2*unheard > countIDs(l.members, alone)
}

// maxElders is the most that a home can have before a crowd counts as having grown old in it. A list has room for
// half as many. Beyond that, an elder is in no more lists than the liars' accomplices are.
const maxElders = 2 * membership.HomeSize

// Elders are the members of a home who are not junior. If a crowd has only just arrived, they are the home as it was
// before, and hold its keys while those are being copied elsewhere.
type Elders struct {
	// Known says that the listers have been heard.
	Known bool
	// Members is empty once the crowd is no longer junior.
	Members []wire.Contact
	// Voters are those of them who can be trusted with the order of any key's owners. A dense home has none.
	Voters []wire.Contact
}

// Elders finds those of a point's replica set.
func (f Finder) Elders(job *rpc.Job, point keyspace.Point, done func(Elders)) (l *Lookup) {
	// The first few lists are the liars', who know of no elders.
	heardOut := func(l *Lookup) bool {
		return 2*count(l.probes, (*Peer).gaveAnswer) >= len(l.probes) || l.sample().probesAnswer()
	}
	l = f.Start(job, Plan{Point: point, elders: true, Enough: heardOut, Done: func(settled bool) {
		d := &l.discovery
		counts := d.lists.counts()
		elders := Elders{Known: settled && len(counts) > 0}
		if elders.Known && d.lists.count() <= maxElders {
			elders.Members = d.likelyElders()
			// Liars would pass their cluster off as the elders, so it takes three quarters of the lists.
			if routing.Readers.Capacity(counts[len(counts)*3/4]) == routing.AnyNumber {
				elders.Voters = contactsOf(d.lists.named, d.agreed)
			}
		}
		done(elders)
	}})
	return l
}

// ExpectElders says that Include will be called, so that a lookup which lacks nothing else need not retry meanwhile.
func (l *Lookup) ExpectElders() { l.eldersDue = true }

// Include puts the question to the elders that have not been asked. Liars' lists may have used up the sample.
func (l *Lookup) Include(elders Elders) {
	if l.over {
		return
	}
	l.eldersDue = false
	step := l.newPath()
	for _, step.Contact = range elders.Members {
		p := l.discovery.lists.peerFor(l.plan.Point, step)
		p.namers, p.elder = p.namers+1, true
		if p.Outcome == Unasked && l.Env.HasWorked(p.Contact.ID) {
			l.asker.ask(p, l.timeout(nil))
		}
	}
	l.elders = countIDs(l.members, func(p *Peer) bool { return p.elder })
	l.advance()
}

// askOthersForElders is for a peer whose own list has none. It may have fetched that list since the crowd came.
func (d *discovery) askOthersForElders() {
	if d.plan.elders && d.lists.ofAge && d.lists.count() > maxElders {
		d.lists.ofAge = false
		d.follow(d.Directory.Spare(d.plan.Point))
	}
}

// agreed reports whether p is in our own list if that is of age, and otherwise in most lists.
func (d *discovery) agreed(p *Peer) bool {
	if d.lists.ofAge {
		return d.inOwnList(p)
	}
	return d.mostName(p)
}

// likelyElders makes the agreed ones up to the median list's count, with the names that come next and are in over a
// quarter of the lists. No name is in most of them if half of the listers lie, and few are if each list is a sample.
func (d *discovery) likelyElders() (contacts []wire.Contact) {
	named, count := slices.Clone(d.lists.named), d.lists.count()
	slices.SortStableFunc(named, func(a, b *Peer) int { return b.namers - a.namers })
	for i, p := range named {
		likely := i < count && 4*p.namers > len(d.lists.all)
		if likely || d.agreed(p) {
			contacts = append(contacts, p.Contact)
		}
	}
	return contacts
}
