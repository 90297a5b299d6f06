package lookup

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file is for a thorough lookup, which must know exactly who is in the home: every newcomer, and nobody who is no member.

const (
	// spareNeighbours more are asked than are needed, so that a silent one seldom costs another round trip.
	spareNeighbours = 2
	// neighbourTurns bounds how often others are asked in place of the silent.
	neighbourTurns = 3
	// A name's proof is asked of up to provers of those who gave it, and a lookup asks for maxProofs at most.
	provers, maxProofs = 3, 96
)

// neighbours are the members who have been asked for a list.
type neighbours struct {
	asked  []*Peer
	turns  int
	proofs int
}

// OwnListStands reports whether enough members have given their lists, and all who answered were in the peer's own.
func (l *Lookup) OwnListStands() bool {
	return l.plan.Neighbours > 0 && l.neighboursHeard() >= l.plan.Neighbours && l.lists.ofAge &&
		!slices.ContainsFunc(l.lists.named, func(p *Peer) bool { return p.Replied() && !l.inOwnList(p) })
}

// Shown reports whether p is known to be a member. A lister cannot invent an ID, but it can name any that has ever been
// minted. So one that is silent must be in our own list, or have had its announcement shown. Failing a list that we
// can rely on, most of the others will do.
func (l *Lookup) Shown(p *Peer) bool {
	if p.Replied() || p.announced || l.inOwnList(p) {
		return true
	}
	lists := 0
	for _, list := range l.lists.all {
		if list.ring == 0 {
			lists++
		}
	}
	return !l.lists.ofAge && 2*p.namers > lists
}

func (l *Lookup) inOwnList(p *Peer) bool {
	return slices.ContainsFunc(l.lists.all, func(list *list) bool { return list.from == nil && slices.Contains(list.names, p) })
}

// askNeighbours asks the closest members for their lists if too few have given them, and reports whether there was anyone to ask.
func (l *Lookup) askNeighbours() (asked bool) {
	ns, missing := &l.neighbours, l.plan.Neighbours-l.neighboursHeard()
	if missing <= 0 || ns.turns == neighbourTurns {
		return false
	}
	likely := func(p *Peer) bool {
		if ns.turns > 0 {
			return p.Replica
		}
		return l.Shown(p) && !l.Directory.Silent(p.Contact.Position)
	}
	n := missing + spareNeighbours
	for _, p := range l.lists.named {
		again := slices.ContainsFunc(ns.asked, func(other *Peer) bool { return other.Contact.Key == p.Contact.Key })
		if n > 0 && p.Outcome != Unasked && p.Contact.Key != l.Env.Self.Key && !again && likely(p) {
			lister := &Peer{Step: Step{Contact: p.Contact, Path: p.Path, By: p.By}}
			ns.asked, n, asked = append(ns.asked, lister), n-1, true
			l.askForList(lister, 0, 0)
		}
	}
	ns.turns++
	return asked
}

// neighboursHeard counts those whose lists have come in time to be used.
func (l *Lookup) neighboursHeard() (n int) {
	for _, p := range l.neighbours.asked {
		if slices.ContainsFunc(l.lists.all, func(list *list) bool { return list.from == p && !list.late && !list.lied }) {
			n++
		}
	}
	return n
}

// askForAnnouncements has listers show that the silent whom they have named are members, the closest first.
func (l *Lookup) askForAnnouncements() {
	for _, p := range l.lists.named {
		if p.Outcome != Waiting || p.doubted || l.Shown(p) {
			continue
		}
		p.doubted = true
		namers := slices.DeleteFunc(slices.Clone(l.lists.all), func(list *list) bool { return !slices.Contains(list.names, p) })
		for _, list := range env.Draw(l.Env.Rand, namers, min(provers, maxProofs-l.neighbours.proofs)) {
			l.neighbours.proofs++
			there := keyspace.Range{First: p.Contact.Position, Last: p.Contact.Position}
			l.listing.Ask(list.from.Contact, &wire.Sync{Range: there}, l.patience(nil), func(reply *wire.Packet, _ bool) {
				if synced, ok := rpc.BodyOf[*wire.Synced](reply); ok && len(synced.Announcements) > 0 && !p.announced {
					a := synced.Announcements[0]
					p.announced = a.ID == p.Contact.ID && membership.Live(a, l.Env.Now()) && membership.Authentic(a, l.Env.Network, l.Env.Verify)
				}
			})
		}
	}
}
