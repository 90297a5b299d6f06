package dht

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/intro"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// Introduce starts to tell another peer that a program here wants one of its keys.
func (p *Peer) Introduce(now time.Time, r intro.Request) Call {
	c := p.open(now, wire.ForLookup)
	if p.busy(wire.ForLookup) {
		p.calls.tell(c, Result{Err: ErrBusy})
	} else {
		c.stop = p.introducer.Introduce(&c.job, r, func(err error) { p.calls.tell(c, Result{Err: err}) })
	}
	p.env.RunDue()
	return c.id
}

// Whereabouts returns what the peer's heartbeats say of its addresses and its router.
func (p *Peer) Whereabouts() wire.Heartbeat { return p.witness.Whereabouts() }

// newIntroducer passes on only the introductions for keys under which anyone can find the peer. So nothing that a
// caller asks for makes the peer or its programs show more than its records do.
func (p *Peer) newIntroducer(finder lookup.Finder, out *Output) *intro.Introducer {
	return intro.New(intro.Needs{
		Env: p.env, Endpoint: p.ep, Members: p.roll.Members, Table: p.table, Witness: p.witness,
		Finder: finder, LastHeartbeat: p.checker.LastHeartbeat,
		Arrived: func(a intro.Arrival) {
			if own := p.publisher.Latest(a.Key); !own.IsZero() && own.Live(p.env.Now()) {
				out.Arrivals = append(out.Arrivals, a)
			}
		},
	})
}

// serveIntroduction answers q and reports true if it comes by a path that an introduction has opened. Such a sender is
// no ordinary visitor: it does not show that strangers get through, and is no member to compare lists with.
func (p *Peer) serveIntroduction(q *rpc.Inquiry) bool {
	switch m := q.Body.(type) {
	case *wire.Ring:
		p.introducer.ServeRing(q, m)
	case *wire.CallBack:
		p.introducer.ServeCallBack(q, m)
	case *wire.Wish:
		p.introducer.ServeWish(q, m)
	default:
		return false
	}
	return true
}
