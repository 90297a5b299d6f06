package intro

import (
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// doorman is the state of passing on rings.
type doorman struct {
	byCaller limit[pair]
	byPeer   limit[identity.Key]
}

type pair struct {
	caller rpc.Claimant
	peer   identity.Key
}

// ServePassRing sends a ring on to where a peer's heartbeats come from, and shows the caller the last of those.
func (in *Introducer) ServePassRing(q *rpc.Inquiry, m *wire.PassRing) {
	if m.Peer == in.Env.Self.Key {
		q.Reply(&wire.Seen{Heartbeat: in.Witness.Heartbeat()})
		return
	}
	heartbeat, path := in.Witness.PathTo(m.Peer)
	q.Reply(&wire.Seen{Heartbeat: heartbeat})
	if !path.IsValid() || !ringsForItself(q, m.Caller) {
		return
	}
	if in.doorman == nil {
		in.doorman = &doorman{newLimit[pair](callerBurst, callerGap), newLimit[identity.Key](crowdBurst, crowdGap)}
	}
	now := in.Env.Now()
	if in.doorman.byCaller.allows(now, pair{q.Claimant, m.Peer}) && in.doorman.byPeer.allows(now, m.Peer) {
		in.Endpoint.Tell(wire.ForLookup, wire.Contact{ID: identity.ID{Key: m.Peer}, Addr: path}, &m.Ring)
	}
}

// ringsForItself reports whether q's sender is the caller, as far as that shows. It may name its other IP version.
func ringsForItself(q *rpc.Inquiry, caller wire.Contact) bool {
	if caller.Key != q.Sender {
		return false
	}
	return wire.IPOf(caller.Addr) != wire.IPOf(q.Addr) || caller.Addr.Addr() == q.Addr.Addr()
}
