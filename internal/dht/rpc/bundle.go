package rpc

import (
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A lookup's question takes 23 bytes, and ten times as many with its headers and padding. So the requests
// of lookups that wait for the same peer leave in one datagram. No lookup can tell whether its own did.

// mayShare reports whether r may leave in a Bundle.
func (r *request) mayShare() bool {
	return r.job.Purpose == wire.ForLookup && r.wanted() && wire.MayBundle(r.body)
}

// wanted reports whether anyone still waits for r.
func (r *request) wanted() bool { return r.heard != nil && !r.job.Over }

// queue has r ride with a queued request for its peer that is as urgent, or else gives it a place of its own.
func (s *scheduler) queue(r *request) {
	if r.mayShare() {
		if c := s.carriers[r.to.Position]; c != nil && c.to == r.to && c.priority() <= r.priority() {
			c.riders = append(c.riders, r)
			return
		}
		if s.carriers == nil {
			s.carriers = map[keyspace.Point]*request{}
		}
		s.carriers[r.to.Position] = r
	}
	s.requests = insert(s.requests, r)
}

// transmitWithRiders sends a request that has left the queue, and as many of its riders as fit. The rest queue again.
func (ep *Endpoint) transmitWithRiders(carrier *request) {
	s, to := &ep.scheduler, carrier.to
	if s.carriers[to.Position] == carrier {
		delete(s.carriers, to.Position)
	}
	if len(s.carriers) == 0 {
		s.carriers = nil // A map never shrinks.
	}
	all := slices.DeleteFunc(slices.Insert(carrier.riders, 0, carrier), func(r *request) bool { return !r.wanted() })
	carrier.riders = nil
	if len(all) == 0 {
		return
	}
	bundle := &wire.Bundle{Ticket: ep.ticketFrom(to)}
	if len(all) > 1 {
		bundle.Requests = questionsThatFit(all, bundle.Ticket)
	}
	n := max(len(bundle.Requests), 1)
	for _, r := range all[n:] {
		s.queue(r)
	}
	if n == 1 {
		ep.transmit(all[0])
	} else {
		ep.transmitBundle(all[:n], bundle)
	}
}

// questionsThatFit returns the first of some requests for one peer, as many as one Bundle has room for.
func questionsThatFit(requests []*request, ticket wire.Ticket) []wire.Question {
	to := requests[0].to.Addr
	room, padding := wire.BundleRoom(to), wire.Amplification*wire.MaxDatagram
	questions := make([]wire.Question, 0, min(len(requests), wire.MaxBundle))
	for _, r := range requests[:cap(questions)] {
		size := wire.SizeAsPart(r.body)
		question := wire.SizedQuestion(r.body, size, to)
		room -= size
		if ticket == 0 {
			padding -= question.Price()
		}
		if room < 0 || padding < 0 {
			break
		}
		questions = append(questions, question)
	}
	return questions
}

func (ep *Endpoint) transmitBundle(requests []*request, bundle *wire.Bundle) {
	id := ep.env.Rand.Uint64()
	size := ep.request(id, wire.ForLookup, requests[0].to, bundle)
	requests[0].followers = uint8(len(requests) - 1)
	for n, r := range requests {
		r.sent, r.id, r.shared = ep.env.Now(), id+uint64(n), true
		ep.depart(r, share{size, n, len(requests)})
	}
}

// A share is the nth of the equal parts of a datagram of the given size.
type share struct{ size, n, of int }

func whole(size int) share { return share{size: size, of: 1} }

// part divides bytes so that all shares add up to it.
func (s share) part(bytes int) int { return (bytes + s.n) / s.of }

// traffic counts the datagram itself with its last share.
func (s share) traffic(addr netip.AddrPort) Traffic {
	return Traffic{Packets: uint64(s.part(1)), Bytes: uint64(s.part(OnWire(addr, s.size)))}
}

// unbundle returns the replies in a datagram that answers r, or nil if it answers nothing else.
func (ep *Endpoint) unbundle(r *request, reply *wire.Packet) (replies []wire.NthReply) {
	if bundled, ok := reply.Body.(*wire.Bundled); ok {
		ep.tickets.Put(r.to, heldTicket{bundled.Ticket, ep.env.Now()})
		return bundled.Replies
	}
	// A peer that has not opened a Bundle knows only its first ID.
	if reply.Busy && r.followers > 0 {
		for n := range 1 + int(r.followers) {
			replies = append(replies, wire.NthReply{N: n, Body: reply.Body})
		}
	}
	return replies
}

// deliverEach hands the replies of one datagram to those who have asked its sender.
func (ep *Endpoint) deliverEach(sender wire.Contact, reply *wire.Packet, replies []wire.NthReply, size int) {
	firstID := reply.ID - uint64(replies[0].N)
	// Those who ask for a lookup keep a reply's body at most, so one packet does for all parts.
	each := reply.Part(reply.ID, replies[0].Body)
	ep.Replied(sender, each)
	// What these lookups ask next should share datagrams too.
	ep.scheduler.unpacking = true
	for i, part := range replies {
		r := ep.pending[firstID+uint64(part.N)]
		if r != nil && r.to == sender {
			ep.arrive(r, share{size, i, len(replies)})
			each.ID, each.Body = r.id, part.Body
			ep.finish(r, each)
		}
	}
	ep.scheduler.unpacking = false
}
