package lookup

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

// A discovery finds the members around a point, by asking listers or from the peer's own list.
type discovery struct {
	*run
	requests   *rpc.Fanout
	lists      lists
	neighbours neighbours
	guidance   guidance
	shortcuts  shortcuts
	// advisers have sent us to this group of caches, and declined is as in a wire.Find.
	advisers []wire.Contact
	declined keyspace.Point
	// crowded says that a Sybil cluster has been proved, and canvassed that all of it has been listed.
	crowded, canvassed bool
	// dense says that a newcomer has seen the signs that it expected. trust is the worst since it took its route.
	dense bool
	trust view.Trust
	// likeliest is the size that best fits the lists so far, for a peer without an estimate of its own.
	likeliest float64
}

// prepare takes the peer's own list, and returns whom else to ask.
func (d *discovery) prepare() routing.Route {
	route := routing.Route{Referrers: d.plan.through}
	if d.plan.through == nil {
		route = d.Directory.Route(d.plan.Point)
	}
	v := d.View()
	d.expected, d.trust = v.Size, v.Trust
	d.guided = d.Guides != nil && (v.Trust >= view.Unproven || len(d.Guides()) > 0)
	if d.guided && d.guidance.referrals == nil {
		d.guidance.referrals = map[identity.Key]*referral{}
	}
	d.lists.ofAge = route.Own >= routing.Paths
	d.lists.young = route.Own > 0 && !d.lists.ofAge
	if route.Own > 0 {
		if d.Directory.Crowded(d.plan.Point) {
			d.foundCrowd()
		}
		d.takeOwnList(0, route.Own)
	}
	return route
}

// askExtraListers asks those beside the route. For a newcomer, the peers who have sent it to a group of caches may be
// the only honest ones that it has found. A writer asks the members who have lapsed, in case they are back.
func (d *discovery) askExtraListers(route routing.Route) {
	if len(route.Referrers) > 0 || (route.Own > 0 && route.Own < routing.Paths) {
		d.follow(routing.Route{Listers: env.Draw(d.Env.Rand, d.advisers, enoughAdvice)})
	}
	if d.plan.Goal == Write {
		for _, c := range d.Directory.Lapsed(d.plan.Point) {
			p := d.root(c)
			p.lapsed = true
			d.askForNews(p, fewContacts)
		}
	}
}

// follow asks the peers of a route. They are the lookup's probes, but for
// its first referrers, some of whom are asked just because they have been silent.
func (d *discovery) follow(route routing.Route) {
	if d.View().Lists == view.Missing {
		d.biased, d.listless = true, true
	}
	// It takes all the paths for samples to name nearly every member at once.
	sampled := d.maySample() && (len(route.Listers) >= routing.Paths || d.lists.sampled)
	if d.round == 0 {
		d.lists.sampled = d.lists.sampled || sampled
	}
	// A list that is of age lacks few names if any, and a sample that has a new one is completed.
	sampled = sampled || (d.lists.ofAge && d.round > 0)
	abridged := d.mayAbridge() && (len(route.Listers) >= routing.Paths*3/4 || route.Own > 0)
	d.lists.abridged = d.lists.abridged || (abridged && route.Own == 0)
	for _, c := range route.Listers {
		p := d.root(c)
		d.probes = append(d.probes, p)
		find := d.find(0, sampled)
		if abridged {
			d.abridge(find, fewContacts, nil)
		}
		d.shortenProbe(find)
		mayShortcut := sampled && d.round == 0 && !d.listless
		if mayShortcut && d.plan.Hot != nil {
			find.Choice = *d.plan.Hot
		}
		d.askLister(p, find, 0)
	}
	for _, c := range route.Referrers {
		p := d.root(c)
		if d.round > 0 {
			d.probes = append(d.probes, p)
		}
		each := cmp.Or(route.Referrals, 2*routing.Paths) / len(route.Referrers)
		d.askForList(p, 0, min(each, maxReferrals))
	}
}

// askForList asks p for one ring. So many of the peers that it names are then asked too, whatever it
// claims to know. Whether a path goes on is our decision, or a liar could end it by posing as a lister.
func (d *discovery) askForList(p *Peer, ring, referrals int) {
	d.askLister(p, d.find(ring, false), referrals)
}

// find returns the question for listers.
func (d *discovery) find(ring int, sample bool) *wire.Find {
	find := &wire.Find{
		Point: d.plan.Point, Ring: ring, Reader: d.plan.Hot != nil && ring == 0, Elders: d.plan.elders,
		Declined: d.declined, Sample: sample, IPv6: d.Endpoint.Families.Usable[wire.IPv6],
	}
	if size := d.Directory.Size(); size > 0 && d.plan.through == nil {
		find.Radius = keyspace.Radius(membership.HomeSize, size)
	}
	return find
}

func (d *discovery) askLister(p *Peer, find *wire.Find, referrals int) {
	d.note(d.Env.Now(), p)
	if !d.mayAsk(p) {
		return
	}
	// A second list has taken the time of both, or a liar could add a round trip to any lookup.
	spent, wait := time.Duration(0), d.timeout(nil)
	if d.round == 0 {
		spent, wait = p.Took, d.timeout(p)
	}
	d.requests.Ask(p.Contact, find, wait, func(reply *wire.Packet, timely bool) {
		p.Took, p.Contact.Position = spent+d.requests.Took, reply.Position
		found, ok := rpc.BodyOf[*wire.Found](reply)
		switch {
		case !ok:
			p.Outcome, p.busy = max(p.Outcome, Refused), true
		case d.takeShortcut(p, find, found, timely):
			p.Outcome, p.late = Routed, !timely
		default:
			d.takeList(p, find, found, referrals, timely)
		}
		if find.Choice.Limit > 0 {
			d.passOn(p)
		}
	})
}

// takeList takes a lister's reply to find.
func (d *discovery) takeList(p *Peer, find *wire.Find, found *wire.Found, referrals int, timely bool) {
	first := !p.gaveAnswer()
	p.Outcome, p.Named = Routed, len(found.Contacts)+len(found.Short)
	found.Contacts = found.Contacts[:min(len(found.Contacts), find.MostNames())]
	found.Short = found.Short[:min(len(found.Short), find.MostNames()-len(found.Contacts))]
	found.Contacts = Usable(found.Contacts, d.Env.Rules, d.Endpoint.Families)
	d.noteReferral(p, find, found, timely)
	// One who lists a hot key's home names its holders, who have no uplink to spare for lists.
	if (timely || len(d.lists.all) == 0) && !found.Advice.Hot() {
		// A referrer whose column has a crowd in that zone says so, and more of its names are asked.
		d.refer(p, found.Contacts, min(max(referrals, referrals*int(found.Count)/routing.Paths), maxReferrals))
	}
	if !found.Whole {
		return
	}
	list := &list{Found: found, from: p, ring: find.Ring, late: !timely, entrance: referrals > 0, sample: find.Sample}
	d.lists.take(d.plan.Point, list, Step{Path: p.Path, By: p.index})
	d.takeShortNames(list, find.Abridged)
	if d.Directory.Size() == 0 && find.Ring == 0 && d.plan.Question != nil {
		d.likeliest = d.lists.likeliestSize(d.plan.Point, d.expected, d.Env.HasWorked)
	}
	p.late = first && list.late && list.anyUnasked(d.home())
	if referrals == 0 && !p.resampled {
		d.lists.weight++
	}
	if timely && find.Ring == 0 && d.plan.Question != nil {
		d.askAboutDenseHome(list, find.MostNames())
	}
}

// askAboutDenseHome follows up a list whose room was for under a third of the members that it counts.
// Whole lists are dear, so it takes several such samples to have any completed. A crowd's proof takes only one.
func (d *discovery) askAboutDenseHome(list *list, room int) {
	ls, lister := &d.lists, list.from
	if int(list.Count) <= wire.SampleShare*room || lister.resampled {
		return
	}
	lister.resampled = true
	if list.Count <= vastCount {
		ls.cramped, ls.crampedEver = append(ls.cramped, list), ls.crampedEver+1
	}
	if !list.sample || ls.crampedEver >= enoughSamples {
		for _, cramped := range ls.cramped {
			cramped.completed, cramped.from.Took = true, lister.Took // The wait for this one counts against them all.
			d.askForList(cramped.from, 0, 0)
		}
		ls.cramped = nil
	}
	if list.Count > routing.CrowdCount {
		d.askForProof(lister)
	}
}

// completeSamples asks for the whole of each sample that has a name to itself. It may be the only honest one.
func (d *discovery) completeSamples() {
	unshared := func(p *Peer) bool { return p.namers == 1 }
	for _, list := range d.lists.all {
		incomplete := list.sample && !list.completed && !list.lied
		if incomplete && slices.ContainsFunc(list.names, unshared) {
			list.completed = true
			d.askForList(list.from, list.ring, 0)
		}
	}
}

// Usable returns the contacts that an honest lister could have sent. That gives each member one address.
func Usable(contacts []wire.Contact, rules network.Rules, families rpc.Families) []wire.Contact {
	var subnets network.SubnetCount
	kept := contacts[:0]
	for _, c := range contacts {
		repeated := slices.ContainsFunc(kept, func(other wire.Contact) bool {
			return other.Position == c.Position && other.Key == c.Key
		})
		if repeated || !rules.Allows(c.Addr) || !families.Usable[wire.IPOf(c.Addr)] {
			continue
		}
		if subnets.Admit(c.Addr, rules.SubnetLimit) {
			kept = append(kept, c)
		}
	}
	return kept
}

// refer asks the first n of contacts that are on no path yet for a list.
func (d *discovery) refer(by *Peer, contacts []wire.Contact, n int) {
	for _, c := range contacts {
		if n == 0 {
			return
		}
		onPath := func(p *Peer) bool { return p.namers == 0 && p.Contact == c }
		if c.Key == d.Env.Self.Key || slices.ContainsFunc(d.steps, onPath) {
			continue
		}
		if !d.Env.HasWorked(c.ID) {
			d.caught(by)
			return
		}
		d.askForList(&Peer{Step: Step{Contact: c, Path: by.Path, By: by.index}}, 0, 0)
		n--
	}
}

// caught takes a lister who has named an ID without work. Its word on a key is then worth as little as a forger's.
// The position of a bootstrap peer is only what it says, and could be that of an honest member.
func (d *discovery) caught(lister *Peer) {
	lister.Outcome = Lied
	if d.Env.HasWorked(lister.Contact.ID) {
		d.Directory.Caught(lister.Contact.Position)
	}
}

func (d *discovery) takeOwnList(ring, weight int) {
	names := maxShared
	if d.crowded && d.plan.Goal != Write {
		names = crowdSample
	}
	found := d.Directory.List(d.find(ring, false), d.Endpoint.Families, names)
	if found.Whole {
		d.lists.take(d.plan.Point, &list{Found: found, ring: ring}, d.newPath())
		d.lists.weight += weight
	}
}

// admitLateLists lets the lists that missed the last round be used in this one, and renews every list's allowance.
func (d *discovery) admitLateLists() {
	for _, list := range d.lists.all {
		list.late, list.unabridging, list.spent, d.lists.fresh = false, false, 0, true
	}
	for _, p := range d.steps {
		p.late = false
	}
}

// widen asks for the next ring of members. When a replica set has died, they are who holds its keys. A ring known
// to have too few left for a quorum is not worth a round to itself.
func (d *discovery) widen(quorum int) {
	d.askForRing()
	for d.rings < routing.Rings && d.lists.mostlyGone(d.Directory, quorum) {
		d.askForRing()
	}
}

func (d *discovery) askForRing() {
	d.rings++
	d.takeOwnList(d.rings, 0)
	// One honest list must be enough for a ring too. Our own is that once it is of age, but for listers who know of far more members.
	own := d.lists.ofAge && slices.ContainsFunc(d.lists.all, func(list *list) bool { return list.from == nil })
	var listers []*Peer
	for _, list := range d.lists.all {
		usable, needless := list.from != nil && list.ring == 0 && !list.lied, own && float64(list.Size) < 2*d.size()
		same := func(p *Peer) bool { return p.Contact == list.from.Contact }
		if usable && !needless && !slices.ContainsFunc(listers, same) {
			listers = append(listers, list.from)
		}
	}
	sample := d.maySample() && len(listers) >= manyLists
	for _, p := range env.Draw(d.Env.Rand, listers, routing.Paths) {
		d.askLister(p, d.find(d.rings, sample), 0)
	}
	// An entrance may be the only honest lister, so it is also asked for the rings that it has missed.
	for _, entrance := range d.lists.all {
		for ring := 1; entrance.entrance && !entrance.lied && ring < d.rings; ring++ {
			if !slices.ContainsFunc(d.lists.all, func(had *list) bool {
				return had.ring == ring && had.from != nil && had.from.Contact == entrance.from.Contact
			}) {
				d.askForList(entrance.from, ring, 0)
			}
		}
	}
}

// Reference probes are members that a lookup draws at random, to see how the network is answering. Each counts once,
// however often it is drawn. Otherwise a lookup could go on drawing until chance had met any bar.

func (d *discovery) drawProbes() {
	route, had := d.Directory.Spare(d.plan.Point), len(d.probes)
	route.Listers = slices.DeleteFunc(route.Listers, d.reuseAsProbe)
	d.follow(route)
	d.drawnOut = len(d.probes) == had
}

// reuseAsProbe reports whether c has been asked already, and if so has that count among the probes.
//
// A peer whose own list is of age needs only to know whether they answer, which the question shows. In a small network
// all have been asked that, and a further request would go to the very members who had no room for the first.
func (d *discovery) reuseAsProbe(c wire.Contact) bool {
	same := func(p *Peer) bool { return p.Contact == c }
	probe, member := slices.IndexFunc(d.probes, same), slices.IndexFunc(d.members, same)
	switch {
	case member >= 0 && d.lists.ofAge && probe >= 0:
		if !d.probes[probe].gaveAnswer() {
			d.probes[probe] = d.members[member]
		}
	case member >= 0 && d.lists.ofAge:
		d.probes = append(d.probes, d.members[member])
	case probe < 0:
		return false
	case d.probes[probe].Outcome < Impostor:
		find := d.find(0, d.lists.ofAge || (d.maySample() && d.lists.sampled))
		d.shortenProbe(find)
		d.askLister(d.probes[probe], find, 0)
	}
	return true
}

// pingSilent finds those of peers who answer pings and nothing else. Polls are pings, so those would otherwise keep a
// lookup's sample below what the polls predict for ever.
func (d *discovery) pingSilent(peers []*Peer) {
	for _, p := range peers {
		if p.worthPinging() {
			p.pinged = true
			d.requests.Ask(p.Contact, &wire.Ping{}, 0, func(reply *wire.Packet, _ bool) { p.mute = !reply.Busy })
		}
	}
}

// reviewProbes finds the probes whose answers say nothing yet about the home's silence. A slow one that has named
// no members goes with those who have.
func (d *discovery) reviewProbes() {
	var listers []*Peer
	some := false
	for _, list := range d.lists.all {
		if list.from != nil && list.ring == 0 {
			list.from.premature = 3*d.namesLackingTime(list) > len(list.names)
			listers, some = append(listers, list.from), some || list.from.premature
		}
	}
	for _, p := range d.probes {
		if p.Took > d.Endpoint.Gauge.Patience() && !slices.Contains(listers, p) {
			p.premature = some
		}
	}
}

// namesLackingTime counts the members of the home in a list who could be as slow as its lister, and still be unheard.
// Queues grow, so they get half as much again as the lister was overdue.
func (d *discovery) namesLackingTime(list *list) int {
	near, age := near(d.home()), d.Env.Since(d.began)
	extra := (list.from.Took - d.Endpoint.Gauge.Patience()) * 3 / 2
	toBeAsked := list.late || d.lists.fresh
	return count(list.names, func(p *Peer) bool {
		lacks := p.Outcome == Unasked && toBeAsked
		if p.Outcome == Waiting {
			lacks = p.timedOut == 0 || age-p.timedOut < extra
		}
		return lacks && near.Has(p.Contact.Position)
	})
}
