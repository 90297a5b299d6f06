package storage

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// An owner that is back on an old disk may sign a version that outranks one which it has forgotten. Holders then keep
// the displaced version with the winner's copy, and show it only to the owner, who signs one with the words of both.

// displaced are the versions that have a word which a copy's own lacks. Nearly every copy has none, and so a nil.
type displaced struct{ versions []record.Record }

func (d *displaced) all() []record.Record {
	if d == nil {
		return nil
	}
	return d.versions
}

// appendTo appends nothing if there are none, and else their count in a byte, and each after its length in two.
func (d *displaced) appendTo(b []byte) []byte {
	if d == nil {
		return b
	}
	b = append(b, byte(len(d.versions)))
	for _, r := range d.versions {
		b = append(binary.BigEndian.AppendUint16(b, uint16(len(r.Signed()))), r.Signed()...)
	}
	return b
}

func (d *displaced) size() uint16 {
	if d == nil {
		return 0
	}
	return uint16(len(d.appendTo(nil)))
}

// cutDisplaced is the inverse of appendTo, for a value that has some.
func cutDisplaced(value string) (d *displaced, rest string, err error) {
	if value == "" || value[0] == 0 || value[0] > record.Writers {
		return nil, "", record.ErrMalformed
	}
	d, rest = new(displaced), value[1:]
	for range value[0] {
		if len(rest) < 2 {
			return nil, "", disk.ErrShort
		}
		end := min(2+int(binary.BigEndian.Uint16([]byte(rest[:2]))), len(rest))
		r, err := record.Parse(strings.Clone(rest[2:end]))
		if err != nil {
			return nil, "", err
		}
		d.versions, rest = append(d.versions, r), rest[end:]
	}
	return d, rest, nil
}

// noteDisplaced takes versions that have met at a copy, and reports whether the copy has changed by that.
// The losers count towards the quota, and are let go if that has no room for them.
func (s *Store) noteDisplaced(c *Copy, met ...record.Record) bool {
	losers := c.Record.Displaces(slices.Concat(c.displaced.all(), met)...)
	if slices.Equal(losers, c.displaced.all()) {
		return false
	}
	next := *c
	next.displaced = nil
	if len(losers) > 0 {
		next.displaced = &displaced{losers}
	}
	if growth := next.cost() - c.cost(); growth > 0 && !s.affords(&next, growth) {
		return false
	}
	s.exchange(s.find(c.Place()), next)
	*c = next
	return true
}

// wouldDisplace reports whether the version that is held in r's place has a word that r does not know of.
func (s *Server) wouldDisplace(r record.Record, point keyspace.Point) bool {
	held, ok := s.Get(point, r.Version().Owner)
	return ok && r.Supersedes(held.Record) && len(r.Displaces(held.Record)) > 0
}

// displacedAt returns one of the versions that are displaced at a place, or no record.
func (s *Server) displacedAt(place wire.Place) record.Record {
	if c := s.find(place); c != nil && c.displaced != nil {
		return c.displaced.versions[0]
	}
	return record.Record{}
}

// missedBy returns a version that the owner of sent has forgotten, if there is one. held is what the holder had before.
func (s *Server) missedBy(place wire.Place, sent, held record.Record) record.Record {
	if !held.IsZero() && held != sent {
		if held.Seq() >= sent.Seq() || held.Keep().After(sent.Keep()) || len(sent.Displaces(held)) > 0 {
			return held
		}
	}
	return s.displacedAt(place)
}
