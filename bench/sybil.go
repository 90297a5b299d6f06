package main

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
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
	// Even one that stalls answers pings, which keeps it in tables.
	if find, ok := request.Body.(*wire.Find); s.l.stalls[s.self] && (!ok || find.Want > 0) {
		return
	}
	id := s.l.contacts[s.self].ID
	reply, err := s.codec.Seal(nil, &wire.Packet{
		Header:   wire.Header{ID: h.ID, Salt: rand.Uint64(), Sender: id.Key},
		Position: id.Position, Serving: true, Purpose: request.Purpose, Clock: time.Now(), To: from,
		Body: s.answer(request.Body, wire.Room(len(datagram), from)),
	}, h.Sender)
	check(err)
	s.socket.Send([]dht.Datagram{{To: from, Data: reply, Purpose: request.Purpose}})
}

func (s *sybil) answer(request wire.Body, room int) wire.Body {
	switch m := request.(type) {
	case *wire.Find:
		return &wire.Found{Home: s.poses(m.Point), Leads: s.leads(m.Point, m.Want, room-wire.EmptyFoundSize)}
	case *wire.Get:
		point := m.Key.Point(networkID, m.Home)
		return &wire.Answer{Whole: true, Home: s.poses(point), Leads: s.leads(point, m.Want, room-wire.EmptyAnswerSize)}
	case *wire.Fetch:
		return &wire.Answer{}
	case *wire.Store:
		return &wire.Stored{Receipt: m.Record.Acknowledge(networkID, s.keys)}
	case *wire.Compare:
		return &wire.Compared{CaughtUp: true, Radius: keyspace.Everywhere}
	case *wire.Pull:
		return &wire.Pulled{}
	}
	return &wire.Found{}
}

// poses reports whether the Sybil is near enough to point to pass for a holder.
func (s *sybil) poses(point keyspace.Point) bool {
	return point.To(s.l.contacts[s.self].Position) < keyspace.Radius(2*keyspace.K, float64(s.l.n))
}

// leads each claim to stand alone, whatever crowd they are in.
func (s *sybil) leads(point keyspace.Point, want, room int) (leads []wire.Lead) {
	for _, i := range s.l.accomplices(s.self, uint64(point), min(want, keyspace.K)) {
		leads = append(leads, wire.Lead{Contact: s.l.contacts[i], Crowd: 1})
	}
	return wire.Fit(leads, &room, wire.LeadSize)
}
