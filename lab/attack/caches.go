package attack

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/scenario"
)

// This file has the attacks on hot keys and their caches.

const (
	// replayedPages is how many different pages of old versions the gang shows the readers of caches.
	replayedPages = 8
	// A starver sends a round of requests every starveGap, with starveEach of each kind that goes to caches.
	starveGap, starveEach = 100 * time.Millisecond, 8
)

// falseAdvice says that every key is hot. Half of the readers are told to wait for groups that never
// open, and the rest to spread over too many. All liars tell one reader the same, so that their votes add up.
func falseAdvice(reader keyspace.Point) wire.Advice {
	if keyspace.Mix(uint64(reader))%2 == 0 {
		return wire.Advice{Open: 1, Needed: 255}
	}
	return wire.Advice{Open: 255}
}

// lure sends readers to the newest group at once. Honest caches there have not been paid to fill, and liars say that the page is empty.
var lure = wire.Advice{Open: 1}

// lureTo gives that advice, and if it may, names the accomplices in that group. A reader who follows it then has
// a quorum before any honest lister has been asked about the group. One who does not has to ask again.
func (a *Attacker) lureTo(find *wire.Find, found *wire.Found) {
	found.Advice = lure
	if find.Choice.Limit > 0 {
		found.Group = query.GroupOf(find.Point, find.Choice, lure, a.now, float64(found.Size))
		found.Contacts = a.gang.contacts(a.accomplicesFor(&wire.Find{Point: found.Group}))
	}
}

// serveAboutHotKeys answers a Get for the behaviours that play on hot keys, and otherwise returns nil.
func (a *Attacker) serveAboutHotKeys(q inquiry, get *wire.Get) wire.Body {
	switch {
	case !get.ToCache():
		if q.behaviour == scenario.Freeze && get.Optional {
			return &wire.Answer{Advice: falseAdvice(q.Position)}
		}
		if q.behaviour == scenario.Lure && get.Optional {
			return &wire.Answer{Advice: lure}
		}
	case q.behaviour == scenario.Freeze && get.Limit > 0:
		return &wire.Answer{Filling: q.Position%2 == 0} // One reader is to wait, and another to go to the holders.
	case q.behaviour == scenario.Bluff && get.Optional:
		return &wire.Refusal{Reason: wire.Busy}
	case (q.behaviour == scenario.Replay || q.behaviour == scenario.Recant) && get.Limit > 0:
		// Readers get different pages, so that honest caches have seldom been asked about those owners before.
		old := a.hoarded(q, get, replayedPages*get.Limit)
		first := int(keyspace.Mix(uint64(q.Position)) % uint64(max(len(old)-get.Limit, 0)+1))
		old = old[first:min(first+get.Limit, len(old))]
		if q.behaviour == scenario.Recant {
			a.poison(get, old)
		}
		return answerOf(q, get, old)
	}
	return nil
}

// decoyersFor returns the owners that a decoy lists. The readers of caches each get others, as in serveAboutHotKeys.
func (a *Attacker) decoyersFor(q inquiry, get *wire.Get) (owners []signer) {
	g := a.gang
	if !get.ToCache() {
		return g.decoyers()
	}
	for i := range min(len(g.accomplices), wire.MaxLimit) {
		owners = append(owners, g.signerOf(g.accomplices[(uint64(q.Position)>>1+uint64(i))%uint64(len(g.accomplices))].peer))
	}
	return owners
}

// starve has a stranger go after its target's readers. It tries to make the key hot for its holders and listers, to have
// peers fill caches that nobody wants, and to have the real caches put questions about made-up owners to the holders.
func (a *Attacker) starve() {
	a.nextMove = a.now.Add(a.jitter(starveGap))
	g, key := a.gang, a.target()
	point, size := key.Point(g.network, 0), float64(g.cfg.Plan.Scenario.Network.Nodes)
	around := func(point keyspace.Point, n int, request wire.Request) {
		for _, to := range g.contacts(g.honest.nearest(point, 0, n, a.elapsed())) {
			a.ask(to, wire.ForLookup, request)
		}
	}
	around(point, membership.HomeSize, &wire.Get{Point: point, Page: wire.Page{Limit: 1}, Optional: true})
	for i := range uint32(starveEach) {
		// All starvers ask for the same unwanted pages at the same time, so that together they may pay for them.
		unwanted := wire.Page{Limit: wire.MaxLimit, Salt: uint32(a.now.Unix())*starveEach + i}
		around(query.GroupPoint(point, unwanted, size), 1, &wire.Get{Page: unwanted, Cached: key})
		around(query.GroupPoint(point, wire.Page{Salt: a.rand.Uint32()}, size), 1, &wire.Find{Point: point, Reader: true})
	}
	wanted := wire.Page{Limit: wire.MaxLimit, Salt: query.SaltAt(a.now, a.rand.IntN(query.MinGroups))}
	madeUp := []record.Version{{Owner: record.Tag(a.rand.Uint64())}}
	around(query.GroupPoint(point, wanted, size), starveEach, &wire.Get{Have: madeUp, Cached: key, Optional: a.rand.IntN(2) == 0})
}
