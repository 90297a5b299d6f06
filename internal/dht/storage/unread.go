package storage

import (
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

// A copy that cannot be read is given up only for the same version or a newer one. So a bad sector is mended by its
// owners' renewals or other holders' copies, and a disk that was only away has lost nothing.

// replaceUnread puts spares in the place of the copies that a reading lacks, where that makes their keys whole. It
// returns the error for each other key that has such a copy.
func (s *Server) replaceUnread(r *read, reading disk.Reading) map[keyspace.Point]error {
	if len(reading.Unread) == 0 {
		return nil
	}
	failures := map[keyspace.Point]error{}
	var spares []Copy
	for _, i := range reading.Unread {
		if c, ok := s.spareFor(r.places[i]); ok {
			spares = append(spares, c)
			continue
		}
		points := []keyspace.Point{r.places[i].Point}
		failures[points[0]] = reading.Err
		s.journal.ReadFailed(reading.Err, func(done func(error)) { s.With(points, done) })
		if s.Refetch != nil && s.vault.holdsUpMoves(r.places[i]) {
			s.Refetch(r.places[i])
		}
	}
	for _, c := range spares {
		if failures[c.Point] == nil {
			s.replace(c)
			s.aligned.Delete(ownedKeyOf(c.Record))
		}
	}
	return failures
}

// Mend has one of some copies take the place of that at a point, if that still cannot be read.
func (s *Server) Mend(point keyspace.Point, copies []wire.Store) {
	s.withSpares([]keyspace.Point{point}, copies, func(error) {}) // The next sweep tries again.
}

// spareFor returns a copy that a waiting request has brought, and that is as new as the one at a place.
// There is none for a copy with displaced versions, since no request brings those.
func (s *Server) spareFor(place wire.Place) (Copy, bool) {
	st := s.vault.stubs.find(place)
	if st == nil || s.vault.stubs.party(st).displaced > 0 || s.journal.Err() != nil {
		return Copy{}, false
	}
	for _, w := range s.vault.cache.keys[place.Point].waiting {
		for _, m := range w.spares {
			r := m.Record
			if r.Version().Owner != place.Owner || r.Seq() < st.seq {
				continue
			}
			if r.Key().Point(s.env.Network, m.Home) == place.Point && s.env.VerifyRecord(r) == nil {
				return Copy{
					Record: r, Point: place.Point, Home: m.Home, owner: place.Owner, stamp: r.Stamp(),
					Since: s.env.Now().UnixMilli(), Until: max(st.untilMillis(), r.Keep().Add(network.Skew).UnixMilli()),
				}, true
			}
		}
	}
	return Copy{}, false
}

func (s *Server) replace(c Copy) {
	isNews := s.Lacks(wire.Listing{Place: c.Place(), Seq: c.Record.Seq()})
	s.uncountStub(c.Place())
	s.count(&c, +1)
	s.changes++
	s.vault.cache.insert(c)
	s.save(&c)
	if isNews && s.Changed != nil {
		s.Changed(c.Point, c.Record.Version())
	}
}
