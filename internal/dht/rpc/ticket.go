package rpc

import (
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A ticket is good in the ticketPeriod in which it was issued, and in the next.
	ticketPeriod = 5 * time.Minute
	// heldTickets is for how many peers we keep one, at least. Only a reader that sends Bundles is given any.
	heldTickets = 4096
)

// A heldTicket is one that a peer has given us.
type heldTicket struct {
	wire.Ticket
	given time.Time
}

// ticketFor returns our ticket for the host at addr, as issued so many periods ago.
func (ep *Endpoint) ticketFor(addr netip.AddrPort, ago int64) wire.Ticket {
	period := ep.env.Now().Unix()/int64(ticketPeriod/time.Second) - ago
	return wire.Ticket(ep.passes.hash(ep.env, firstTicketUse+uint32(period), ep.Source(addr)))
}

// honours reports whether ticket has lately been sent to the host at addr.
func (ep *Endpoint) honours(ticket wire.Ticket, addr netip.AddrPort) bool {
	return ticket == ep.ticketFor(addr, 0) || ticket == ep.ticketFor(addr, 1)
}

// ticketFrom returns a ticket that a peer will still honour when it arrives, or 0.
func (ep *Endpoint) ticketFrom(peer wire.Contact) wire.Ticket {
	held, ok := ep.tickets.Get(peer)
	if !ok || ep.env.Since(held.given) > ticketPeriod/2 {
		return 0
	}
	return held.Ticket
}
