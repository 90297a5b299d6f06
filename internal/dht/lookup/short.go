package lookup

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A lookup that needs each lister's whole list would get every contact some 20 times. So it asks for abridged lists,
// which have a few contacts whole and a short name for each of the rest. A short name that matches a contact from any
// list counts as that contact. journal/short-names.md has the reasons.

// fewContacts is how many contacts an abridged list has whole. The usual 13 honest lists then bring all but one member
// in 200, and the closest members' own lists bring the rest. With 6, one write in 15 asks a lister twice.
const fewContacts = wire.MaxNames / wire.SampleShare

// An abridgement is what a list needs for its short names. Those that are unmatched stay in its Found.
type abridgement struct {
	// whole is how many of its first names came as contacts.
	whole int
	// asked is nil if the list was not abridged. Unless matching is set, no more of its short names are matched.
	asked    *wire.Abridgement
	matching bool
	// unabridging says that the unmatched have been asked for in this round.
	unabridging bool
}

// mayAbridge reports whether a lister may have to be asked twice. A reader has no time for that, and a newcomer often
// has only one honest lister.
func (d *discovery) mayAbridge() bool {
	usual := d.round == 0 && d.expected == 0 && !d.guided
	return usual && d.plan.Question != nil && !d.plan.Goal.reads()
}

// abridge makes find a request for so many whole contacts that we lack. Those in had count among the known.
func (d *discovery) abridge(find *wire.Find, wanted int, had []*Peer) {
	a, near := &wire.Abridgement{Salt: d.Env.Rand.Uint32(), Wanted: uint8(wanted)}, near(d.home())
	for _, p := range d.lists.named {
		// Otherwise one liar's names could take all the room.
		credible := p.namers > 1 || p.By < 0 || slices.Contains(had, p)
		if credible && len(a.Known) < wire.MaxKnown && near.Has(p.Contact.Position) {
			a.Known = append(a.Known, a.Shorten(p.Contact))
		}
	}
	find.Abridged = a
}

// shortenProbe has a reader's later probes send short names alone, if the peer's own list is of age. That has all the
// contacts, and they would be a third of what a round costs just when the network is short of members. But where
// a home is in few subnets, each list names only a part of it, and the rest has to come from the probes.
func (d *discovery) shortenProbe(find *wire.Find) {
	hasHome := d.lists.ofAge && len(d.lists.named) >= membership.HomeSize
	if hasHome && d.round > 0 && d.plan.Goal.reads() {
		find.Abridged = &wire.Abridgement{Salt: d.Env.Rand.Uint32()}
	}
}

// askForNews asks p for a list of the home that will mostly repeat those that we have.
func (d *discovery) askForNews(p *Peer, wanted int) {
	find := d.find(0, false)
	if d.mayAbridge() {
		d.abridge(find, wanted, nil)
	}
	d.askLister(p, find, 0)
}

// takeShortNames matches those of a list that has just come, and the other lists' against its contacts.
func (d *discovery) takeShortNames(latest *list, asked *wire.Abridgement) {
	latest.asked, latest.matching = asked, asked != nil
	if asked == nil {
		latest.Short = nil
	}
	d.offer(latest.names)
	d.match(latest, d.lists.named)
}

// offer matches all lists' short names against those of peers whom no other list has named.
func (d *discovery) offer(peers []*Peer) {
	if !slices.ContainsFunc(d.lists.all, (*list).anyUnmatched) {
		return
	}
	peers = slices.DeleteFunc(slices.Clone(peers), func(p *Peer) bool { return p.namers > 1 })
	for _, list := range d.lists.all {
		d.match(list, peers)
	}
}

func (list *list) anyUnmatched() bool { return len(list.Short) > 0 }

// match adds to a list those of peers for whom it has a short name.
func (d *discovery) match(list *list, peers []*Peer) {
	for _, p := range peers {
		if !list.matching || !list.anyUnmatched() {
			return
		}
		i := slices.Index(list.Short, list.asked.Shorten(p.Contact))
		if i < 0 {
			continue
		}
		// An ID that has not worked may have matched by chance, so it does not make the lister a liar. It only ends the
		// matching, or a liar could have us solve a puzzle for each of its names.
		list.matching = p.By < 0 || d.Env.HasWorked(p.Contact.ID)
		if list.matching {
			list.Short = slices.Delete(list.Short, i, i+1)
			d.extend(list, p.Step)
		}
	}
}

// extend adds a step's contact to a list, if an honest lister could still have sent that list.
func (d *discovery) extend(list *list, step Step) {
	contacts := append(contactsOf(list.names, anyone), step.Contact)
	if len(list.names) < wire.MaxNames && len(Usable(contacts, d.Env.Rules, d.Endpoint.Families)) > len(list.names) {
		p := d.lists.peerFor(d.plan.Point, step)
		p.namers++
		list.names, d.lists.fresh = append(list.names, p), true
	}
}

// askForUnmatched asks for the contacts of short names that no other list is going to match.
//
// Anyone can make up short names, and so add a round trip to every write. So before any retries a lister must also have
// shown that the others leave members out. The only honest one does so unless they gave all of its whole contacts.
func (d *discovery) askForUnmatched() {
	if !slices.ContainsFunc(d.lists.all, (*list).anyUnmatched) || (!d.lists.ofAge && d.waiting()) {
		return
	}
	for _, list := range d.lists.all {
		open, usable := list.anyUnmatched() && !list.unabridging, !list.late && !list.lied
		due := open && usable
		if due && (d.round > 0 || d.lists.aloneGave(list, d.home())) {
			d.unabridge(list)
		}
	}
}

// aloneGave reports whether a list has a whole contact in the home that has replied, and that no other gave whole.
// Those who were told what we know do not count, since they could repeat just that.
func (ls *lists) aloneGave(giver *list, home keyspace.Ball) bool {
	return slices.ContainsFunc(giver.names[:giver.whole], func(p *Peer) bool {
		gave := func(other *list) bool {
			blind := other.asked == nil || len(other.asked.Known) == 0
			return other != giver && blind && slices.Contains(other.names[:other.whole], p)
		}
		return p.Replied() && home.Has(p.Contact.Position) && !slices.ContainsFunc(ls.all, gave)
	})
}

// unabridge asks for the contacts that a list lacks. The lister gets its whole time again, since it may be the only
// honest one. What it sends joins its first list, so that a liar gains no second vote.
func (d *discovery) unabridge(list *list) {
	list.unabridging = true
	find := d.find(list.ring, false)
	d.abridge(find, wire.MaxNames, list.names)
	d.requests.Ask(list.from.Contact, find, d.timeout(nil), func(reply *wire.Packet, timely bool) {
		found, ok := rpc.BodyOf[*wire.Found](reply)
		if !ok || !found.Whole || found.Group != 0 {
			return
		}
		had := len(list.names)
		for _, c := range found.Contacts {
			d.extend(list, Step{Contact: c, Path: list.path, By: list.from.index})
		}
		list.Short, list.late = nil, !timely
		d.offer(list.names[had:])
	})
}
