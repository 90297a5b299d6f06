package intro

import (
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// witness is the state of passing on rings.
type witness struct {
	byCaller limit[pair]
	byPeer   limit[crowd]
}

// A crowd is all who ring one peer, with a pass or without. A caller has one from its second ring on, so forged
// addresses cannot keep it out.
type crowd struct {
	proven bool
	peer   identity.Key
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
	if in.witness == nil {
		in.witness = &witness{newLimit[pair](callerBurst, callerGap), newLimit[crowd](crowdBurst, crowdGap)}
	}
	w, now := in.witness, in.Env.Now()
	if w.byCaller.allows(now, pair{q.Claimant, m.Peer}) && w.byPeer.allows(now, crowd{q.Claimant.Proven(), m.Peer}) {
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
