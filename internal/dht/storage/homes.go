package storage

import (
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// align gives the peer's copies of r's key and owner the newest version among them. In a small network one peer stands
// in several of a key's homes. An update is published to home 0 alone, and may never be copied to the others.
func (s *Server) align(r record.Record) {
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
	s.With(points, func(error) { s.alignAt(points, r) })
}

// alignAt leaves out the copies that could not be read.
func (s *Server) alignAt(points []keyspace.Point, r record.Record) {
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
	for _, c := range copies {
		if c.Record != newest {
			// If there is no room, the copy says that it is outgrown.
			_, _ = s.Hold(&wire.Store{Record: newest, Home: c.Home}, c.Point, wire.Contact{})
		}
	}
}
