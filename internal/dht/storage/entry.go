package storage

import (
	"encoding/binary"
	"strings"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A copy's entry on disk is laid out like this, with numbers big-endian:
//
//	key:   home (2 bytes), the record's key, its owner
//	value: format (1), source (4), sender (4), since (8), until (8), record
//
// The first release wrote the value from since on. That begins with a zero, which no format is.
//
// Only a salted copy has any use for its sender. So at home 0 that field has notedMark, and in its last byte the
// arrival and whether the copy is outgrown. Earlier releases stored a sender there, and such a copy counts as Placed.
const (
	notedMark = 0xa771_7a00

	format             = 1
	headSize, timeSize = 9, 16
)

// Entry returns c as it is kept on disk.
func (c *Copy) Entry() disk.Entry {
	owner := c.Record.Owner()
	key := append(c.Record.Key().Append(binary.BigEndian.AppendUint16(nil, uint16(c.Home))), owner[:]...)
	b := append(make([]byte, 0, headSize+timeSize), format)
	sender := c.Sender
	if c.Home == 0 {
		sender = notedMark | uint32(c.notes&outgrown)<<2 | uint32(c.Arrival)
	}
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, c.Source), sender)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(c.Since)), uint64(c.Until))
	return disk.Entry{Shelf: disk.Held, Key: string(key), Value: string(b) + c.Record.Signed()}
}

// ParseEntry is the inverse of Copy.Entry.
func ParseEntry(net network.ID, e disk.Entry) (c Copy, err error) {
	value := e.Value
	if len(e.Key) < 2 || len(value) < headSize+timeSize {
		return c, disk.ErrShort
	}
	if head := []byte(value[:headSize]); head[0] == format {
		c.Source, c.Sender = binary.BigEndian.Uint32(head[1:]), binary.BigEndian.Uint32(head[5:])
		value = value[headSize:]
	}
	// The clone takes only the memory that the copy is charged for.
	if c.Record, err = record.Parse(strings.Clone(value[timeSize:])); err != nil {
		return c, err
	}
	times := []byte(value[:timeSize])
	c.Since, c.Until = int64(binary.BigEndian.Uint64(times)), int64(binary.BigEndian.Uint64(times[8:]))
	c.Home = record.Home(binary.BigEndian.Uint16([]byte(e.Key[:2])))
	if c.Arrival = Placed; c.Home == 0 && c.Sender&^0xf == notedMark {
		c.Arrival, c.notes, c.Sender = Arrival(c.Sender&3), notes(c.Sender>>2)&outgrown, 0
	}
	c.Point = c.Record.Key().Point(net, c.Home)
	return c, nil
}

// Load takes an entry that an earlier life wrote, whatever the quota: it was signed for.
func (s *Store) Load(net network.ID, e disk.Entry) error {
	c, err := ParseEntry(net, e)
	if err != nil {
		return err
	}
	c.owner, c.digest = c.Record.Version().Owner, c.Record.Digest()
	s.copies.insert(c)
	s.count(&c, +1)
	s.loaded = true
	return nil
}

// Loaded reports whether s has taken any entry of an earlier life.
func (s *Store) Loaded() bool { return s.loaded }

// InPieces returns a function that gives what s has on disk, a few entries at each call and then none. s may change between calls.
func (s *Store) InPieces() func() []disk.Entry {
	const stride = 256
	rest, ended := wire.Everything, false
	return func() (entries []disk.Entry) {
		if ended {
			return nil
		}
		for c := range s.copies.in(rest) {
			if len(entries) == stride {
				rest.First = c.Place()
				return entries
			}
			entries = append(entries, c.Entry())
		}
		ended = true
		return entries
	}
}
