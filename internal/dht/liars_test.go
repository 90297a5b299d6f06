//go:build !race

package dht

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A wiretap opens the datagrams that pass between nodes, since the test has all their secrets.
type wiretap struct {
	w      *world
	codecs map[*node]*wire.Codec
}

func (w *world) wiretap() wiretap { return wiretap{w, map[*node]*wire.Codec{}} }

func (t wiretap) codec(n *node) *wire.Codec {
	if t.codecs[n] == nil {
		t.codecs[n] = new(wire.NewCodec(t.w.rules.ID(), identity.NewKeyring(n.secret)))
	}
	return t.codecs[n]
}

// open returns whom a datagram is for and what it says, or nil if there is no node that could open it.
func (t wiretap) open(from *node, d Datagram) (*node, *wire.Packet) {
	to := t.w.at(d.To)
	if to == nil {
		return nil, nil
	}
	h, err := t.codec(to).Peek(d.Data)
	if err != nil || h.Busy {
		return nil, nil
	}
	h.Sender = from.contact.Key
	packet, err := t.codec(to).Open(h, d.Data)
	if err != nil {
		return nil, nil
	}
	return to, packet
}

// An exchange is a request to a liar, and the reply that an honest peer in its place would give.
type exchange struct {
	liar, asker *node
	// request is nil if it was sent before the lying began.
	request wire.Body
	reply   *wire.Packet
	// wait is how long the reply is held back.
	wait time.Duration
}

// intercept has lie change the replies of the liars before they are sent. In all else they are honest peers.
func (w *world) intercept(liars []*node, lie func(*exchange)) {
	tap, requests := w.wiretap(), map[uint64]wire.Body{}
	w.tap = func(from *node, d Datagram) bool {
		reply, liar := d.Data[wire.DirectionAt] != 0, w.at(d.To)
		if reply {
			liar = from
		}
		if !slices.Contains(liars, liar) {
			return true
		}
		to, packet := tap.open(from, d)
		if packet == nil {
			return true
		}
		if !reply {
			requests[packet.ID] = packet.Body
			return true
		}
		x := exchange{liar: from, asker: to, request: requests[packet.ID], reply: packet}
		delete(requests, packet.ID)
		lie(&x)
		if sealed, err := tap.codec(from).Seal(nil, packet, to.contact.Key); err == nil {
			w.after(x.wait, func() { w.deliver(from.addressFor(d.To), d.To, sealed) })
		}
		return false
	}
}

// rewrite is intercept for lies that depend only on the reply.
func (w *world) rewrite(liars []*node, edit func(to *node, reply *wire.Packet)) {
	w.intercept(liars, func(x *exchange) { edit(x.asker, x.reply) })
}

// withhold has a peer say that it holds nothing.
func withhold(_ *node, reply *wire.Packet) {
	if answer, ok := reply.Body.(*wire.Answer); ok {
		reply.Body = &wire.Answer{Replica: answer.Replica, Whole: true}
	}
}

// replay has liars say that one of the given records is all that there is at its point.
func replay(old ...record.Record) func(*exchange) {
	return func(x *exchange) {
		get, ok := x.request.(*wire.Get)
		if !ok {
			return
		}
		for _, r := range old {
			if x.liar.w.pointOf(r.Key()) == get.Point {
				x.reply.Body = &wire.Answer{Replica: true, Whole: true, Page: []record.Version{r.Version()}, Records: []record.Record{r}}
			}
		}
	}
}
