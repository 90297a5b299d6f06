package storage

import (
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// AdmitsOffer reports whether the peer can take an Offer now, and refuses it if not.
func (s *Server) AdmitsOffer(q *rpc.Inquiry) bool {
	switch {
	case s.journal.Waiting() >= maxWaiting, s.Swamped():
		q.Refuse(wire.Busy)
	case !s.env.HasWorked(q.From()):
		q.Refuse(wire.BadWork)
	default:
		return true
	}
	return false
}

// Judge says which of the stretches and versions of an Offer a peer has, that holds the points in ball.
func (s *Server) Judge(q *rpc.Inquiry, m *wire.Offer, ball keyspace.Ball) *wire.Offered {
	reply, view := new(wire.Offered), View{Store: s.Store, Ours: ball, Clock: q.Clock, Salt: m.Salt}
	s.Charge(func() {
		for i, stretch := range m.Stretches {
			if stretch.Sum != 0 && view.Stretch(stretch.Span) == stretch.Sum {
				reply.Held |= 1 << i
			}
		}
	})
	for i, l := range m.Listed {
		seq, held := s.seqAt(l.Place)
		switch bit := uint64(1) << (len(m.Stretches) + i); {
		case !ball.Has(l.Point):
		case !held:
			reply.Wanted |= bit
		case seq < l.Seq:
			reply.Wanted, reply.Outdated = reply.Wanted|bit, reply.Outdated|bit
		default:
			reply.Held |= bit
		}
	}
	return reply
}

// Acknowledge sends the reply to an Offer once all that the peer has taken is on disk.
func (s *Server) Acknowledge(q *rpc.Inquiry, reply *wire.Offered) {
	s.journal.WhenDurable(s.journal.Written(), func(err error) {
		if err != nil {
			q.Refuse(wire.Full)
			return
		}
		q.Reply(reply)
	})
}
