package storage

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// An owner that is back on an old disk may sign a version that outranks one which it has forgotten. Holders then keep
// the displaced version beside the winner, and show it only to the owner, who signs one with the words of both.

// maxDisplaced is for how many copies a holder remembers those, at least. They are rare, and kept only in memory.
const maxDisplaced = 128

// noteDisplaced takes the versions of a copy that have met, and the one that the holder has kept.
func (s *Server) noteDisplaced(place wire.Place, kept record.Record, versions ...record.Record) {
	earlier, _ := s.displaced.Get(place)
	if displaced := kept.Displaces(append(versions, earlier...)...); len(displaced) > 0 {
		s.displaced.Put(place, displaced)
	} else if len(earlier) > 0 {
		s.displaced.Delete(place)
	}
}

// wouldDisplace reports whether the version that is held in r's place has a word that r does not know of.
func (s *Server) wouldDisplace(r record.Record, point keyspace.Point) bool {
	held, ok := s.Get(point, r.Version().Owner)
	return ok && r.Supersedes(held.Record) && len(r.Displaces(held.Record)) > 0
}

// displacedAt returns one of the versions that are displaced at a place, or no record.
func (s *Server) displacedAt(place wire.Place) record.Record {
	if displaced, ok := s.displaced.Get(place); ok {
		return displaced[0]
	}
	return record.Record{}
}

// missedBy returns a version that the owner of sent has forgotten, if there is one. held is what the holder had before.
func (s *Server) missedBy(place wire.Place, sent, held record.Record) record.Record {
	if !held.IsZero() && held != sent {
		if held.Seq() >= sent.Seq() || held.Keep().After(sent.Keep()) {
			return held
		}
	}
	return s.displacedAt(place)
}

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
	owner, reply := record.TagOf(q.Sender), new(wire.Audited)
	cutoff := wire.Cutoff(q.Clock)
	for i, part := range m.Parts {
		var sum uint32
		for c := range s.Briefs(wire.Span{First: spanOf(part.First).First, Last: spanOf(part.Last).Last}) {
			s.glances++
			if c.owner != owner || c.Home != 0 || !c.ownersKeep().After(cutoff) {
				continue
			}
			sum += m.Print(c.stamp)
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
