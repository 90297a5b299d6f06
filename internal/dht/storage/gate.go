package storage

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// deferredTime is what it costs to verify a record. A source is charged only for what is spent before its request is
// put aside, so that is booked in advance.
const deferredTime = 50 * time.Microsecond

// Defers reports whether a request is about keys that have to be read first. It then goes to Paging.Serve once they
// are, or is refused if they cannot be.
func (s *Server) Defers(q *rpc.Inquiry) bool {
	if s.vault == nil {
		return false
	}
	var points []keyspace.Point
	var copies []wire.Store
	switch m := q.Body.(type) {
	case *wire.Get:
		points = append(points, m.Point)
	case *wire.Recall:
		points = append(points, m.Point)
	case *wire.Store:
		copies = append(copies, *m)
	case *wire.Forward:
		copies = append(copies, wire.Store{Record: m.Record})
	case *wire.StoreLot:
		copies = m.Copies
	case *wire.Offer:
		copies = m.Copies
	}
	points = append(points, s.Points(copies)...)
	if !slices.ContainsFunc(points, s.unread) {
		return false
	}
	s.env.Spend(time.Duration(len(copies)) * deferredTime)
	s.withSpares(points, copies, func(err error) {
		if err != nil {
			q.Refuse(wire.Busy)
			return
		}
		s.Paging.Serve(q)
	})
	return true
}

// Points returns where some copies belong, for With. It spares itself the work in a store that has all in memory.
func (s *Server) Points(copies []wire.Store) (points []keyspace.Point) {
	for i := 0; i < len(copies) && s.vault != nil; i++ {
		points = append(points, copies[i].Record.Key().Point(s.env.Network, copies[i].Home))
	}
	return points
}
