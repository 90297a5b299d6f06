package main

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A speaker is an identity with valid work, that makes requests of a target.
type speaker struct {
	to    *target
	id    identity.ID
	keys  identity.Keyring
	codec wire.Codec
	// scattered is as in a hoardShape.
	scattered bool
}

func (t *target) speaker() *speaker {
	var secret identity.Secret
	rand.Read(secret[:])
	return t.speakerOf(secret)
}

func (t *target) speakerOf(secret identity.Secret) *speaker {
	s := &speaker{to: t, keys: identity.NewKeyring(secret), scattered: t.scattered}
	s.id, _ = t.rules.Puzzle.Try(secret.Key())
	s.codec = wire.NewCodec(t.rules.ID(), s.keys)
	return s
}

func (s *speaker) seal(id uint64, body wire.Request) []byte {
	// It fails only for a bad key or an oversized request.
	datagram, _ := s.codec.Seal(nil, &wire.Packet{
		Header: wire.Header{ID: id, Salt: mathrand.Uint64(), Sender: s.id.Key}, Position: s.id.Position,
		Clock: time.Now(), To: s.to.addr, Body: body,
	}, s.to.Peer)
	return datagram
}

// store returns a request to hold a new version of s's record under the nth key.
func (s *speaker) store(n int, addresses ...[]byte) *wire.Store {
	return s.storeUnder(record.ProvidersOf(append(s.id.Key[:], byte(n>>16), byte(n>>8), byte(n))), addresses...)
}

func (s *speaker) storeUnder(key record.Key, addresses ...[]byte) *wire.Store {
	now := time.Now()
	d := record.Draft{
		Key: key, Owner: s.id.Key, Issued: now,
		Seq: record.SeqAt(now), Expires: now.Add(time.Hour), Keep: now.Add(time.Hour), Addresses: addresses,
	}
	if s.scattered {
		d.Seq, d.Addresses = mathrand.Uint64(), [][]byte{make([]byte, 1+mathrand.IntN(64))}
		d.Keep = d.Expires.Add(mathrand.N(s.to.rules.MaxLifetime - time.Hour))
	}
	r, _ := d.Sign(s.to.rules.ID(), s.keys) // It fails only for too many addresses.
	return &wire.Store{Record: r}
}

// ask sends body once, and returns the reply, or nil if there is none in time.
func (s *speaker) ask(from netip.Addr, body wire.Request, wait time.Duration) (wire.Body, error) {
	conn, err := s.to.dial(from)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if _, err := conn.Write(s.seal(0, body)); err != nil {
		return nil, err
	}
	defer time.AfterFunc(wait, func() { _ = conn.SetReadDeadline(time.Now()) }).Stop()
	for buf := make([]byte, wire.MaxDatagram); ; {
		n, _ := conn.Read(buf)
		if n == 0 {
			return nil, nil
		}
		switch h, _ := s.codec.Peek(buf[:n]); {
		case h.Busy:
			return &wire.Refusal{Reason: wire.Busy}, nil
		case h.Reply:
			h.Sender = s.to.Peer
			reply, err := s.codec.Open(h, buf[:n])
			if err != nil {
				return nil, err
			}
			return reply.Body, nil
		}
	}
}

func (t *target) dial(from netip.Addr) (*net.UDPConn, error) {
	return net.DialUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(from, 0)), net.UDPAddrFromAddrPort(t.addr))
}
