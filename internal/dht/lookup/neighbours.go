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

// askNeighbours asks the closest members for their lists if too few have given them, and reports whether there was anyone to ask.
func (d *discovery) askNeighbours() (asked bool) {
	ns, missing := &d.neighbours, d.plan.Neighbours-d.neighboursHeard()
	if missing <= 0 || ns.turns == neighbourTurns {
		return false
	}
	likely := func(p *Peer) bool {
		if ns.turns > 0 {
			return p.Replica
		}
		return d.isMember(p) && !d.Directory.Silent(p.Contact.Position)
	}
	n := missing + spareNeighbours
	for _, p := range d.lists.named {
		again := slices.ContainsFunc(ns.asked, func(other *Peer) bool { return other.Contact.Key == p.Contact.Key })
		eligible := p.Outcome != Unasked && p.Contact.Key != d.Env.Self.Key && !again
		if n > 0 && eligible && likely(p) {
			lister := &Peer{Step: Step{Contact: p.Contact, Path: p.Path, By: p.By}}
			ns.asked, n, asked = append(ns.asked, lister), n-1, true
			d.askForNews(lister, wire.MaxSample) // It has to bring all that the first lists left out.
		}
	}
	ns.turns++
	return asked
}

// neighboursHeard counts those whose lists have come in time to be used.
func (d *discovery) neighboursHeard() int {
	return count(d.neighbours.asked, func(p *Peer) bool {
		return slices.ContainsFunc(d.lists.all, func(list *list) bool { return list.from == p && !list.late && !list.lied })
	})
}

// askForAnnouncements has listers show that the silent whom they have named are members, the closest first.
func (d *discovery) askForAnnouncements() {
	for _, p := range d.lists.named {
		if p.Outcome != Waiting || p.doubted || d.isMember(p) {
			continue
		}
		p.doubted = true
		namers := slices.DeleteFunc(slices.Clone(d.lists.all), func(list *list) bool { return !list.has(p) })
		for _, list := range env.Draw(d.Env.Rand, namers, min(provers, maxProofs-d.neighbours.proofs)) {
			d.neighbours.proofs++
			there := keyspace.Range{First: p.Contact.Position, Last: p.Contact.Position}
			d.requests.Ask(list.from.Contact, &wire.Sync{Range: there}, d.timeout(nil), func(reply *wire.Packet, _ bool) {
				if synced, ok := rpc.BodyOf[*wire.Synced](reply); ok && len(synced.Announcements) > 0 && !p.announced {
					a := synced.Announcements[0]
					p.announced = a.ID == p.Contact.ID && membership.Live(a, d.Env.Now()) &&
						membership.Authentic(a, d.Env.Network, d.Env.Verify)
				}
			})
		}
	}
}
