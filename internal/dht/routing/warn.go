package routing

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Warner tells a member's neighbours when it is overloaded, and takes their word when they are.
// Those who still sign pass that on to publishers, who then do not take the silent for dead.
type Warner struct {
	Env      *env.Env
	Endpoint *rpc.Endpoint
	Members  *membership.Members
	// Deaf reports whether nothing has reached the peer for a while. A flood may be filling its link, and it can still send.
	Deaf func() bool

	// woke is when the peer was last back from a pause. It warns nobody until quiet.
	warned, woke, quiet time.Time
}

// recovery is how long the backlog that a pause has left passes for an overload.
const recovery = 15 * time.Second

// Woke takes the end of a pause. A single one is over by the time that the peer could warn of it, and neighbours believe a warning for a minute.
func (w *Warner) Woke() {
	if w.quiet = w.Env.Now(); w.Env.Since(w.woke) > rpc.WarningGap {
		w.quiet = w.quiet.Add(recovery)
	}
	w.woke = w.Env.Now()
}

// Review warns the closest members, if the peer is behind with its reading or deaf, and has not said so lately.
func (w *Warner) Review() {
	if w.Endpoint.Overload() != rpc.Processor && !w.Deaf() || w.Env.Since(w.warned) < rpc.WarningGap || w.Env.Now().Before(w.quiet) {
		return
	}
	if _, listed := w.Members.Get(w.Env.Self.Position); !listed {
		return
	}
	w.warned = w.Env.Now()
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
	if listed && e.ID() == q.From() && w.Env.Self.Position.To(q.Position) <= w.Members.Radius(rpc.Neighbours*5/4) {
		w.Endpoint.Warnings.Add(w.Env.Now(), q.Position, w.Members.Size())
	}
}
