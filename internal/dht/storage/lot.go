package storage

import (
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// ServeStoreLot answers a StoreLot, once the records are on disk. reach is that of a wire.Verdict.
//
// It signs for no record whose owner has forgotten a version. The owner then sends that one in a Store, whose reply has
// room for what it has missed. That may be much later, so until then the forgotten version stays in its place.
func (s *Server) ServeStoreLot(q *rpc.Inquiry, m *wire.StoreLot, duty func(keyspace.Point) Duty,
	reach func(keyspace.Point) keyspace.Distance) {
	if !s.AdmitsOffer(q) {
		return
	}
	records, verdicts := make([]record.Record, len(m.Copies)), make([]byte, len(m.Copies))
	for i := range m.Copies {
		r := m.Copies[i].Record
		point, source := r.Key().Point(s.env.Network, 0), SourceOf(s.env.Rules, q.Addr)
		if q.Sender != r.Owner() {
			source = byWayOf(source, m.Source)
		}
		verdict := wire.NotHeld
		if s.wouldDisplace(r, point) {
			records[i], verdicts[i] = r, byte(verdict)
			continue
		}
		missed, refusal := s.take(q, &m.Copies[i], point, duty(point), source)
		if refusal == nil && missed.IsZero() {
			verdict = wire.HeldWithin(reach(point))
		} else if refusal != nil && refusal.Reason == wire.Full {
			verdict = wire.NoRoom
		}
		records[i], verdicts[i] = r, byte(verdict)
	}
	sign := func(err error) {
		if err != nil {
			q.Refuse(wire.Full)
			return
		}
		signature := s.env.Keys.Sign(record.LotReceipt(s.env.Network, record.LotOf(records, verdicts)))
		q.Reply(&wire.StoredLot{Verdicts: verdicts, Signature: signature})
	}
	s.journal.Patiently(func() { s.journal.WhenDurable(s.journal.Written(), sign) })
}
