package replication

import (
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// refetch asks one of a key's holders for a copy that the peer has and cannot read. No session would bring it, since
// its stub still counts in the fingerprints. The holder is drawn by lot, so that no liar is asked every time.
func (r *Repairer) refetch(place wire.Place) {
	var holders []wire.Contact
	for e := range r.members.Live(&r.members.Zone.Roster, place.Point) {
		if c, ok := r.members.Contact(e); ok && c.Key != r.env.Self.Key && !r.table.Silent(c.Position) {
			holders = append(holders, c)
		}
		if len(holders) == keyspace.K {
			break
		}
	}
	for _, c := range env.Draw(r.env.Rand, holders, 1) {
		r.pullOne(c, place, false)
	}
}

// pullOne asks for the copy at a place. A first reply may have no room for it, and bring the pass that makes room.
func (r *Repairer) pullOne(from wire.Contact, place wire.Place, isRepeat bool) {
	scope := wire.Scope{Radius: keyspace.Everywhere, Span: wire.Span{First: place, Last: place}}
	r.ep.Call(&r.job, from, &wire.Pull{Scope: scope}, r.wait(from), func(reply *wire.Packet) {
		switch pulled, ok := rpc.BodyOf[*wire.Pulled](reply); {
		case ok && len(pulled.Copies) > 0:
			r.server.Mend(place.Point, pulled.Copies)
		case ok && pulled.More && !isRepeat:
			r.pullOne(from, place, true)
		}
	})
}
