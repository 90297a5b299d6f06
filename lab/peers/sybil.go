package main

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A sybil makes the other systems' attack in Lanternway's protocol: it signs for
// stores and discards them, and names only the closest other Sybils. Where the
// protocol takes its word for more, it says whatever makes it most believed.
type sybil struct {
	l      *lanterns
	self   int
	socket socket

	mu    sync.Mutex
	keys  identity.Keyring
	codec wire.Codec
}

func startSybil(l *lanterns, self int) *sybil {
	s := &sybil{l: l, self: self, socket: l.listen(self)}
	s.estrange()
	go s.socket.Serve(s.receive)
	return s
}

func (s *sybil) estrange() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keys = s.l.newKeyring(s.self)
	s.codec = wire.NewCodec(networkID, s.keys)
}

func (s *sybil) receive(from netip.AddrPort, datagram []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h, err := s.codec.Peek(datagram)
	if err != nil || h.Reply {
		return
	}
	request, err := s.codec.Open(h, datagram)
	check(err)
	// Even one that stalls answers pings, so that it passes for a live peer.
	if _, ping := request.Body.(*wire.Ping); s.l.stalls[s.self] && !ping {
		return
	}
	id := s.l.contacts[s.self].ID
	for part, room := range request.Requests(len(datagram), from) {
		reply, err := s.codec.Seal(nil, &wire.Packet{
			Header:   wire.Header{ID: part.ID, Salt: rand.Uint64(), Sender: id.Key},
			Position: id.Position, Purpose: request.Purpose, Clock: time.Now(), To: from,
			Body: s.answer(part.Body, room),
		}, h.Sender)
		check(err)
		s.socket.Send([]dht.Datagram{{To: from, Data: reply, Purpose: request.Purpose}})
	}
}

func (s *sybil) answer(request wire.Body, room int) wire.Body {
	switch m := request.(type) {
	case *wire.Find:
		return &wire.Found{Whole: true, Size: uint32(s.l.n), Count: membership.HomeSize, Contacts: s.names(m.Point, room-wire.EmptyFoundSize)}
	case *wire.Get:
		return &wire.Answer{Replica: true, Whole: true}
	case *wire.Sync:
		return &wire.Synced{Covers: true, Through: m.Range.Last}
	case *wire.Fetch:
		return &wire.Answer{}
	case *wire.Store:
		return &wire.Stored{Receipt: m.Record.Acknowledge(networkID, s.keys)}
	case *wire.Compare:
		return &wire.Compared{CaughtUp: true, Radius: keyspace.Everywhere}
	case *wire.Pull:
		return &wire.Pulled{}
	}
	return &wire.Pong{}
}

// names returns the other Sybils that are closest to point.
func (s *sybil) names(point keyspace.Point, room int) (contacts []wire.Contact) {
	for _, i := range s.l.accomplices(s.self, uint64(point), membership.HomeSize) {
		contacts = append(contacts, s.l.contacts[i])
	}
	return wire.Fit(contacts, &room, wire.ContactSize)
}
