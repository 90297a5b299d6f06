package rpc

import (
	"errors"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

// An Inquiry is a request that is being served.
type Inquiry struct {
	*wire.Packet
	// Addr is where it came from. That may be forged, so all that is sent there
	// because of the request must fit in Room.
	Addr     netip.AddrPort
	Claimant Claimant
	// Room is the bytes that the reply's body may take.
	Room  int
	Reply func(wire.Body)
}

// Refuse replies with a refusal.
func (q *Inquiry) Refuse(reason wire.Reason) { q.Reply(&wire.Refusal{Reason: reason}) }

// Asker returns who sent q, and from where. Its position is only a claim.
func (q *Inquiry) Asker() wire.Contact { return wire.Contact{ID: q.From(), Addr: q.Addr} }

var (
	errBadClock  = errors.New("dated too far from our clock")
	errOverLimit = errors.New("over its source's share")
	errOverCap   = errors.New("no room under the upload cap")
	errTooLate   = errors.New("it has waited until its sender gave up")
	errUnasked   = errors.New("a reply to nothing")
)

func (ep *Endpoint) receiveRequest(h wire.Header, from netip.AddrPort, datagram []byte) error {
	now, pass := ep.env.Now(), ep.passes.issue(ep.env, ep.Source(from))
	proven := h.Pass() == pass
	err := ep.admit(from, proven)
	sifting := errors.Is(err, errOverCap) && ep.worthSifting(from, proven)
	if err != nil && !sifting {
		ep.unread.note(now, h.Sender)
		ep.turnAway(h, from, pass)
		return err
	}
	request, err := ep.codec.Open(h, datagram)
	if err != nil {
		ep.charge(from, proven, 0, requestTime)
		return err
	}
	if sifting && !ep.uplink.Admits(now, ep.Source(from), proven, ep.needOf(request)) {
		ep.charge(from, proven, h.Sender.Prefix(), requestTime)
		ep.unread.note(now, h.Sender)
		ep.turnAway(h, from, pass)
		return errOverCap
	}
	ep.Counters.Received.add(from, len(datagram))
	ep.heardFrom(from)
	ep.noteHeard(h.Sender)

	v := &visit{ep: ep, request: request, from: from, at: ep.ArrivedAt, pass: pass}
	v.Claimant = Claimant{ep.Source(from), proven}
	var refusal *wire.Refusal
	switch need := needOf(request.Purpose); {
	case request.Clock.Sub(now).Abs() > network.Skew:
		refusal, err = &wire.Refusal{Reason: wire.BadClock}, errBadClock
	case need < Usual && !ep.uplink.Admits(now, ep.Source(from), proven, need):
		ep.turnAway(h, from, pass)
		v.charge(requestTime)
		return errOverCap
	}
	v.charge(requestTime + v.serve(len(datagram), refusal))
	return err
}

// worthSifting reports whether a request may have a claim to the cap although lookups have used up theirs. Its purpose
// is sealed, so only opening it can tell. Without that, readers would starve the repair that they are waiting for.
func (ep *Endpoint) worthSifting(from netip.AddrPort, proven bool) bool {
	admits := func(need Need) bool { return ep.uplink.Admits(ep.env.Now(), ep.Source(from), proven, need) }
	if ep.Urgent != nil && admits(Urgent) {
		return true
	}
	return proven && (admits(Repairing) || admits(Publishing))
}

// needOf returns the need of a request. Background work has its own share, which urgent requests must not take from it.
func (ep *Endpoint) needOf(request *wire.Packet) Need {
	need := needOf(request.Purpose)
	if need == Usual && ep.Urgent != nil && ep.Urgent(request.Body) {
		return Urgent
	}
	return need
}

// A visit is a datagram of requests that has been opened, with all that it takes to reply.
type visit struct {
	ep      *Endpoint
	request *wire.Packet
	Claimant
	from netip.AddrPort
	// at is the address of this machine that it was sent to.
	at   netip.Addr
	pass wire.Pass
}

// serve serves a datagram of the given length, unless there is a refusal for it. It returns the processor time that
// is to be charged for that.
func (v *visit) serve(length int, refusal *wire.Refusal) time.Duration {
	if bundle, ok := v.request.Body.(*wire.Bundle); ok {
		return v.serveBundle(bundle, length, refusal)
	}
	room, paid := v.request.Room(length, v.from)
	if refusal == nil && !paid && !v.proven {
		refusal = &wire.Refusal{Reason: wire.NoPass}
	}
	if refusal != nil {
		v.reply(v.request.ID, refusal)
		return 0
	}
	before := v.ep.env.Spent()
	v.ep.Serve(&Inquiry{
		Packet: v.request, Addr: v.from, Claimant: v.Claimant, Room: room - v.ep.raise().Size(),
		Reply: func(body wire.Body) { v.reply(v.request.ID, body) },
	})
	return v.ep.env.Spent() - before
}

func (v *visit) reply(id uint64, body wire.Body) {
	ep, purpose := v.ep, v.request.Purpose
	reply := &wire.Packet{Header: wire.Header{ID: id}, Purpose: purpose, To: v.from, Raise: ep.raise(), Body: body}
	size := ep.send(reply, v.request.Sender, v.at, v.pass)
	if size > 0 {
		ep.uplink.Answered(ep.env.Now(), v.source, v.proven, needOf(purpose), OnWire(v.from, size))
	}
}

func (v *visit) charge(w time.Duration) {
	floods := v.ep.charge(v.from, v.proven, v.request.Sender.Prefix(), w)
	if floods {
		v.ep.noteFlood(v.from, v.proven, v.pass)
	}
}

// admit returns why a request cannot be opened, or nil.
func (ep *Endpoint) admit(from netip.AddrPort, proven bool) error {
	switch now := ep.env.Now(); {
	case ep.Backlog() > ReplyWait:
		return errTooLate
	case !ep.gate.Admits(now, from) && !(proven && ep.proven.Admits(now, from)):
		return errOverLimit
	case !ep.uplink.Admits(now, ep.Source(from), proven, Usual):
		return errOverCap
	}
	return nil
}

// charge is Gate.Charge. Only a host's own requests can make those with its pass a flood.
func (ep *Endpoint) charge(from netip.AddrPort, proven bool, sender uint64, w time.Duration) (floods bool) {
	if floods = ep.gate.Charge(ep.env.Now(), from, sender, w); proven {
		return ep.proven.Charge(ep.env.Now(), from, sender, w)
	}
	ep.proven.forgetPaid(ep.env.Now())
	return floods
}

// raise returns what our replies say of the network's difficulty and of our work.
func (ep *Endpoint) raise() wire.Raise {
	if len(ep.env.Rules.Raises) == 0 && ep.env.Stamp == 0 {
		return wire.Raise{}
	}
	return wire.Raise{Difficulty: ep.env.Rules.FinalDifficulty(), Stamp: ep.env.Stamp}
}

// turnAway tells an asker that we are alive and busy, without any cryptography.
func (ep *Endpoint) turnAway(h wire.Header, from netip.AddrPort, pass wire.Pass) {
	now, proven, gate := ep.env.Now(), h.Pass() == pass, &ep.gate
	if proven {
		gate = &ep.proven
	}
	if gate.Floods(now, from) {
		ep.noteFlood(from, proven, pass)
	}
	encode := ep.codec.Busy
	if ep.NoWitness != nil && ep.NoWitness() {
		encode = ep.codec.BusyNoWitness
	}
	busy := encode(ep.out.Spare(), h, pass)
	if ep.gate.Notifies(now) && ep.uplink.Notifies(now, OnWire(from, len(busy))) {
		ep.emit(Datagram{To: from, Data: busy, Purpose: wire.ForTable, From: ep.ArrivedAt})
	}
}

func (ep *Endpoint) noteFlood(from netip.AddrPort, proven bool, pass wire.Pass) {
	ep.unread.thinned = ep.env.Now()
	ep.out.Floods = append(ep.out.Floods, Flood{ep.Source(from).Addr(), proven, pass})
}

// Families returns the IP versions that q's sender can use.
func (q *Inquiry) Families() (f Families) {
	v := wire.IPOf(q.Addr)
	f.Usable[v], f.Working[v], f.Usable[v.Other()] = true, true, q.BothIPs
	return f
}
