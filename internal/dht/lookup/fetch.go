package lookup

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Relays is how many other members a silent one is tried through. maxFetches bounds a round's.
	Relays, maxFetches = 2, 64
	// A relay is asked for claimsEach members because it has reached them before. A liar claims to reach all the dead.
	claimsEach = 2
)

// fetch has listers, or else members, ask the silent members for us, since the last holder may be blocked from us alone.
// So too the busy, who may be turning only us away because of a flood that has our address.
func (l *Lookup) fetch() {
	relays, claims, n := l.relays(), map[keyspace.Point]int{}, 0
	for _, p := range l.lists.named {
		unheard := p.Outcome == Waiting || (p.Outcome == Refused && p.busy)
		if !unheard || n >= maxFetches || l.members.answeredElsewhere(p) {
			continue
		}
		vias := slices.DeleteFunc(l.Directory.Relays(p.Contact.Position), func(c wire.Contact) bool {
			return claims[c.Position] == claimsEach
		})
		if len(relays) > 0 && l.Directory.MayFetch(p.Contact.Position) {
			vias = env.Draw(l.Env.Rand, relays, Relays)
		} else {
			for _, via := range vias {
				claims[via.Position]++
			}
		}
		for _, via := range vias {
			n++
			l.fetchThrough(via, p)
		}
	}
}

// relays returns those who have answered this lookup, and are not known to lie.
func (l *Lookup) relays() []wire.Contact {
	liar := func(c wire.Contact) bool { return l.Directory.Liar(c.Position) }
	relays := slices.DeleteFunc(l.Listers(), liar)
	if len(relays) > 0 {
		return relays
	}
	for _, p := range l.members {
		if p.Outcome.Answered() && p.Contact.Key != l.Env.Self.Key && !liar(p.Contact) {
			relays = append(relays, p.Contact)
		}
	}
	return relays
}

func (l *Lookup) fetchThrough(via wire.Contact, p *Peer) {
	get, _ := l.plan.Question(p, true).(*wire.Get)
	get.Optional = false
	fetch := &wire.Fetch{From: p.Contact.Position, Get: *get}
	l.asking.Ask(via, fetch, 2*l.patience(nil), func(reply *wire.Packet, _ bool) {
		answer, ok := rpc.BodyOf[*wire.Answer](reply)
		if !ok {
			return
		}
		l.Directory.Fetched(p.Contact.Position, via.Position)
		if l.plan.Fetched(answer) && !l.discredited(via.Position) {
			l.noteShown(p.Contact.Position, answer)
		}
	})
}
