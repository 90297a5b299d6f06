package peer

import (
	"errors"
	"net/netip"

	"github.com/lanternway/lanternway/internal/keeper"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// An inquiry is a request that is being served.
type inquiry struct {
	*wire.Packet
	room  int // for the reply's body
	reply func(wire.Body)
}

func (q inquiry) refuse(reason wire.Reason) { q.reply(&wire.Refusal{Reason: reason}) }

var (
	errBadClock = errors.New("dated too far from our clock")
	errBadWork  = errors.New("no valid work")
)

// pingSize is at least the length of a ping's datagram.
const pingSize = 128

func (p *Peer) receiveRequest(h wire.Header, from netip.AddrPort, datagram []byte) error {
	request, err := p.codec.Open(h, datagram)
	if err != nil {
		return err
	}
	p.counters.Received.add(from, len(datagram))

	// Whatever we send for this request comes out of one allowance, since its
	// source address may be a victim's.
	allowance := wire.Amplification * len(datagram)
	q := inquiry{request, wire.Room(len(datagram), from), func(body wire.Body) {
		reply := &wire.Packet{Header: wire.Header{ID: h.ID}, Purpose: request.Purpose, To: from, Body: body}
		allowance -= p.send(reply, h.Sender)
		if request.Serving && allowance >= pingSize {
			p.consider(wire.Contact{ID: request.From(), Addr: from})
		}
	}}
	if request.Clock.Sub(p.now).Abs() > network.Skew {
		request.Serving = false
		q.refuse(wire.BadClock)
		return errBadClock
	}
	p.serve(q)
	return nil
}

func (p *Peer) serve(q inquiry) {
	switch m := q.Body.(type) {
	case *wire.Find:
		p.serveFind(q, m)
	case *wire.Get:
		point := m.Key.Point(p.network, m.Home)
		q.reply(p.keeper.Answer(p.now, m, point, p.table.Closest(point, min(m.Want, keyspace.K)), q.room))
	case *wire.Store:
		p.serveStore(q, m)
	}
}

func (p *Peer) serveFind(q inquiry, m *wire.Find) {
	found, room := new(wire.Found), q.room-1
	for _, c := range p.table.Closest(m.Point, min(m.Want, keyspace.K)) {
		if room -= wire.ContactSize(c.Addr); room >= 0 {
			found.Contacts = append(found.Contacts, c)
		}
	}
	q.reply(found)
}

func (p *Peer) serveStore(q inquiry, m *wire.Store) {
	r := m.Record
	switch {
	case p.disk.failure != nil:
		q.refuse(wire.Full)
		return
	case len(p.disk.waiters) >= maxWaiters:
		q.refuse(wire.Busy)
		return
	case !p.hasWorked(q.From()):
		q.refuse(wire.BadWork)
		return
	case r.Keep().Add(network.Skew).Before(p.now) || p.verify(r) != nil:
		q.refuse(wire.BadRecord)
		return
	}

	held, changed, err := p.keeper.Put(p.now, r, m.Home, r.Key().Point(p.network, m.Home))
	switch {
	case errors.Is(err, keeper.ErrOlder) && wire.RecordSize(held.Record) <= q.room:
		q.reply(&wire.Superseded{By: held.Record})
		return
	case err != nil:
		q.refuse(wire.Full)
		return
	case changed:
		p.write(heldEntry(held))
	}
	p.whenSynced(p.disk.written, func(err error) {
		if err != nil {
			q.refuse(wire.Full)
			return
		}
		q.reply(&wire.Stored{Receipt: r.Acknowledge(p.network, p.keys)})
	})
}

func (p *Peer) verify(r record.Record) error {
	p.counters.SignatureChecks++
	return r.Verify(p.now, p.network, p.rules.MaxLifetime, p.keys)
}
