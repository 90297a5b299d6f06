package peer

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// Output is what a peer wants done. The driver empties it after each call.
type Output struct {
	// Datagrams are to be sent. Their bytes are valid until Reset.
	Datagrams []Datagram
	// Writes are to be made durable in order, and reported with Peer.Synced.
	Writes []Entry
	// Results are to be handed to whoever made the calls.
	Results []Result
	// Notices are for the log.
	Notices []Notice
	// Floods are hosts whose requests had better be dropped before they get here.
	// In IPv6 each stands for its /64.
	Floods []netip.Addr

	bytes []byte
}

// A Datagram is a UDP payload and its destination.
type Datagram struct {
	To      netip.AddrPort
	Data    []byte
	Purpose wire.Purpose
	// Aside says to send it from a port of its own, which need not take a reply.
	Aside bool
}

// A Notice tells the operator of a change.
type Notice struct {
	// Warning is set if the operator may need to act.
	Warning bool
	Message string
	// Details are keys and values in turn, as log/slog takes them.
	Details []any
}

// Reset empties o and keeps its memory.
func (o *Output) Reset() {
	clear(o.Writes)
	clear(o.Results)
	*o = Output{o.Datagrams[:0], o.Writes[:0], o.Results[:0], o.Notices[:0], o.Floods[:0], o.bytes[:0]}
}

// Spare returns room for one datagram, which Add then takes.
func (o *Output) Spare() []byte {
	if cap(o.bytes)-len(o.bytes) < wire.MaxDatagram {
		o.bytes = make([]byte, 0, 64*wire.MaxDatagram)
	}
	return o.bytes[len(o.bytes):]
}

// Add queues a datagram whose data was appended to Spare.
func (o *Output) Add(d Datagram) {
	o.bytes, o.Datagrams = o.bytes[:len(o.bytes)+len(d.Data)], append(o.Datagrams, d)
}

func (p *Peer) inform(message string, details ...any) {
	p.out.Notices = append(p.out.Notices, Notice{false, message, details})
}

func (p *Peer) warn(message string, details ...any) {
	p.out.Notices = append(p.out.Notices, Notice{true, message, details})
}

// request is send for a request.
func (p *Peer) request(id uint64, purpose wire.Purpose, to wire.Contact, body wire.Request) int {
	return p.send(&wire.Packet{Header: wire.Header{ID: id}, Serving: p.standing.face(to.Addr).open, Purpose: purpose, To: to.Addr, Body: body}, to.Key)
}

// send completes packet, seals it for a peer and returns the datagram's length,
// or 0 if there is no sealing it or no room for it.
func (p *Peer) send(packet *wire.Packet, to identity.Key) int {
	packet.Sender, packet.Position = p.self.Key, p.self.Position
	packet.BothIPs = p.standing.faces[wire.IPv4].works && p.standing.faces[wire.IPv6].works
	packet.Salt, packet.Clock = p.rand.Uint64(), p.now
	data, err := p.codec.Seal(p.out.Spare(), packet, to)
	_, knock := packet.Body.(*wire.Knock)
	if err != nil || !p.emit(Datagram{packet.To, data, packet.Purpose, knock}) {
		return 0
	}
	return len(data)
}

// emit is the only way out, so nothing gets round the upload cap.
func (p *Peer) emit(d Datagram) bool {
	if !p.pacing.uplink.Send(p.now, onWire(d.To, len(d.Data))) {
		return false
	}
	p.out.Add(d)
	p.counters.Sent[d.Purpose].add(d.To, len(d.Data))
	p.standing.acquaintances.Add(p.now, p.door(d.To))
	return true
}
