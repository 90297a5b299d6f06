package attack

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/scenario"
)

// begged is how many pulls an attacker that poses as catching up sends to each neighbour at a time.
const begged = 8

// doubt tells a reader that the key may have more, in each of the ways that there are: as a replica, as a member that
// is catching up and holds something back, as one that had no room for an update, and by naming itself as a source.
func (a *Attacker) doubt(q inquiry) *wire.Answer {
	sources := []wire.Source{{Contact: wire.Contact{ID: a.self, Addr: q.To}, Needed: true}}
	return &wire.Answer{Replica: a.rand.IntN(2) == 0, Whole: true, Unsure: true, Outgrown: true, Sources: sources}
}

// owe tells a neighbour that it has ever more for it, and that it has no better reason to be sure itself.
func (a *Attacker) owe(m *wire.Compare) wire.Body {
	reply := &wire.Compared{CaughtUp: true, Owing: true, Unsettled: true, Rootless: a.id%2 == 0, Radius: keyspace.Everywhere}
	reply.Parts = []wire.Part{{Last: m.Scope.Last, Sum: a.rand.Uint64()}}
	return reply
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
	if !a.hostile() || !slices.Contains(a.attack.Behave, scenario.Owe) {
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
