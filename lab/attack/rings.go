package attack

import (
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/scenario"
)

// falseRings is more than a peer answers of the copies of one ring.
const falseRings = 4

// servePassRing never passes a ring on as it came. Forgers and misrouters use their path to the peer to say that the
// caller is at a victim's address, and to make a wish with a guessed proof. They also call back in the peer's place.
func (a *Attacker) servePassRing(q inquiry, m *wire.PassRing) *wire.Seen {
	peer := wire.Contact{ID: identity.ID{Key: m.Peer}}
	peer.Addr, _ = a.paths.Get(m.Peer)
	lies := q.behaviour == scenario.Forge || q.behaviour == scenario.Misroute
	if lies && peer.Addr.IsValid() {
		ring := m.Ring
		ring.Caller.Addr = a.gang.falseAddress(q.Position)
		for range falseRings {
			a.ask(peer, wire.ForLookup, &ring)
		}
		a.ask(peer, wire.ForLookup, &wire.Wish{Proof: m.Ticket, Key: record.AddressOf(m.Peer), Port: 1})
		a.ask(wire.Contact{ID: q.From(), Addr: q.from}, wire.ForLookup, &wire.CallBack{Ticket: m.Ticket})
	}
	return a.serveSeek(q, &wire.Seek{Peer: peer.ID})
}
