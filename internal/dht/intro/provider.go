package intro

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// callBacks is how many of the copies of one ring are answered, so that a lost datagram costs no time.
	callBacks = 3
	// A proof is good for one to two proofPeriods.
	proofPeriod = 10 * time.Second
	// echoTime is for how long the same wish is taken for a copy.
	echoTime = time.Second
)

// provider is the state of being called.
type provider struct {
	// Proofs are made from secret and the time since began, so a ring that is never followed up takes no place.
	secret [2]uint64
	began  time.Time

	answered  recent.Map[wire.Ring, int]
	arrived   recent.Map[Arrival, time.Time]
	byWitness limit[identity.Key]
	byCaller  limit[netip.AddrPort]
	byAll     limit[struct{}]
}

func (in *Introducer) asProvider() *provider {
	if in.provider == nil {
		in.provider = &provider{
			secret:    [2]uint64{in.Env.Rand.Uint64(), in.Env.Rand.Uint64()},
			began:     in.Env.Now(),
			answered:  recent.New[wire.Ring, int](remembered),
			arrived:   recent.New[Arrival, time.Time](remembered),
			byWitness: newLimit[identity.Key](2*crowdBurst, crowdGap/2), // It has two crowds.
			byCaller:  newLimit[netip.AddrPort](callerBurst, callerGap),
			byAll:     newLimit[struct{}](crowdBurst, crowdGap),
		}
	}
	return in.provider
}

// ServeRing calls back. A witness may have made up the address, so that gets one datagram, shorter than the ring.
func (in *Introducer) ServeRing(q *rpc.Inquiry, m *wire.Ring) {
	caller := m.Caller
	if caller.Key == q.Sender {
		caller.Addr = q.Addr
	} else if !in.takesRing(q.Asker(), m) {
		return
	}
	proof := in.asProvider().proof(in.Env.Now(), caller)
	in.Endpoint.Tell(wire.ForLookup, caller, &wire.CallBack{Ticket: m.Ticket, Proof: proof})
}

// takesRing reports whether to answer a ring that has been passed on. A liar uses up only its own allowance.
func (in *Introducer) takesRing(witness wire.Contact, m *wire.Ring) bool {
	if !in.Witness.Tells(witness) || !in.Env.Rules.Allows(m.Caller.Addr) {
		return false
	}
	p := in.asProvider()
	answered, _ := p.answered.Get(*m)
	if answered == callBacks || !p.byWitness.allows(in.Env.Now(), witness.Key) {
		return false
	}
	p.answered.Put(*m, answered+1)
	return true
}

// ServeWish takes the last step of an introduction.
func (in *Introducer) ServeWish(q *rpc.Inquiry, m *wire.Wish) {
	p, now := in.provider, in.Env.Now()
	a := Arrival{Caller: q.Sender, Key: m.Key, Program: netip.AddrPortFrom(q.Addr.Addr(), m.Port), Identity: m.Identity}
	if p == nil || !in.Env.Rules.Allows(a.Program) {
		return
	}
	if m.Proof != p.proof(now, q.Asker()) && m.Proof != p.proof(now.Add(-proofPeriod), q.Asker()) {
		return
	}
	last, again := p.arrived.Get(a)
	if again && now.Sub(last) < echoTime {
		return
	}
	if p.byCaller.allows(now, in.Endpoint.Source(q.Addr)) && p.byAll.allows(now, struct{}{}) {
		p.arrived.Put(a, now)
		in.Arrived(a)
	}
}

// proof returns a number that only someone with the caller's key learns, and only at the caller's IP address.
func (p *provider) proof(at time.Time, caller wire.Contact) uint64 {
	var input []byte
	for _, n := range [...]uint64{p.secret[0], p.secret[1], uint64(at.Sub(p.began) / proofPeriod)} {
		input = binary.BigEndian.AppendUint64(input, n)
	}
	input = append(input, caller.Key[:]...)
	digest := sha256.Sum256(append(input, caller.Addr.Addr().AsSlice()...))
	return binary.BigEndian.Uint64(digest[:])
}
