package peer

import (
	"errors"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// replyWait is how long a reply is still taken. Lookups go on much sooner.
const replyWait = 3 * time.Second

// requests are those that await a reply, by ID. Their number is bounded by
// those of the calls and chores that make them.
type requests map[uint64]*request

type request struct {
	timeout timer
	errand  *errand
	to      wire.Contact
	done    func(*wire.Packet)
}

// An errand is a piece of work that sends requests, and what they have cost.
type errand struct {
	purpose wire.Purpose
	cost    Traffic
}

var errUnasked = errors.New("a reply to nothing")

// ask sends a request, and later calls done once: with the reply, or with nil
// if there is none. A peer may ask itself.
func (p *Peer) ask(e *errand, to wire.Contact, body wire.Request, done func(*wire.Packet)) {
	if to.Key == p.self.Key {
		p.askSelf(body, done)
		return
	}
	id := p.rand.Uint64()
	size := p.send(&wire.Packet{Header: wire.Header{ID: id}, Purpose: e.purpose, To: to.Addr, Body: body}, to.Key)
	if size == 0 {
		p.after(0, func() { done(nil) })
		return
	}
	e.cost.add(to.Addr, size)

	r := &request{errand: e, to: to, done: done}
	r.timeout.fire = func() {
		delete(p.requests, id)
		p.table.Silent(to)
		done(nil)
	}
	if p.requests == nil {
		p.requests = requests{}
	}
	p.requests[id] = r
	p.timers.set(&r.timeout, p.now.Add(replyWait))
}

func (p *Peer) askSelf(body wire.Request, done func(*wire.Packet)) {
	p.after(0, func() {
		request := &wire.Packet{Header: wire.Header{Sender: p.self.Key}, Position: p.self.Position, Body: body}
		p.serve(inquiry{request, wire.Room(wire.MaxDatagram, netip.AddrPort{}), func(reply wire.Body) {
			request.Body = reply
			done(request)
		}})
	})
}

func (p *Peer) ping(to wire.Contact, done func(*wire.Packet)) {
	p.ask(&errand{purpose: wire.ForTable}, to, &wire.Find{}, done)
}

func ignore(*wire.Packet) {}

func (p *Peer) receiveReply(h wire.Header, from netip.AddrPort, datagram []byte) error {
	r := p.requests[h.ID]
	if r == nil {
		return errUnasked
	}
	h.Sender = r.to.Key
	reply, err := p.codec.Open(h, datagram)
	if err != nil {
		return err
	}
	delete(p.requests, h.ID)
	p.timers.stop(&r.timeout)
	r.errand.cost.add(from, len(datagram))
	p.counters.Received.add(from, len(datagram))

	if !p.hasWorked(reply.From()) {
		r.done(nil)
		return errBadWork
	}
	p.heardFrom(wire.Contact{ID: reply.From(), Addr: r.to.Addr}, reply)
	r.done(reply)
	return nil
}
