package rpc

import (
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/wire"
)

// Padding is half of what a lookup sends. It is there for peers who cannot tell whether our address is forged, so a
// Find or a Get that shows the peer's pass goes without. If the pass is no longer good the peer refuses, and the
// request is repeated with padding. That costs a round trip, so we rely on passes only while we have not moved.

const (
	// heldListers covers a column among 2 million members, and heldHolders a small network. They are kept apart, or the
	// holders of a large one, who are seldom asked twice, would push the listers out.
	heldListers, heldHolders = 8192, 2048
	// Our address is steady if the replies that report it are steadyLead ahead of others, and one came within steadyFor.
	// They can be up to mostLead ahead, or every liar's reply would unsettle it.
	steadyLead, mostLead, steadyFor = 4, 6, 5 * time.Second
)

// proofs keep passes for longer where they can take the place of padding, by the hash of the giver's contact.
type proofs struct {
	listers, holders recent.Map[uint32, proof]
	// seen is how replies see us, by IP version.
	seen [2]sighting
}

// A proof is a pass, and a hash of our address when it was given.
type proof struct {
	pass wire.Pass
	host uint32
}

// A sighting is a running majority vote. It is quicker than that of package nat, since a wrong result costs little.
type sighting struct {
	host uint32
	lead int32
	// at is the Elapsed time of the latest vote for host.
	at time.Duration
}

func newProofs() proofs {
	return proofs{listers: recent.New[uint32, proof](heldListers), holders: recent.New[uint32, proof](heldHolders)}
}

// keepPass notes the pass of a reply from c, and where that was sent.
func (ep *Endpoint) keepPass(c wire.Contact, reply *wire.Packet) {
	ps, given := &ep.proofs, proof{pass: reply.Pass()}
	if !reply.Busy { // That has no seal, and does not say where it was sent.
		given.host = uint32(HashOf(netip.AddrPortFrom(reply.To.Addr(), 0)))
		ps.seen[wire.IPOf(c.Addr)].vote(ep.env.Elapsed(), given.host)
	} else if had, _ := ep.passes.latest(ep.env, c.Addr); had.pass == given.pass {
		given = had
	}
	ep.passes.keep(ep.env, c.Addr, given)
	switch reply.Body.(type) {
	case *wire.Found:
		ps.listers.Put(giverOf(c), given)
	case *wire.Answer, *wire.Stored:
		ps.holders.Put(giverOf(c), given)
	}
}

func (s *sighting) vote(now time.Duration, host uint32) {
	if s.lead > 0 && host != s.host {
		s.lead--
		return
	}
	s.host, s.lead, s.at = host, min(s.lead+1, mostLead), now
}

// passFor returns a pass that c should still take in place of a request's padding.
func (ep *Endpoint) passFor(c wire.Contact, request wire.Request) (wire.Pass, bool) {
	seen, older := ep.proofs.seen[wire.IPOf(c.Addr)], &ep.proofs.holders
	if !wire.MayBundle(request) || seen.lead < steadyLead || ep.env.Elapsed()-seen.at > steadyFor {
		return 0, false
	}
	if _, find := request.(*wire.Find); find {
		older = &ep.proofs.listers
	}
	given, ok := ep.passes.latest(ep.env, c.Addr)
	if !ok {
		given, ok = older.Get(giverOf(c))
	}
	return given.pass, ok && given.host == seen.host
}

func giverOf(c wire.Contact) uint32 { return uint32(keyspace.Mix(c.Key.Prefix() ^ HashOf(c.Addr))) }

// requestCheaply sends r, without padding if it may go so, and returns the datagram's length.
func (ep *Endpoint) requestCheaply(r *request) int {
	pass, ok := ep.passFor(r.to, r.body)
	if !ok {
		return ep.request(r.id, r.job.Purpose, r.to, r.body)
	}
	packet := &wire.Packet{Header: wire.Header{ID: r.id}, Purpose: r.job.Purpose, To: r.to.Addr, Body: r.body}
	packet.Unpad(r.body)
	r.unpadded = r.body
	size := ep.requestWith(pass, packet, r.to)
	if size > 0 {
		r.spared = max(packet.PaddedLength()-size, 0)
		r.job.Spared += r.spared
	}
	return size
}

// repeatPadded reports whether a reply has refused r's pass, and r has been sent again. That happens once, and r keeps
// its deadline, so a liar gains no time by it.
func (ep *Endpoint) repeatPadded(r *request, reply *wire.Packet, length int) bool {
	refusal, refused := reply.Body.(*wire.Refusal)
	if !refused || refusal.Reason != wire.NoPass {
		return false
	}
	size := 0
	if r.unpadded != nil && r.wanted() {
		size = ep.request(r.id, r.job.Purpose, r.to, r.unpadded)
	}
	r.unpadded = nil
	if size == 0 {
		refusal.Reason = wire.Busy
		return false
	}
	r.job.Cost = r.job.Cost.Plus(whole(length).traffic(r.to.Addr))
	r.job.sent(r.to.Addr, whole(size))
	return true
}
