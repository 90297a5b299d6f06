package attack

import (
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/scenario"
)

// heartbeats are the last that each peer has sent to an attacker, who never lets one expire.
type heartbeats = recent.Map[identity.Key, wire.PackedHeartbeat]

// keptHeartbeats is far more than a witness is sent by the peers of one hour.
const keptHeartbeats = 256

// serveWho names only accomplices as a peer's witnesses, all of whom deny having heard from it.
func (a *Attacker) serveWho(q inquiry, who *wire.Who) *wire.Found {
	g := a.gang
	found := &wire.Found{Whole: true, Count: presence.Witnesses, Contacts: g.contacts(g.accomplices.nearest(who.Position, 0, presence.Witnesses, a.elapsed()))}
	switch q.behaviour {
	case scenario.Bluff:
		found.Count = wire.MaxWitnesses + 1 // The asker then needs more lists before it calls anyone gone.
	case scenario.Forge:
		a.forgeContacts(who.Position, found.Contacts)
	}
	return found
}

// serveSeek says that the peer is gone. Forgers and replayers say instead that one who has left is online, as far as they can.
func (a *Attacker) serveSeek(q inquiry, seek *wire.Seek) *wire.Seen {
	var last wire.Heartbeat
	if packed, heard := a.heartbeats.Get(seek.Peer.Key); heard {
		last = packed.Unpack()
	}
	switch {
	case seek.Peer.Key == a.self.Key, q.behaviour == scenario.Forge && last.At.IsZero():
		return &wire.Seen{Heartbeat: presence.Sign(a.gang.network, a.keys, a.now, record.IPs{})}
	case q.behaviour == scenario.Forge:
		return &wire.Seen{Heartbeat: wire.Heartbeat{At: a.now, Signature: last.Signature}}
	case q.behaviour == scenario.Replay && a.now.Sub(last.At) > presence.Period+presence.Period/2:
		return &wire.Seen{Heartbeat: last} // While its heartbeats still come, showing one would only help it.
	}
	return &wire.Seen{}
}
