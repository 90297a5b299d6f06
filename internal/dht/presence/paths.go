package presence

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// Heartbeats hold a path open through the sender's router, from each member that they go to.
// This file lends those paths to packages intro and watching.

// SetWays takes what the heartbeats are to say of the peer's router.
func (b *Beacon) SetWays(ways wire.Ways) {
	if ways != b.ways {
		b.ways, b.told = ways, nil
	}
}

// Whereabouts returns what the peer's heartbeat says, without a time or a signature.
func (b *Beacon) Whereabouts() wire.Heartbeat { return wire.Heartbeat{IPs: b.ips, Ways: b.ways} }

// Tells reports whether the peer sends its heartbeats to a member.
func (b *Beacon) Tells(member wire.Contact) bool {
	return b.told.has(member)
}

// PathTo returns a peer's last heartbeat and the address that it came from, or zeros if none has come lately.
func (w *Witness) PathTo(key identity.Key) (wire.Heartbeat, netip.AddrPort) {
	if peer := w.watched[key]; peer != nil && w.env.Since(peer.heard) < Lifetime {
		return peer.heartbeat.Unpack(), peer.from
	}
	return wire.Heartbeat{}, netip.AddrPort{}
}

// LastHeartbeat returns the newest heartbeat of a peer's that a check has verified, if one is remembered.
func (c *Checker) LastHeartbeat(key identity.Key) wire.Heartbeat { return c.lastHeartbeat(key) }
