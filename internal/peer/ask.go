package peer

import (
	"errors"
	"net/netip"

	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/link"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// Where many packets are lost, a request is repeated. The last bits of its ID
// then say which of the copies a reply is to.
const repeats, copies = 2, 3

// requests are those that await a reply, by ID. Their number is bounded by
// those of the calls and chores that make them.
type requests map[uint64]*request

type request struct {
	ID      uint64
	To      wire.Contact
	timeout timer.Timer
	errand  *errand
	body    wire.Request
	done    func(*wire.Packet)
}

// An errand is a piece of work that sends requests, and what they have cost.
type errand struct {
	purpose wire.Purpose
	cost    Traffic
	// once keeps requests from being repeated, where a stranger has paid for only one.
	once bool
	// insistent has them repeated even where few packets are lost.
	insistent bool
}

var errUnasked = errors.New("a reply to nothing")

// ask sends a request, and later calls done once: with the reply, or with nil
// if there is none. A peer may ask itself.
func (p *Peer) ask(e *errand, to wire.Contact, body wire.Request, done func(*wire.Packet)) {
	if to.Key == p.self.Key {
		p.askSelf(body, done)
		return
	}
	if !p.canSend(to.Addr) {
		p.after(0, func() {
			p.missed(to)
			done(nil)
		})
		return
	}
	r := &request{ID: p.rand.Uint64() &^ copies, To: to, errand: e, body: body, done: done}
	switch {
	case len(p.pacing.requests) == maxHeldBack || e.purpose == wire.ForTable && !p.pacing.ration.Ask(p.now):
		// Silence would pass for evidence that the peer cannot be reached.
		p.after(0, func() { done(busy(wire.Header{Sender: to.Key}, to)) })
	case p.mustWait(limit.Requests):
		p.holdBack(func() { p.post(r) })
	default:
		p.post(r)
	}
}

func busy(h wire.Header, from wire.Contact) *wire.Packet {
	return &wire.Packet{Header: h, Position: from.Position, Body: &wire.Refusal{Reason: wire.Busy}}
}

func (p *Peer) post(r *request) {
	if !p.transmit(r, 0) {
		p.after(0, func() { r.done(nil) })
		return
	}
	r.timeout.Fire = func() {
		delete(p.requests, r.ID)
		p.missed(r.To)
		r.done(nil)
	}
	if p.requests == nil {
		p.requests = requests{}
	}
	p.requests[r.ID] = r
	p.timers.Set(&r.timeout, p.now.Add(link.ReplyWait))
	if r.errand.insistent || p.link.Lossy(p.now) && !r.errand.once {
		p.repeat(r, 1)
	}
}

// repeat sends the nth copy of r and those after it, for as long as it is unanswered.
func (p *Peer) repeat(r *request, n uint64) {
	p.after(link.Patience*2/3, func() {
		if p.requests[r.ID] == r && p.mayRepeat(r) && p.transmit(r, n) && n < repeats {
			p.repeat(r, n+1)
		}
	})
}

func (p *Peer) mayRepeat(r *request) bool {
	if p.mustWait(limit.Requests) {
		return false
	}
	return r.errand.purpose != wire.ForTable || p.pacing.ration.Repeat(p.now)
}

// transmit sends the nth copy of r, and reports whether it could be sealed.
func (p *Peer) transmit(r *request, n uint64) bool {
	size := p.request(r.ID|n, r.errand.purpose, r.To, r.body)
	if size == 0 {
		return false
	}
	r.errand.cost.add(r.To.Addr, size)
	if r.errand.purpose == wire.ForRenewal {
		// The peer's counters will not do, since they take a stranger's word for the purpose of a reply.
		p.backlog.queue.Sent(onWire(r.To.Addr, size))
	}
	return true
}

func (p *Peer) askSelf(body wire.Request, done func(*wire.Packet)) {
	p.after(0, func() {
		request := &wire.Packet{Header: wire.Header{Sender: p.self.Key}, Position: p.self.Position, BothIPs: true, Body: body}
		p.serve(inquiry{Packet: request, room: wire.Room(wire.MaxDatagram, netip.AddrPort{}), reply: func(reply wire.Body) {
			request.Body = reply
			done(request)
		}})
	})
}

// upkeep is ask for the routing table's sake.
func (p *Peer) upkeep(to wire.Contact, body wire.Request, done func(*wire.Packet)) {
	p.ask(&errand{purpose: wire.ForTable}, to, body, done)
}

func (p *Peer) ping(to wire.Contact, done func(*wire.Packet)) { p.upkeep(to, &wire.Find{}, done) }

// bodyOf returns the body of reply if there is one, and it is a T.
func bodyOf[T wire.Body](reply *wire.Packet) (body T, ok bool) {
	if reply != nil {
		body, ok = reply.Body.(T)
	}
	return body, ok
}

func ignore(*wire.Packet) {}

func (p *Peer) receiveReply(h wire.Header, from netip.AddrPort, datagram []byte) error {
	r, timely := p.requests[h.ID&^copies]
	if !timely {
		return errUnasked
	}
	h.Sender = r.To.Key
	reply, err := p.openReply(h, r.To, datagram)
	if err != nil {
		return err
	}
	delete(p.requests, r.ID)
	p.timers.Stop(&r.timeout)
	if r.errand.purpose == wire.ForTable {
		p.pacing.ration.Answered(p.now)
	}
	r.errand.cost.add(from, len(datagram))
	p.counters.Received.add(from, len(datagram))

	if h.Busy {
		r.done(reply)
		return nil
	}
	if !p.hasWorked(reply.From()) {
		r.done(nil)
		return errBadWork
	}
	p.link.Answered(p.now, h.ID != r.ID)
	p.introduction.Heard(p.now, r.To.Key)
	p.heardFrom(wire.Contact{ID: reply.From(), Addr: r.To.Addr}, reply)
	if answer, ok := reply.Body.(*wire.Answer); ok {
		if get, ok := r.body.(*wire.Get); ok {
			answer.Restore(get)
		}
	}
	r.done(reply)
	return nil
}

func (p *Peer) openReply(h wire.Header, from wire.Contact, datagram []byte) (*wire.Packet, error) {
	if h.Busy {
		return busy(h, from), nil
	}
	return p.codec.Open(h, datagram)
}
