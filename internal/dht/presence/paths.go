package presence

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// Heartbeats hold a path open through the sender's router, from each member that they go to.
// This file lends those paths to package intro.

// Doormen returns the members through whom the peer at position takes introductions: the wire.MaxWitnesses closest.
// Its witnesses alone would leave one peer in a hundred without an honest path, where half of the members lie.
func Doormen(m *membership.Members, position keyspace.Point, families rpc.Families) *wire.Found {
	found := &wire.Found{Whole: m.Knows(position)}
	for e := range m.Live(&m.Zone.Roster, position) {
		if addr := families.Pick(m.Addrs(e)); addr.IsValid() {
			found.Contacts = append(found.Contacts, wire.Contact{ID: e.ID(), Addr: addr})
		}
		found.Count++
		if found.Count == wire.MaxWitnesses {
			break
		}
	}
	return found
}

// SetWays takes what the heartbeats are to say of the peer's router. With awaits they also go to the peer's Doormen,
// if it needs them.
func (b *Beacon) SetWays(ways wire.Ways, awaits bool) {
	if ways != b.ways {
		b.ways, b.told = ways, nil
	}
	b.needsDoormen = awaits && max(ways[wire.IPv4], ways[wire.IPv6]) > wire.OpenWay
}

func (b *Beacon) doormen() []wire.Contact {
	if !b.needsDoormen {
		return nil
	}
	return Doormen(b.members, b.env.Self.Position, b.ep.Families).Contacts
}

// Whereabouts returns what the peer's heartbeat says, without a time or a signature.
func (b *Beacon) Whereabouts() wire.Heartbeat { return wire.Heartbeat{IPs: b.ips, Ways: b.ways} }

// Tells reports whether the peer sends its heartbeats to a member.
func (b *Beacon) Tells(member wire.Contact) bool {
	_, told := b.told[member]
	return told
}

// PathTo returns a peer's last heartbeat and the address that it came from, or zeros if none has come lately.
func (w *Witness) PathTo(key identity.Key) (wire.Heartbeat, netip.AddrPort) {
	if peer := w.watched[key]; peer != nil && w.env.Since(peer.heard) < Lifetime {
		return peer.heartbeat, peer.from
	}
	return wire.Heartbeat{}, netip.AddrPort{}
}

// LastHeartbeat returns the newest heartbeat of a peer's that a check has verified, if one is remembered.
func (c *Checker) LastHeartbeat(key identity.Key) wire.Heartbeat { return c.lastHeartbeat(key) }
