package storage

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// ServeAudit answers an Audit, for a peer that has the given duties.
func (s *Server) ServeAudit(q *rpc.Inquiry, m *wire.Audit, duty func(keyspace.Point) Duty) {
	owed := func(least Duty) bool {
		lacks := func(p wire.AuditPart) bool { return min(duty(p.First), duty(p.Last)) < least }
		return !slices.ContainsFunc(m.Parts, lacks)
	}
	switch {
	case !owed(Behind):
		q.Refuse(wire.TooFar)
	case !owed(Nearby):
		q.Refuse(wire.CatchingUp)
	case !owed(Nearby + 1):
		q.Refuse(wire.TooFar) // It has only what it was sent there.
	default:
		s.Charge(func() { q.Reply(s.audit(q, m)) })
	}
}

func (s *Server) audit(q *rpc.Inquiry, m *wire.Audit) *wire.Audited {
	owner, reply := record.TagOf(q.Sender), &wire.Audited{Returned: s.Returned(), Forgot: s.Forgot()}
	cutoff := wire.Cutoff(q.Clock)
	for i, part := range m.Parts {
		var sum uint32
		for c := range s.Briefs(wire.Span{First: spanOf(part.First).First, Last: spanOf(part.Last).Last}) {
			s.glances++
			if c.owner != owner || c.Home != 0 || !c.ownersKeep().After(cutoff) {
				continue
			}
			sum += m.Print(c.stamp)
			if c.displaced == 0 {
				continue
			}
			// A reply has room for only one, and it may be on disk. The owner finds the rest as it does any difference.
			reply.Differs |= 1 << i
			if r := s.displacedAt(c.Place()); !r.IsZero() && wire.EmptyAuditedSize+wire.RecordSize(r) <= q.Room {
				reply.Displaced = r
			}
		}
		if sum != part.Sum {
			reply.Differs |= 1 << i
		}
	}
	return reply
}
