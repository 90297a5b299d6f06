package storage

import (
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// alignedKept is how many keys' homes may be written side by side, and each still be aligned only once.
const alignedKept = 16

// An ownedKey is what all versions of a record have in common, at any home.
type ownedKey struct {
	key   record.Key
	owner record.Tag
}

func ownedKeyOf(r record.Record) ownedKey { return ownedKey{r.Key(), r.Version().Owner} }

// align gives the peer's copies of r's key and owner the newest version among them. In a small network one peer stands
// in several of a key's homes. An update is published to home 0 alone, and may never be copied to the others.
func (s *Server) align(r record.Record) {
	if held, _ := s.aligned.Get(ownedKeyOf(r)); held == r {
		return
	}
	s.aligned.Delete(ownedKeyOf(r))
	if s.salted == 0 {
		return
	}
	var points []keyspace.Point
	for home := range s.lastHome + 1 {
		place := wire.Place{Point: r.Key().Point(s.env.Network, home), Owner: r.Version().Owner}
		if _, held := s.seqAt(place); held {
			points = append(points, place.Point)
		}
	}
	inMemory := !slices.ContainsFunc(points, s.unread)
	s.With(points, func(error) { s.alignAt(points, r, inMemory) })
}

// alignAt leaves out the copies that could not be read.
// all says that none is unread, and that none has come since points were listed.
func (s *Server) alignAt(points []keyspace.Point, r record.Record, all bool) {
	copies, newest := make([]Copy, 0, len(points)), r
	for _, point := range points {
		c, held := s.Get(point, r.Version().Owner)
		if !held || c.Record.Key() != r.Key() || c.Record.Owner() != r.Owner() {
			continue
		}
		copies = append(copies, c)
		if c.Record.Supersedes(newest) {
			newest = c.Record
		}
	}
	if all {
		s.aligned.Put(ownedKeyOf(r), newest) // Each Hold below would otherwise go through all the homes again.
	}
	for _, c := range copies {
		if c.Record != newest {
			// If there is no room, the copy says that it is outgrown.
			_, err := s.Hold(&wire.Store{Record: newest, Home: c.Home}, c.Point, wire.Contact{})
			all = all && err == nil
		}
	}
	if !all {
		s.aligned.Delete(ownedKeyOf(r))
	}
}
