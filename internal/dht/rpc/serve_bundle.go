package rpc

import (
	"time"

	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// partTime is what a request of a Bundle costs, beside what is spent on serving it.
	partTime = 2 * time.Microsecond
	// A Bundle is charged for, and its source's shares are looked at again, whenever it has cost instalment.
	instalment = 200 * time.Microsecond
)

// A packer gathers the replies to one Bundle, and sends them in as few datagrams as it can.
type packer struct {
	*visit
	ticket  wire.Ticket
	replies []wire.NthReply
	// size is the bytes of those. sent says that a datagram has left since it was last cleared.
	size  int
	sent  bool
	timer timer.Timer
}

// serveBundle serves each request of a Bundle whose datagram had the given length, or has a reason to refuse them
// all. It returns the processor time that is still to be charged for.
func (v *visit) serveBundle(bundle *wire.Bundle, length int, refusal *wire.Refusal) (unpaid time.Duration) {
	ep := v.ep
	p := &packer{visit: v, ticket: ep.ticketFor(v.from, 0)}
	p.timer.Fire = p.flush
	// Refusals are shorter than requests, and bring an asker whose address has changed a new ticket.
	if refusal == nil && !ep.honours(bundle.Ticket, v.from) && !bundle.PaidBy(length) {
		refusal = &wire.Refusal{Reason: wire.Busy}
	}
	for n, question := range bundle.Requests {
		if refusal != nil {
			p.add(n, refusal)
			continue
		}
		before := ep.env.Spent()
		ep.Serve(&Inquiry{
			Packet: v.request.Part(v.request.ID+uint64(n), question.Body), Addr: v.from, Claimant: v.Claimant,
			Room: question.Room(v.from) - ep.raise().Size(), Reply: func(body wire.Body) { p.add(n, body) },
		})
		unpaid += partTime + ep.env.Spent() - before
		review := p.sent || unpaid >= instalment
		if unpaid >= instalment {
			v.charge(unpaid)
			unpaid = 0
		}
		if review && ep.admit(v.from, v.proven) != nil {
			refusal = &wire.Refusal{Reason: wire.Busy}
		}
		p.sent = false
	}
	return unpaid
}

// add takes the reply to the nth request. It leaves when its datagram is full, or when this step of the peer's ends.
func (p *packer) add(n int, body wire.Body) {
	size := wire.SizeAsPart(body)
	room := wire.Room(wire.MaxDatagram, p.from) - p.ep.raise().Size() - wire.EmptyBundleSize
	if size > room {
		p.reply(p.request.ID+uint64(n), body)
		p.sent = true
		return
	}
	if p.size+size > room {
		p.flush()
	}
	p.replies, p.size = append(p.replies, wire.NthReply{N: n, Body: body}), p.size+size
	if !p.timer.Running() {
		p.ep.env.Reset(&p.timer, 0)
	}
}

func (p *packer) flush() {
	p.reply(p.request.ID+uint64(p.replies[0].N), &wire.Bundled{Ticket: p.ticket, Replies: p.replies})
	p.replies, p.size, p.sent = p.replies[:0], 0, true
}
