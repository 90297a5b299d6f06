package lookup

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// Survey pings the home of a point, and returns the address at which each member sees us, or an invalid one if it was silent.
// Honest lists have the whole home, so liars have only their share of it, whatever their share of our own lists.
func (f Finder) Survey(point keyspace.Point, done func(seenAt []netip.AddrPort)) {
	var l *Lookup
	l = f.Start(&rpc.Job{Purpose: wire.ForTable}, Plan{
		Point: point, Quorum: 1,
		Question: func(*Peer, bool) wire.Request { return &wire.Ping{} },
		Heard:    func(p *Peer, _ wire.Request, _ wire.Body) { p.Outcome, p.Replica = Routed, true },
		Done: func(bool) {
			var seenAt []netip.AddrPort
			for _, p := range l.inHome(func(p *Peer) bool { return !l.members.answeredElsewhere(p) }) {
				seenAt = append(seenAt, p.seesUs)
			}
			done(seenAt)
		},
	})
}
