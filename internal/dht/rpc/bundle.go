package rpc

import (
	"net/netip"
	"slices"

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

// transmitWithOthers sends first, together with as many of the queued requests for its peer as fit.
func (ep *Endpoint) transmitWithOthers(first *request) {
	if !first.mayShare() {
		ep.transmit(first)
		return
	}
	to, ticket := first.to, ep.ticketFrom(first.to)
	room, padding := wire.BundleRoom(to.Addr), wire.Amplification*wire.MaxDatagram
	var sharers []*request
	board := func(r *request) bool {
		if r.to.Position != to.Position || r.to != to || !r.mayShare() {
			return false
		}
		size, price := wire.SizeAsPart(r.body), 0
		if ticket == 0 {
			price = wire.AsQuestion(r.body, to.Addr).Price()
		}
		if size > room || price > padding || len(sharers) == wire.MaxBundle {
			return false
		}
		room, padding, sharers = room-size, padding-price, append(sharers, r)
		return true
	}
	if board(first) {
		ep.scheduler.requests = slices.DeleteFunc(ep.scheduler.requests, board)
	}
	if len(sharers) <= 1 {
		ep.transmit(first)
	} else {
		ep.transmitBundle(sharers, ticket)
	}
}

func (ep *Endpoint) transmitBundle(requests []*request, ticket wire.Ticket) {
	bundle := &wire.Bundle{Ticket: ticket, Requests: make([]wire.Question, len(requests))}
	for n, r := range requests {
		bundle.Requests[n] = wire.AsQuestion(r.body, r.to.Addr)
	}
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
	ep.Replied(sender, reply.Part(reply.ID, replies[0].Body))
	// What these lookups ask next should share datagrams too.
	ep.scheduler.unpacking = true
	for i, part := range replies {
		r := ep.pending[firstID+uint64(part.N)]
		if r != nil && r.to == sender {
			ep.arrive(r, share{size, i, len(replies)})
			ep.finish(r, reply.Part(r.id, part.Body))
		}
	}
	ep.scheduler.unpacking = false
}
