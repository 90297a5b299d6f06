package peer

import (
	"errors"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// replyWait is how long a reply is still of use. Lookups go on much sooner.
const replyWait = 3 * time.Second

// Where many packets are lost, a request is repeated. The last bits of its ID
// then say which of the copies a reply is to.
const repeats, copies = 2, 3

// requests are those that await a reply, by ID. Their number is bounded by
// those of the calls and chores that make them.
type requests map[uint64]*request

type request struct {
	timeout timer.Timer
	errand  *errand
	id      uint64
	to      wire.Contact
	body    wire.Request
	asked   time.Time
	done    func(*wire.Packet)
}

// An errand is a piece of work that sends requests, and what they have cost.
type errand struct {
	purpose wire.Purpose
	cost    Traffic
	// once keeps requests from being repeated, where a stranger has paid for only one.
	once bool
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
	// The wait for the upload cap counts as part of the round trip, as that for a
	// slow line would. Otherwise walks would hedge, and lengthen the queue.
	r := &request{errand: e, id: p.rand.Uint64() &^ copies, to: to, body: body, asked: p.now, done: done}
	switch {
	case len(p.pacing.requests) == maxHeldBack || e.purpose == wire.ForTable && !p.pacing.mayAsk(p.now, maxUnanswered):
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
		delete(p.requests, r.id)
		// The reply to a Fetch is late whenever the third peer is silent.
		_, relayed := r.body.(*wire.Fetch)
		if c, known := p.table.Has(r.to.ID); known && c == r.to && !relayed {
			p.lateness.await(r)
		}
		p.missed(r.to)
		r.done(nil)
	}
	if p.requests == nil {
		p.requests = requests{}
	}
	p.requests[r.id] = r
	p.timers.Set(&r.timeout, p.now.Add(replyWait))
	if p.now.Before(p.link.repeatUntil) && !r.errand.once {
		p.repeat(r, 1)
	}
}

// repeat sends the nth copy of r and those after it, for as long as it is unanswered.
func (p *Peer) repeat(r *request, n uint64) {
	p.after(p.link.patience()*2/3, func() {
		if p.requests[r.id] == r && p.mayRepeat(r) && p.transmit(r, n) && n < repeats {
			p.repeat(r, n+1)
		}
	})
}

func (p *Peer) mayRepeat(r *request) bool {
	return !p.mustWait(limit.Requests) && !p.lateness.isSlow() && (r.errand.purpose != wire.ForTable || p.pacing.mayAsk(p.now, exploreUntil/2))
}

// transmit sends the nth copy of r, and reports whether it could be sealed.
func (p *Peer) transmit(r *request, n uint64) bool {
	size := p.request(r.id|n, r.errand.purpose, r.to, r.body)
	if size == 0 {
		return false
	}
	if r.errand.cost.add(r.to.Addr, size); r.errand.purpose == wire.ForRenewal {
		p.backlog.unpaid.add(r.to.Addr, size)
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
		if r = p.lateness.find(h.ID &^ copies); r == nil {
			return errUnasked
		}
	}
	h.Sender = r.to.Key
	reply := busy(h, r.to)
	if !h.Busy {
		var err error
		if reply, err = p.codec.Open(h, datagram); err != nil {
			return err
		}
	}
	delete(p.requests, r.id)
	p.timers.Stop(&r.timeout)
	if _, known := p.table.Has(r.to.ID); known || !timely {
		p.lateness.count(!timely)
		p.lateness.forget(p.now, r)
	}
	if timely && r.errand.purpose == wire.ForTable {
		p.pacing.answered(p.now)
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
	p.link.answered(p.now, p.now.Sub(r.asked), h.ID != r.id)
	p.introduction.heard(p.now, r.to.Key)
	p.heardFrom(wire.Contact{ID: reply.From(), Addr: r.to.Addr}, reply)
	if answer, ok := reply.Body.(*wire.Answer); ok {
		if get, ok := r.body.(*wire.Get); ok {
			answer.Restore(get)
		}
	}
	r.done(reply)
	return nil
}
