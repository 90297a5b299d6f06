package rpc

import (
	"errors"
	"net/netip"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// An Outbox collects what an Endpoint wants of the socket.
type Outbox struct {
	// Datagrams are to be sent. Their bytes are valid until Reset.
	Datagrams []Datagram
	// Floods had better be dropped before they get here.
	Floods []Flood
	// Asked has the requests of lookups among the Datagrams, while NotesAsked is set.
	Asked      []Asked
	NotesAsked bool

	bytes []byte
}

// Asked says that a peer has been sent so many requests, whose IDs count up from ID.
type Asked struct {
	Peer     identity.Key
	ID       uint64
	Requests int
}

func (o *Outbox) noteAsked(id uint64, purpose wire.Purpose, peer identity.Key, body wire.Body) {
	if !o.NotesAsked || purpose != wire.ForLookup {
		return
	}
	a := Asked{peer, id, 1}
	if bundle, ok := body.(*wire.Bundle); ok {
		a.Requests = len(bundle.Requests)
	}
	o.Asked = append(o.Asked, a)
}

// A Flood is the requests from one host, which in IPv6 stands for its /64.
type Flood struct {
	Host netip.Addr
	// Proven says that they have the host's Pass. If not, they may be forged, and those that do have it are no part of the flood.
	Proven bool
	Pass   wire.Pass
}

// A Datagram is a UDP payload and its destination.
type Datagram struct {
	To      netip.AddrPort
	Data    []byte
	Purpose wire.Purpose
	// Aside says to send it from a port of its own, which need not take a reply.
	Aside bool
	// Port is that port, or 0 for any.
	Port uint16
	// From is the address of this machine that it must leave from, if it is a reply and that matters.
	From netip.Addr
}

// Reset empties o and keeps its memory.
func (o *Outbox) Reset() {
	o.Datagrams, o.Floods, o.Asked, o.bytes = o.Datagrams[:0], o.Floods[:0], o.Asked[:0], o.bytes[:0]
}

// Spare returns room for one datagram, which Add then takes.
func (o *Outbox) Spare() []byte {
	if cap(o.bytes)-len(o.bytes) < wire.MaxDatagram {
		o.bytes = make([]byte, 0, 64*wire.MaxDatagram)
	}
	return o.bytes[len(o.bytes):]
}

// Add queues a datagram whose data was appended to Spare.
func (o *Outbox) Add(d Datagram) {
	o.bytes, o.Datagrams = o.bytes[:len(o.bytes)+len(d.Data)], append(o.Datagrams, d)
}

// Counters only ever grow.
type Counters struct {
	Sent [wire.Purposes]Traffic
	// Received has only the datagrams that were not dropped unopened.
	Received Traffic
	Dropped  [Drops]uint64
}

// Traffic counts datagrams, and their bytes with IP and UDP headers.
type Traffic struct{ Packets, Bytes uint64 }

// Plus returns the sum of t and u.
func (t Traffic) Plus(u Traffic) Traffic { return Traffic{t.Packets + u.Packets, t.Bytes + u.Bytes} }

func (t *Traffic) add(addr netip.AddrPort, payload int) {
	t.Packets++
	t.Bytes += uint64(OnWire(addr, payload))
}

// OnWire returns the size of a datagram with its IP and UDP headers.
func OnWire(addr netip.AddrPort, payload int) int {
	if addr.Addr().Is6() {
		return 40 + 8 + payload
	}
	return 20 + 8 + payload
}

// A Drop is a reason for dropping a datagram.
type Drop uint8

var drops = [...]struct {
	name string
	err  error
}{
	{"malformed", wire.ErrMalformed},
	{"other_version", wire.ErrVersion},
	{"other_network", wire.ErrNetwork},
	{"bad_key", identity.ErrBadKey},
	{"forged", identity.ErrForged},
	{"replayed", identity.ErrReplayed},
	{"unasked", errUnasked},
	{"bad_clock", errBadClock},
	{"bad_work", errImpostor},
	{"over_limit", errOverLimit},
	{"over_cap", errOverCap},
	{"overloaded", errTooLate},
}

// Drops is how many reasons there are.
const Drops = len(drops)

func (d Drop) String() string { return drops[d].name }

func dropFor(err error) Drop {
	for d := range drops {
		if errors.Is(err, drops[d].err) {
			return Drop(d)
		}
	}
	return 0
}
