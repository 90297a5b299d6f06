package attack

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/scenario"
)

// told is how many honest members of its zone, and of its column, an attacker gives each announcement.
// Gossip does the rest, as it does for an honest peer.
const told = 5

// A listing is an attacker's announcement of itself.
type listing struct {
	chain membership.Chain
	// epoch is that of the last form of it that was given out, or 0.
	epoch uint32
	// told are those who were last given it, at toldAt.
	told   []keyspace.Point
	toldAt time.Time
}

// tested reports whether a Ping from the given position may be that peer's test of the announced address.
func (l *listing) tested(by keyspace.Point, now time.Time) bool {
	return now.Sub(l.toldAt) < rpc.ReplyWait && slices.Contains(l.told, by)
}

// assume takes a chain that the network has seen already.
func (l *listing) assume(chain membership.Chain, now time.Time) {
	current, _ := chain.At(now)
	l.chain, l.epoch = chain, current.Epoch
}

// stayListed gives out a new announcement or a renewal, if one is due. While the
// first peers are still joining it repeats itself, since those whom it told may have had no lists yet.
func (a *Attacker) stayListed() {
	if a.cover != nil || a.tactic.hides(a.elapsed()) {
		return
	}
	l, growing := &a.listing, a.gang.cfg.Settled == nil && a.elapsed() < movePeriod
	switch {
	case a.drawBehaviour() == scenario.Freeze && a.resign():
		return
	case !growing && membership.EpochAt(a.self.Position, a.now.Add(-membership.RenewalPeriod)) < l.epoch:
		return
	}
	current, ok := l.chain.At(a.now)
	if !ok || l.epoch == 0 {
		l.chain = a.newChain(a.gang.cfg.Contact(a.id).Addr, membership.EpochAt(a.self.Position, a.now)+1)
		current, _ = l.chain.At(a.now)
	}
	l.epoch = current.Epoch
	a.announce(current)
}

func (a *Attacker) newChain(addr netip.AddrPort, epoch uint32) membership.Chain {
	return membership.NewChain(a.gang.network, a.keys, a.self, [2]netip.AddrPort{addr}, epoch)
}

// announce tells honest members of the attacker's zone and column. With several forms, they get them in turn.
func (a *Attacker) announce(forms ...wire.Announcement) {
	g, l := a.gang, &a.listing
	l.told, l.toldAt = l.told[:0], a.now
	tell := func(among roster, columnBits int) {
		for i := range told {
			if m, ok := among.draw(a.rand, a.self.Position, columnBits, a.elapsed()); ok {
				l.told = append(l.told, m.position)
				a.ask(g.cfg.Contact(m.peer), wire.ForTable, &wire.Announce{Announcement: forms[i%len(forms)]})
			}
		}
	}
	// Each peer chooses its own shape. One more bit keeps to those who list the attacker whichever they chose.
	tell(g.honest.in(a.self.Position.Subtree(g.shape.ZoneBits+1)), 0)
	if g.shape.ZoneBits > 0 {
		tell(g.honest, g.shape.ColumnBits+1)
	}
}
