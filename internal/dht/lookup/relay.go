package lookup

import (
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Relay has at most maxRelayed fetches out for others, and relayedEach for one source.
const maxRelayed, relayedEach = 64, 16

// A Relay puts other peers' questions to members that they cannot reach. It goes one hop, and
// only to a member at its own announced address. Any further, and this would be a relay mesh.
type Relay struct {
	Endpoint *rpc.Endpoint
	Members  *membership.Members

	// sources has an entry for each fetch that is out.
	sources []netip.AddrPort
}

// Serve answers a Fetch.
func (r *Relay) Serve(q *rpc.Inquiry, fetch *wire.Fetch) {
	source, out := r.Endpoint.Source(q.Addr), 0
	for _, s := range r.sources {
		if s == source {
			out++
		}
	}
	e, listed := r.Members.Get(fetch.From)
	// None of our own calls begins while a fetch waits to be sent, so once they are being held up the queue must get to empty.
	holdsUp := r.Endpoint.Delay(wire.ForPublish) > r.Endpoint.Gauge.Patience()
	if !listed || len(r.sources) == maxRelayed || out == relayedEach || holdsUp || r.Endpoint.Strained() {
		q.Refuse(wire.Busy)
		return
	}
	member, ok := r.Members.Contact(e)
	if !ok {
		q.Refuse(wire.Busy)
		return
	}
	r.sources = append(r.sources, source)
	r.Endpoint.Call(&rpc.Job{Purpose: wire.ForLookup}, member, &fetch.Get, rpc.ReplyWait, func(reply *wire.Packet) {
		i := slices.Index(r.sources, source)
		r.sources = slices.Delete(r.sources, i, i+1)
		if answer, ok := rpc.BodyOf[*wire.Answer](reply); ok {
			room := q.Room - wire.EmptyAnswerSize
			q.Reply(&wire.Answer{Records: wire.Fit(answer.Records, &room, wire.RecordSize)})
		}
	})
}
