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
	// NoWitness, if set, reports whether the peer's being there shows nothing of what its side has saved.
	NoWitness func() bool
	// Pressed, if set, reports whether renewals need more than their usual share of the cap to be in time.
	Pressed func() bool
	// Window limits the requests in flight. The same polls feed it.
	Window Window
	// Warnings are fed by whoever knows the peer's neighbours.
	Warnings Warnings
	// Families are the IP versions that the peer can use.
	Families Families
	// drifting says that drift is about to be judged.
	drifting bool
	Counters Counters
	// ArrivedAt is the address of this machine that the next datagram was sent to, if the driver says.
	ArrivedAt netip.Addr
	// Opened is what the next datagram has, if it is a reply that the driver has opened already.
	Opened *wire.Packet
	// GotThrough is when the latest request left that a peer beyond the LAN has answered within the longest patience.
	GotThrough time.Time
	// Mismatched, if set, takes the unproven word of a peer that we asked: it speaks the given
	// version, or if that is ours, is of another network.
	Mismatched func(from wire.Contact, version uint8)

	env      *env.Env
	codec    wire.Codec
	out      *Outbox
	uplink   *Uplink
	tableJob *Job
	passes   passes
	proofs   proofs
	tickets  recent.Map[wire.Contact, heldTicket]
	unread   unread
	late     recent.Map[keyspace.Point, struct{}]
	// unraised has the key prefixes of the peers whose last reply lacked the work of a raise.
	unraised recent.Map[uint64, struct{}]
	mute     recent.Map[uint64, muteHost]
	detours  recent.Map[netip.AddrPort, netip.AddrPort]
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
		unraised: recent.New[uint64, struct{}](History),
		Liar:     func(keyspace.Point) bool { return false }, late: recent.New[keyspace.Point, struct{}](latePeers),
	}
	ep.detours = recent.New[netip.AddrPort, netip.AddrPort](maxDetours)
	ep.mute = recent.New[uint64, muteHost](muteHosts)
	ep.Remeasure, ep.tableJob = func() {}, &Job{Purpose: wire.ForTable}
	ep.proofs = newProofs()
	ep.tickets = recent.New[wire.Contact, heldTicket](heldTickets)
	ep.scheduler.timer.Fire, ep.scheduler.lookupBytes = ep.release, jobBytes
	ep.scheduler.pace.perSecond = firstPace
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
	ep.detours.Delete(from)
	h, err := ep.codec.Peek(datagram)
	switch {
	case err != nil:
		err = ep.receiveForeign(from, datagram, err)
	case h.Reply:
		err = ep.receiveReply(h, from, datagram)
	default:
		err = ep.receiveRequest(h, from, datagram)
	}
	ep.Opened = nil
	if err != nil {
		ep.Counters.Dropped[dropFor(err)]++
	}
	if errors.Is(err, errOverCap) {
		ep.crowded = ep.env.Now()
	}
}

// Crowded reports whether a request has lately been turned away for want of room under the upload cap.
func (ep *Endpoint) Crowded() bool { return ep.env.Since(ep.crowded) < lingers }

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
	packet := &wire.Packet{Header: wire.Header{ID: id}, Purpose: purpose, To: to.Addr, Body: body}
	return ep.requestWith(ep.passes.show(ep.env, to.Addr), packet, to)
}

func (ep *Endpoint) requestWith(pass wire.Pass, packet *wire.Packet, to wire.Contact) int {
	size, purpose := ep.send(packet, to.Key, netip.Addr{}, pass), packet.Purpose
	ep.out.noteAsked(packet.ID, purpose, to.Key, packet.Body)
	ep.bookUnanswered(purpose, to, size)
	if size > 0 && purpose.Background() {
		share := backgroundShare
		if ep.Pressed != nil && ep.Pressed() {
			share = pressedShare
		}
		ep.uplink.SentInBackground(ep.env.Now(), OnWire(to.Addr, size), share)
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
	d := Datagram{To: packet.To, Data: data, Purpose: packet.Purpose, From: from}
	if knock, ok := packet.Body.(*wire.Knock); ok {
		d.Aside, d.Port = true, knock.From
	}
	if err != nil || !ep.emit(d) {
		return 0
	}
	if nearby, ok := ep.detours.Get(packet.To); ok && !d.Aside {
		ep.emit(Datagram{To: nearby, Data: append(ep.out.Spare(), data...), Purpose: packet.Purpose})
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
