package routing

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Relay has at most MaxRelayed requests out for others, and RelayedEach for one source.
const MaxRelayed, RelayedEach = 64, 16

// A Relay puts other peers' requests to members that they cannot reach. It goes one hop, and
// only to a member at its own announced address. Any further, and this would be a relay mesh.
type Relay struct {
	Endpoint *rpc.Endpoint
	Members  *membership.Members
	// MayAsk reports whether a member is worth a reader's request.
	MayAsk func(wire.Contact) bool

	// claimants has an entry for each request that is out.
	claimants []rpc.Claimant
}

// Serve answers a Fetch.
func (r *Relay) Serve(q *rpc.Inquiry, fetch *wire.Fetch) {
	from := fetch.From
	if member, listed := r.Members.ContactAt(from); listed && !r.MayAsk(member) {
		return // The reader hears what it would if the member had been asked.
	}
	fetch.Get.Watch = 0 // The member would take us for the watcher.
	asked := r.fetch(q, from, fetch.Get)
	if !asked {
		q.Refuse(wire.Busy)
	}
}

// fetch puts get to a member, and passes its records on. It reports whether it could ask.
func (r *Relay) fetch(q *rpc.Inquiry, from keyspace.Point, get wire.Get) bool {
	return r.ask(q, wire.ForLookup, from, &get, func(reply *wire.Packet) {
		answer, ok := rpc.BodyOf[*wire.Answer](reply)
		if !ok {
			return
		}
		// The reader would never hear of a record that was too long for the reply. Its Fetch has paid for any.
		if get.NeedsPadding(answer) {
			padded := get
			padded.Padded = true
			if r.fetch(q, from, padded) {
				return
			}
		}
		passed := &wire.Answer{Filling: answer.Filling}
		passed.Show(answer.Records, q.Room)
		q.Reply(passed)
	})
}

// Forward passes a record on, if there is room to.
func (r *Relay) Forward(q *rpc.Inquiry, m *wire.Forward) {
	r.ask(q, wire.ForPublish, m.To, &wire.Store{Record: m.Record}, func(*wire.Packet) {})
}

// ask sends a request to a member for the sender of q, and reports whether it could.
func (r *Relay) ask(q *rpc.Inquiry, purpose wire.Purpose, to keyspace.Point, request wire.Request, done func(*wire.Packet)) bool {
	member, listed := r.Members.ContactAt(to)
	// None of our own calls begins while a request waits to be sent, so once they are being held up the queue must get to empty.
	holdsUp := r.Endpoint.Delay(wire.ForPublish) > r.Endpoint.Gauge.Patience()
	hasRoom := !holdsUp && !r.Endpoint.Strained() && q.Claimant.Fits(r.claimants, RelayedEach, MaxRelayed)
	if !listed || !hasRoom {
		return false
	}
	r.claimants = append(r.claimants, q.Claimant)
	r.Endpoint.Call(&rpc.Job{Purpose: purpose}, member, request, rpc.ReplyWait, func(reply *wire.Packet) {
		i := slices.Index(r.claimants, q.Claimant)
		r.claimants = slices.Delete(r.claimants, i, i+1)
		done(reply)
	})
	return true
}
