package routing

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Warner tells a member's neighbours when it is overloaded, and takes their word when they are.
// Those who still sign pass that on to publishers, who then do not take the silent for dead.
type Warner struct {
	Env      *env.Env
	Endpoint *rpc.Endpoint
	Members  *membership.Members
	// View tells when the peer is deaf. A flood may then be filling its link, and it can still send.
	View view.Source

	// woke is when the peer was last back from a pause. It warns nobody until quiet.
	warned, woke, quiet time.Time
	// clients are the nearby peers that last asked us something and are no members, the latest last.
	clients []wire.Contact
}

// maxClients is how many clients a member warns. That is all of its neighbours if two peers in three are clients.
const maxClients = 2 * rpc.Neighbours

// The backlog that a pause has left passes for an overload during recovery. A pause is a single one if there has been
// no other for singleAfter.
const recovery, singleAfter = 15 * time.Second, 45 * time.Second

// Woke takes the end of a pause. A single one is over by the time that the peer could warn of it.
func (w *Warner) Woke() {
	w.quiet = w.Env.Now()
	if w.Env.Since(w.woke) > singleAfter {
		w.quiet = w.quiet.Add(recovery)
	}
	w.woke = w.Env.Now()
}

// Visited takes the sender of a request. A client that has shown its pass is warned like a member if the peer goes
// deaf. It would otherwise take the honest members under a flood for dead, and believe whoever is left.
func (w *Warner) Visited(q *rpc.Inquiry) {
	if !q.Claimant.Proven() || !w.isNeighbour(q.Position) {
		return
	}
	if _, listed := w.Members.Get(q.Position); listed {
		return
	}
	// A host has one place, so it cannot push the others out.
	host := w.Endpoint.Source(q.Addr)
	others := slices.DeleteFunc(w.clients, func(c wire.Contact) bool { return w.Endpoint.Source(c.Addr) == host })
	w.clients = append(slices.Delete(others, 0, max(len(others)-maxClients+1, 0)), q.Asker())
}

func (w *Warner) isNeighbour(position keyspace.Point) bool {
	return w.Env.Self.Position.To(position) <= w.Members.Radius(rpc.Neighbours*5/4)
}

// Review warns the closest members, if the peer is behind with its reading or deaf, and has not said so lately.
func (w *Warner) Review() {
	resting := w.Env.Since(w.warned) < rpc.WarningGap || w.Env.Now().Before(w.quiet)
	deaf := w.View().Link == view.Deaf
	if (w.Endpoint.Overload() != rpc.Processor && !deaf) || resting {
		return
	}
	if _, listed := w.Members.Get(w.Env.Self.Position); !listed {
		return
	}
	w.warned = w.Env.Now()
	if deaf {
		for _, c := range w.clients {
			w.Endpoint.Tell(wire.ForTable, c, &wire.Overloaded{})
		}
	}
	told := 0
	for e := range w.Members.Live(&w.Members.Zone.Roster, w.Env.Self.Position) {
		if c, ok := w.Members.Contact(e); ok && c.Key != w.Env.Self.Key {
			w.Endpoint.Tell(wire.ForTable, c, &wire.Overloaded{})
			if told++; told == rpc.Neighbours {
				return
			}
		}
	}
}

// ServeOverloaded takes a warning. Only a listed member nearby can give one, so an attacker has only its share of them.
func (w *Warner) ServeOverloaded(q *rpc.Inquiry) {
	e, listed := w.Members.Get(q.Position)
	if listed && e.ID() == q.From() && w.isNeighbour(q.Position) {
		w.Endpoint.Warnings.Add(w.Env.Now(), q.Position, w.Members.Size())
	}
}
