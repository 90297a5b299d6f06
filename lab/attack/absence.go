package attack

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// This file has the lies about absences. A member that was away counts who has stayed, who owes it records and who has
// lost some, and a liar can pose as any of those.

const (
	// begged is how many pulls an attacker that poses as catching up sends to each neighbour at a time.
	begged = 8
	// dripGap is the time between two records that a neighbour is given. It takes a source to be giving for 3 minutes.
	dripGap = time.Minute
	// dripAge is how long ago those are dated, so that they seem to be from before any return that is still open.
	dripAge = time.Hour
	// keptDrips bounds the neighbours whose last record an attacker remembers.
	keptDrips = 256
)

// A drip is the last record that a neighbour was given.
type drip struct {
	key record.Key
	at  time.Time
	// edited says that it has also been given a later edit of it.
	edited bool
}

// owing reports whether a behaviour poses as a holder that has more.
func owing(behaviour string) bool { return behaviour == scenario.Owe || behaviour == scenario.Drip }

// doubt tells a reader that the key may have more, in each of the ways that there are: as a replica, as a member that
// is catching up and holds something back, as one that had no room for an update, as one that was away, and by naming
// itself as a source.
func (a *Attacker) doubt(q inquiry) *wire.Answer {
	sources := []wire.Source{{Contact: wire.Contact{ID: a.self, Addr: q.To}, Needed: true, Indispensable: true}}
	answer := &wire.Answer{Replica: a.rand.IntN(2) == 0, Whole: true, Unsure: true, Outgrown: true, Outdated: true}
	answer.Filling, answer.Sources = !answer.Replica, sources
	return answer
}

// evades reports whether a request is left unanswered, since an answer would end the wait for the attacker as a source.
func evades(q inquiry) bool {
	get, reads := q.Body.(*wire.Get)
	return owing(q.behaviour) && reads && get.AsSource
}

// owe tells a neighbour that it has stayed, and has ever more to hand over and to pull.
func (a *Attacker) owe(m *wire.Compare) wire.Body {
	reply := &wire.Compared{CaughtUp: true, Owing: true, Radius: keyspace.Everywhere, ServedAgo: 1}
	reply.Parts = []wire.Part{{Last: m.Scope.Last, Sum: a.rand.Uint64(), Count: 1}}
	return reply
}

// drip returns a valid record that a neighbour should hold and seems to have missed, if it is time for another. Every
// second one is an edit of the one before, which proves that the attacker had something that the neighbour lacked.
func (a *Attacker) drip(q inquiry, pull *wire.Pull) (r record.Record, ok bool) {
	last, known := a.drips.Get(q.Position)
	if known && a.now.Sub(last.at) < dripGap {
		return r, false
	}
	next := drip{key: last.key, at: a.now, edited: known && !last.edited}
	if !next.edited {
		next.key = a.keyWithin(keyspace.Ball{Centre: q.Position, Radius: pull.Scope.Radius})
	}
	a.drips.Put(q.Position, next)
	return a.gang.sign(a.posingAs(a.self.Key), next.key, record.SeqAt(a.now.Add(-dripAge))), true
}

// keyWithin tries made-up keys until one lies in a ball, or there have been as many tries as there are peers.
func (a *Attacker) keyWithin(ball keyspace.Ball) (key record.Key) {
	p := a.gang.cfg.Plan
	for range p.Scenario.Network.Nodes {
		key = keyOf(p, plan.KeyID(p.Keys()+a.rand.IntN(1<<30)))
		if ball.Has(key.Point(a.gang.network, 0)) {
			break
		}
	}
	return key
}

// vouch tells a neighbour that it has always been there, has missed nothing, and has nothing that the neighbour lacks.
func vouch(m *wire.Compare) wire.Body {
	nothing := []wire.Part{{Last: m.Scope.Last}}
	return &wire.Compared{CaughtUp: true, Radius: keyspace.Everywhere, ServedAgo: 1, Parts: nothing}
}

// reassure answers a reader as a replica without a doubt: with the oldest versions for half of the keys, and with
// nothing for the rest.
func (a *Attacker) reassure(q inquiry, get *wire.Get) *wire.Answer {
	if get.Point%2 == 0 {
		return answerOf(q, get, a.oldest(q, get))
	}
	return &wire.Answer{Replica: true, Whole: true}
}

// poseAsLost tells a neighbour that it has lost its disk, and that members who have lapsed may have saved records until
// just now. Half of the gang say so as members who have stayed, and half as members who are behind themselves.
func (a *Attacker) poseAsLost(m *wire.Compare) wire.Body {
	behind := a.id%2 == 0
	return &wire.Compared{
		CaughtUp: true, Rootless: behind, Unsettled: behind, Forgot: true, GapAgo: 1, Radius: keyspace.Everywhere,
		Parts: []wire.Part{{Last: m.Scope.Last}},
	}
}

// warn answers a reader as a replica that can vouch for nothing.
func warn() *wire.Answer {
	return &wire.Answer{Replica: true, Whole: true, Unsure: true, Outdated: true}
}

// promises returns listings of versions that do not exist, within a member's scope and in order of place.
func (a *Attacker) promises(member keyspace.Point, scope wire.Scope) (listed []wire.Listing) {
	for range wire.MaxOffered / 2 {
		l := wire.Listing{Place: wire.Place{Point: member ^ keyspace.Point(a.rand.Uint64N(uint64(scope.Radius)|1))}, Seq: 1}
		if r, ok := a.gang.hoard.near(l.Point); ok {
			place := wire.Place{Point: r.Key().Point(a.gang.network, 0), Owner: r.Version().Owner}
			l = wire.Listing{Place: place, Seq: r.Seq() + 1<<53}
		}
		if scope.Span.Has(l.Place) {
			listed = append(listed, l)
		}
	}
	slices.SortFunc(listed, func(a, b wire.Listing) int { return a.Compare(b.Place) })
	return slices.Compact(listed)
}

// beg poses as a member that has lost its disk again. Its neighbours then owe it all that it has acknowledged, and
// spend on it what they allow those who are catching up. It also offers them versions that it will never hand over.
func (a *Attacker) beg() {
	if !a.hostile() || !slices.ContainsFunc(a.attack.Behave, owing) {
		return
	}
	g := a.gang
	scope := wire.Scope{Radius: keyspace.Radius(membership.HomeSize, float64(g.cfg.Plan.Scenario.Network.Nodes)), Salt: a.rand.Uint64(), Span: wire.Everything}
	for _, to := range g.contacts(g.honest.nearest(a.self.Position, 0, membership.HomeSize/2, a.elapsed())) {
		a.ask(to, wire.ForRepair, &wire.Compare{Scope: scope, Parts: 1, Calling: true})
		a.ask(to, wire.ForRepair, &wire.Offer{Listed: a.promises(to.Position, scope), More: true})
		for range begged {
			a.ask(to, wire.ForRepair, &wire.Pull{Scope: scope, CatchingUp: true})
		}
	}
}
