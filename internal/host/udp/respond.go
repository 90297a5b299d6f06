package udp

import (
	"errors"
	"net/netip"
	"sync"

	"github.com/lanternway/lanternway/internal/dht"
)

// maxExchange is the most that a request or a reply of a Responder may have, in bytes.
const maxExchange = 1500

// A Responder answers each datagram with at most one, and on Linux with all cores.
type Responder struct{ sockets []*Socket }

// An Origin is where a request came from, and at which of the machine's addresses it arrived if there are several.
type Origin struct {
	From netip.AddrPort
	At   netip.Addr
}

// A Handler appends its reply to reply, or nothing. It must keep neither slice.
type Handler func(origin Origin, request, reply []byte) []byte

// Respond listens at host:port with up to so many sockets, among which the system spreads the senders.
func Respond(address string, sockets int) (*Responder, error) {
	// This fails if the port is taken, which sockets that are willing to share it might not.
	first, err := Listen(address)
	if err != nil {
		return nil, err
	}
	return share(first, address, sockets)
}

// Addr returns where r listens.
func (r *Responder) Addr() netip.AddrPort { return r.sockets[0].Addr() }

// Serve calls handle from a goroutine for each socket, until r is closed.
func (r *Responder) Serve(handle Handler) {
	var all sync.WaitGroup
	for _, s := range r.sockets {
		all.Go(func() { s.respond(handle) })
	}
	all.Wait()
}

// Reply sends a reply that its Handler could not give at once. It may be lost, like any other.
func (r *Responder) Reply(to Origin, reply []byte) {
	r.sockets[0].Send([]dht.Datagram{{To: to.From, From: to.At, Data: reply}})
}

// Close ends Serve.
func (r *Responder) Close() (err error) {
	for _, s := range r.sockets {
		err = errors.Join(err, s.Close())
	}
	return err
}
