package rpc

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/wire"
)

// heldPasses is for how many peers we keep a pass, at least. That is all of a small network, where a flood
// can reach every member. In a large one, a reader who is turned away asks through other members.
const heldPasses = 256

// Anyone can send from another's address, and so use up that address's share, or from ever new ones, and
// use up everybody's. But a forger does not get the replies. So each reply has a pass for the host that it
// goes to, requests bring it back, and those that do have shares which no forger can touch.
type passes struct {
	secret *[sha256.Size]byte
	// held are those that we were given, by the hash of the giver's address.
	held recent.Map[uint32, proof]
}

// A Claimant is whom a request counts against, where requests wait in a limited number of places.
type Claimant struct {
	source netip.AddrPort
	proven bool
}

// Proven reports whether the request had a pass, so that its address is not forged.
func (c Claimant) Proven() bool { return c.proven }

// Fits reports whether c may have one more of so many places, of which each claimant may have some. Requests without
// a pass may all be one forger's. So they take none of the places of the host that they name, and at most half of all.
func (c Claimant) Fits(taken []Claimant, each, places int) bool {
	theirs, unproven := 0, 0
	for _, other := range taken {
		if other == c {
			theirs++
		}
		if !other.proven {
			unproven++
		}
	}
	return len(taken) < places && theirs < each && (c.proven || unproven < places/2)
}

func newPasses() passes { return passes{held: recent.New[uint32, proof](heldPasses)} }

// issue returns our pass for a source. It stays the same across restarts, so a flood gains nothing by one.
func (p *passes) issue(e *env.Env, source netip.AddrPort) wire.Pass {
	return wire.Pass(p.hash(e, passUse, source))
}

func (p *passes) keep(e *env.Env, giver netip.AddrPort, given proof) {
	p.held.Put(uint32(p.hash(e, indexUse, giver)), given)
}

func (p *passes) latest(e *env.Env, giver netip.AddrPort) (proof, bool) {
	return p.held.Get(uint32(p.hash(e, indexUse, giver)))
}

func (p *passes) show(e *env.Env, to netip.AddrPort) wire.Pass {
	given, _ := p.latest(e, to)
	return given.pass
}

// The uses of the secret. Tickets have one for each period.
const (
	passUse = iota
	indexUse
	firstTicketUse
)

func (p *passes) hash(e *env.Env, use uint32, addr netip.AddrPort) uint64 {
	if p.secret == nil {
		seed := e.Keys.Sign(append([]byte("lanternway 2 pass"), e.Network[:]...)) // It is never sent anywhere.
		secret := sha256.Sum256(seed[:])
		p.secret = &secret
	}
	ip, input := addr.Addr().As16(), make([]byte, 0, 64)
	input = append(binary.BigEndian.AppendUint32(append(input, p.secret[:]...), use), ip[:]...)
	sum := sha256.Sum256(binary.BigEndian.AppendUint16(input, addr.Port()))
	return binary.BigEndian.Uint64(sum[:])
}
