// Package rpc is a peer's one way in and out. It seals and opens datagrams, matches
// replies to requests, sends requests in order of priority within a congestion window and the
// upload cap, and decides which strangers' requests there is room to serve.
//
// It knows nothing of what the messages mean.
package rpc

import (
	"errors"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// An Endpoint sends and receives for one peer.
type Endpoint struct {
	Hooks
	// Gauge measures the link. Whoever polls peers at random feeds it.
	Gauge Gauge
	// Resample asks whoever that is for more polls, since other requests suggest that the Gauge is out of date.
	Resample func()
	// Remeasure asks for enough of them to replace its round trips, since other replies have become much quicker.
	Remeasure func()
	// Liar reports whether a member has been caught lying. It then has no say in the window, nor in what our address is.
	Liar func(keyspace.Point) bool
	// Urgent, while it is set, picks requests that are served before others when the cap is full. It takes opening them all to find those.
	Urgent func(wire.Body) bool
	// Window limits the requests in flight. The same polls feed it.
	Window Window
	// Warnings are fed by whoever knows the peer's neighbours.
	Warnings Warnings
	// Families are the IP versions that the peer can use.
	Families Families
	Counters Counters
	// ArrivedAt is the address of this machine that the next datagram was sent to, if the driver says.
	ArrivedAt netip.Addr
	// GotThrough is when the latest request left that a peer beyond the LAN has answered within the longest patience.
	GotThrough time.Time
	// Mismatched, if set, takes the unproven word of a peer that we asked: it speaks the given
	// version, or if that is ours, is of another network.
	Mismatched func(from wire.Contact, version uint8)

	env    *env.Env
	codec  wire.Codec
	out    *Outbox
	uplink *Uplink
	passes passes
	unread unread
	late   recent.Map[keyspace.Point, struct{}]
	mute   recent.Map[netip.AddrPort, muteHost]
	// Every request is charged to gate. Those with a pass are to proven too, and either may admit them.
	gate, proven Gate
	// pending are the requests that are out, and mostPending is how many that map has grown to hold.
	pending     map[uint64]*request
	mostPending int
	scheduler   scheduler
	backlog     backlog
	// drift grows while most replies are quicker than the Gauge's median.
	drift int
	// mismatches is run up by those that we send.
	mismatches timer.Bucket
	// crowded is when a request was last turned away for want of room under the cap.
	crowded time.Time
}

// Hooks are how an Endpoint tells the rest of the peer what happens. All must be set.
type Hooks struct {
	// Serve takes an authentic request. It may reply later.
	Serve func(*Inquiry)
	// Replied takes every reply, before whoever asked gets it. Missed takes every
	// peer that let a request go unanswered.
	Replied func(from wire.Contact, reply *wire.Packet)
	Missed  func(wire.Contact)
	// Sent takes the destination of every datagram.
	Sent func(to netip.AddrPort)
}

// NewEndpoint returns an Endpoint that sends at most uploadCap bytes a second, or any number for 0.
func NewEndpoint(e *env.Env, out *Outbox, uploadCap int) *Endpoint {
	ep := &Endpoint{
		env: e, codec: wire.NewCodec(e.Network, e.Keys), out: out,
		gate: NewGate(e.Rules.SubnetLimit > 0), proven: NewGate(e.Rules.SubnetLimit > 0), uplink: NewUplink(uploadCap), passes: newPasses(),
		Families: Families{Usable: [2]bool{true, true}}, Resample: func() {}, pending: map[uint64]*request{},
		Liar: func(keyspace.Point) bool { return false }, late: recent.New[keyspace.Point, struct{}](latePeers),
	}
	ep.mute = recent.New[netip.AddrPort, muteHost](muteHosts)
	ep.Remeasure = func() {}
	ep.scheduler.timer.Fire = ep.release
	ep.Window.start(ep)
	return ep
}

// Rekey takes up a change of the Env's keyring.
func (ep *Endpoint) Rekey() {
	ep.codec, ep.passes = wire.NewCodec(ep.env.Network, ep.env.Keys), newPasses()
}

// Source returns what addr counts as when shares are given out. See Gate.Source.
func (ep *Endpoint) Source(addr netip.AddrPort) netip.AddrPort { return ep.gate.Source(addr) }

// Takes returns how long so many bytes take at the upload cap.
func (ep *Endpoint) Takes(bytes int) time.Duration { return ep.uplink.Takes(bytes) }

// Receive takes a datagram, which it does not keep.
func (ep *Endpoint) Receive(from netip.AddrPort, datagram []byte) {
	h, err := ep.codec.Peek(datagram)
	switch {
	case err != nil:
		err = ep.receiveForeign(from, datagram, err)
	case h.Reply:
		err = ep.receiveReply(h, from, datagram)
	default:
		err = ep.receiveRequest(h, from, datagram)
	}
	if err != nil {
		ep.Counters.Dropped[dropFor(err)]++
	}
	if errors.Is(err, errOverCap) {
		ep.crowded = ep.env.Now()
	}
}

// Crowded reports whether a request has lately been turned away for want of room under the upload cap.
func (ep *Endpoint) Crowded() bool { return ep.env.Since(ep.crowded) < lingers }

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
	sifting := errors.Is(err, errOverCap) && ep.Urgent != nil && ep.uplink.Admits(now, ep.Source(from), proven, Urgent)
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
	// Background work has its own share, which urgent requests must not take from it.
	if sifting && !ep.Urgent(request.Body) && !request.Purpose.Background() {
		ep.charge(from, proven, h.Sender.Prefix(), requestTime)
		ep.unread.note(now, h.Sender)
		ep.turnAway(h, from, pass)
		return errOverCap
	}
	ep.Counters.Received.add(from, len(datagram))
	ep.heardFrom(from)
	ep.noteHeard(h.Sender)

	at := ep.ArrivedAt
	q := &Inquiry{Packet: request, Addr: from, Room: wire.Room(len(datagram), from) - ep.raise().Size(), Reply: func(body wire.Body) {
		reply := &wire.Packet{Header: wire.Header{ID: h.ID}, Purpose: request.Purpose, To: from, Raise: ep.raise(), Body: body}
		if size := ep.send(reply, h.Sender, at, pass); size > 0 {
			ep.uplink.Answered(ep.env.Now(), ep.Source(from), proven, request.Purpose.Background(), OnWire(from, size))
		}
	}}
	q.Claimant = Claimant{ep.Source(from), proven}
	before := ep.env.Spent()
	switch {
	case request.Clock.Sub(now).Abs() > network.Skew:
		q.Refuse(wire.BadClock)
		err = errBadClock
	case request.Purpose.Background() && !ep.uplink.Admits(now, ep.Source(from), proven, Background):
		// The purpose is only the sender's word. One who calls its work a lookup gets what a lookup would.
		ep.turnAway(h, from, pass)
		err = errOverCap
	default:
		ep.Serve(q)
	}
	if ep.charge(from, proven, h.Sender.Prefix(), requestTime+ep.env.Spent()-before) {
		ep.noteFlood(from, proven, pass)
	}
	return err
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
	if busy := ep.codec.Busy(ep.out.Spare(), h, pass); ep.gate.Notifies(now) && ep.uplink.Notifies(now, OnWire(from, len(busy))) {
		ep.emit(Datagram{To: from, Data: busy, Purpose: wire.ForTable, From: ep.ArrivedAt})
	}
}

func (ep *Endpoint) noteFlood(from netip.AddrPort, proven bool, pass wire.Pass) {
	ep.unread.thinned = ep.env.Now()
	ep.out.Floods = append(ep.out.Floods, Flood{ep.Source(from).Addr(), proven, pass})
}

// Tell sends a request that needs no reply, at once, and returns the datagram's length.
func (ep *Endpoint) Tell(purpose wire.Purpose, to wire.Contact, body wire.Request) int {
	// A knock has been asked for, and its loss would make a client of the member whom a liar has framed.
	if _, knock := body.(*wire.Knock); !knock && ep.withholds(purpose, to) {
		return 0
	}
	ep.env.Spend(handshakeTime)
	return ep.request(ep.env.Rand.Uint64(), purpose, to, body)
}

// request is send for a request.
func (ep *Endpoint) request(id uint64, purpose wire.Purpose, to wire.Contact, body wire.Request) int {
	size := ep.send(&wire.Packet{Header: wire.Header{ID: id}, Purpose: purpose, To: to.Addr, Body: body}, to.Key, netip.Addr{}, ep.passes.show(ep.env, to.Addr))
	ep.bookUnanswered(purpose, to, size)
	if size > 0 && purpose.Background() {
		ep.uplink.SentInBackground(ep.env.Now(), OnWire(to.Addr, size))
	}
	return size
}

// send completes packet, seals it for a peer and returns the datagram's length,
// or 0 if there is no sealing it or no room for it.
func (ep *Endpoint) send(packet *wire.Packet, to identity.Key, from netip.Addr, pass wire.Pass) int {
	packet.Sender, packet.Position = ep.env.Self.Key, ep.env.Self.Position
	packet.BothIPs = ep.Families.Working == [2]bool{true, true}
	packet.Salt, packet.Clock = pass.Salt(ep.env.Rand.Uint64()), ep.env.Now()
	data, err := ep.codec.Seal(ep.out.Spare(), packet, to)
	_, knock := packet.Body.(*wire.Knock)
	if err != nil || !ep.emit(Datagram{packet.To, data, packet.Purpose, knock, from}) {
		return 0
	}
	return len(data)
}

// emit is the only way out, so nothing gets round the upload cap.
func (ep *Endpoint) emit(d Datagram) bool {
	if !ep.uplink.Send(ep.env.Now(), OnWire(d.To, len(d.Data))) {
		return false
	}
	ep.out.Add(d)
	ep.Counters.Sent[d.Purpose].add(d.To, len(d.Data))
	if !d.Aside {
		ep.Sent(d.To)
	}
	return true
}

// Families says which IP versions a peer can use. To a peer with one version, those that
// have only the other are like peers that it is blocked from.
type Families struct {
	// Usable is false for a version that the machine plainly lacks, and Working is true
	// for one in which a peer has answered.
	Usable, Working [2]bool
}

// Pick returns the best of a peer's addresses, which are by IP version, or an invalid one if none will do.
func (f Families) Pick(addrs [2]netip.AddrPort) netip.AddrPort {
	for _, good := range [...][2]bool{f.Working, f.Usable} {
		for v, addr := range addrs {
			if addr.IsValid() && good[v] && f.Usable[v] {
				return addr
			}
		}
	}
	return netip.AddrPort{}
}

// Families returns the IP versions that q's sender can use.
func (q *Inquiry) Families() (f Families) {
	v := wire.IPOf(q.Addr)
	f.Usable[v], f.Working[v], f.Usable[v.Other()] = true, true, q.BothIPs
	return f
}
