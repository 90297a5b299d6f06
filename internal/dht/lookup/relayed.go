package lookup

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file has a reader ask through other members: those who are silent to it, and those of another IP version.

const (
	// Relays is how many other members a silent one is tried through. maxFetches bounds a round's.
	Relays, maxFetches = 2, 64
	// A relay is asked for claimsEach members because it has reached them before. A liar claims to reach all the dead.
	claimsEach = 2
	// crossings is how many members of the other IP version are asked. Each may be gone or a liar, and so may its bridge.
	crossings = 2 * Relays
	// bridgeTries is how often a busy bridge is asked, within the time that a silent one would have been given.
	bridgeTries = 3
)

// relayed returns the request that has a relay put the question to p, who stands at the given position.
func (a *asker) relayed(p *Peer, position keyspace.Point) *wire.Fetch {
	get, _ := a.plan.Question(p, true).(*wire.Get)
	get.Optional = false
	return &wire.Fetch{From: position, Get: *get}
}

// fetch sends such a request. heard is given the answer, or nil for a refusal, and whether that had news.
func (a *asker) fetch(via wire.Contact, fetch *wire.Fetch, wait time.Duration, heard func(*wire.Answer, bool)) {
	a.requests.Ask(via, fetch, wait, func(reply *wire.Packet, _ bool) {
		answer, ok := rpc.BodyOf[*wire.Answer](reply)
		standIn := new(Peer)
		if ok {
			a.plan.Heard(standIn, fetch, answer)
		}
		heard(answer, standIn.Outcome == Held)
	})
}

// fetchSilent has others ask the silent members for us, since the last holder may be blocked from us alone. So too the
// busy, who may be turning only us away because of a flood that has our address. If plenty have answered us they are
// more likely to be overloaded, and would get two more requests for each that they refuse.
func (a *asker) fetchSilent() {
	shunned := float64(a.members.heardIn(a.discovery.home())) < threat.Plenty*membership.HomeSize
	relays, claims, n := a.relays(), map[keyspace.Point]int{}, 0
	for _, p := range a.discovery.lists.named {
		unheard := p.Outcome == Waiting || (p.Outcome == Refused && p.busy && shunned)
		if !unheard || n >= maxFetches || a.members.answeredElsewhere(p) {
			continue
		}
		position := p.Contact.Position
		vias := slices.DeleteFunc(a.Directory.Relays(position), func(c wire.Contact) bool {
			return claims[c.Position] == claimsEach
		})
		if len(relays) > 0 && a.Directory.MayFetch(position) {
			vias = env.Draw(a.Env.Rand, relays, Relays)
		} else {
			for _, via := range vias {
				claims[via.Position]++
			}
		}
		for _, via := range vias {
			n++
			a.fetch(via, a.relayed(p, position), 2*a.timeout(nil), func(answer *wire.Answer, news bool) {
				if answer != nil {
					a.Directory.Fetched(position, via.Position)
				}
				if news && !a.discredited(via.Position) {
					a.noteShown(position, answer)
				}
			})
		}
	}
}

// relays returns the listers who have answered, or else the members, but for known liars.
func (a *asker) relays() []wire.Contact {
	liar := func(c wire.Contact) bool { return a.Directory.Liar(c.Position) }
	relays := slices.DeleteFunc(a.discovery.lists.listers(), liar)
	if len(relays) > 0 {
		return relays
	}
	return contactsOf(a.members, func(p *Peer) bool {
		return p.Outcome.Answered() && p.Contact.Key != a.Env.Self.Key && !liar(p.Contact)
	})
}

// A crossing is how far a lookup has got with the members of the other IP version. Usually no bridge is asked.
type crossing struct {
	// needed says that many members are on the other side, and that the replicas on ours cannot speak for them.
	needed bool
	// bridged says that there is a bridge to ask, busy that one has said so, and crossed that one has brought an answer.
	bridged, busy, crossed bool
}

// unheard reports whether the other IP version may hold the key, and no bridge has brought its answer.
func (c crossing) unheard() bool { return c.needed && !c.crossed }

// awaitsBridge reports whether one still may.
func (c crossing) awaitsBridge() bool { return c.unheard() && c.bridged }

// Bridges remembers across lookups for how long bridges have refused more requests than they have passed on. One that
// says "busy" never lapses, so it gets as long as a silent member stays listed. A nil Bridges has no such end.
type Bridges struct {
	// lead is by how many the refusals lead. They have since first, and the latest was at last.
	lead        int
	first, last time.Time
}

// note takes a bridge's reply, and reports whether it is a refusal that still counts as a sign of life.
func (b *Bridges) note(now time.Time, crossed bool) (busy bool) {
	switch {
	case b == nil:
		return !crossed
	case crossed:
		b.lead = max(b.lead-1, 0)
		return false
	case b.lead == 0 || now.Sub(b.last) > membership.Lifetime:
		*b = Bridges{first: now}
	}
	b.lead, b.last = b.lead+1, now
	return now.Sub(b.first) < membership.Lifetime
}

// fetchAcross is for replicas of one IP version that cannot compare with those of the other. Each kind makes a quorum
// by itself, and may know nothing of what the other has saved. So some of the other kind are asked through bridges.
func (a *asker) fetchAcross() {
	if a.plan.Goal != Read {
		return
	}
	beyond, bridges := a.Directory.Across(a.plan.Point, crossings)
	// Sybils can pose as members of the other version and as their bridge, but not as Plenty of the whole zone.
	a.crossing.needed = len(beyond) > 0 && a.Link != nil && a.Link.OutOfReach() >= threat.Plenty
	a.crossing.bridged = len(bridges) > 0
	for i := 0; i < len(beyond) && len(bridges) > 0; i++ {
		a.askBridge(bridges[i%len(bridges)], a.relayed(new(Peer), beyond[i]), 2*a.timeout(nil), bridgeTries)
	}
}

// askBridge holds the lookup open for a pause if it is refused. A liar gains nothing, since it could have kept silent.
func (a *asker) askBridge(bridge wire.Contact, fetch *wire.Fetch, wait time.Duration, tries int) {
	a.fetch(bridge, fetch, wait, func(answer *wire.Answer, _ bool) {
		timeout := a.Endpoint.Gauge.Patience()
		left := 2*timeout - a.Env.Since(a.began) - timeout/4
		if a.Bridges.note(a.Env.Now(), answer != nil) {
			a.crossing.busy = true
		}
		switch {
		case answer != nil:
			a.crossing.crossed = true
			if !a.discredited(bridge.Position) {
				a.noteShown(fetch.From, answer)
			}
		case tries > 1 && left > 0:
			a.bridgesPaused++
			a.Env.After(timeout/4, func() {
				a.bridgesPaused--
				if !a.over {
					a.askBridge(bridge, fetch, left, tries-1)
				}
			})
		}
	})
}
