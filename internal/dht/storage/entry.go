package storage

import (
	"encoding/binary"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A copy's entry on disk is laid out like this, with numbers big-endian:
//
//	key:   home (2 bytes), the record's key, its owner
//	value: format (1), source (4), sender (4), since (8), until (8), any displaced versions, record
//
// The format says whether there are displaced versions.
// The first release wrote the value from since on. That begins with a zero, which no format is.
//
// Only a salted copy has any use for its sender. So at home 0 that field has notedMark, and in its last byte the
// arrival and whether the copy is outgrown. Earlier releases stored a sender there, and such a copy counts as Placed.
const (
	notedMark = 0xa771_7a00

	format, formatWithDisplaced = 1, 2
	headSize, timeSize          = 9, 16
)

// Entry returns c as it is kept on disk.
func (c *Copy) Entry() disk.Entry {
	value := string(c.appendHead(make([]byte, 0, headSize+timeSize))) + c.Record.Signed()
	return disk.Entry{Shelf: disk.Held, Key: c.entryKey(), Value: value}
}

func (c *Copy) entryKey() string {
	owner := c.Record.Owner()
	return string(append(c.Record.Key().Append(binary.BigEndian.AppendUint16(nil, uint16(c.Home))), owner[:]...))
}

// appendHead appends what comes before the record in the value of c's entry.
func (c *Copy) appendHead(b []byte) []byte {
	sender := c.Sender
	if c.Home == 0 {
		sender = notedMark | uint32(c.notes&outgrown)<<2 | uint32(c.Arrival)
	}
	b = append(b, format)
	if c.displaced != nil {
		b[len(b)-1] = formatWithDisplaced
	}
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, c.Source), sender)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(c.Since)), uint64(c.Until))
	return c.displaced.appendTo(b)
}

// ParseEntry is the inverse of Copy.Entry.
func ParseEntry(net network.ID, e disk.Entry) (c Copy, err error) {
	if len(e.Key) < 2 {
		return c, disk.ErrShort
	}
	c, err = parseValue(record.Home(binary.BigEndian.Uint16([]byte(e.Key[:2]))), e.Value)
	if err != nil {
		return c, err
	}
	c.Point = c.Record.Key().Point(net, c.Home)
	// The clone takes only the memory that the copy is charged for.
	c.Record, err = record.Parse(strings.Clone(c.Record.Signed()))
	return c, err
}

// parseValue returns the copy in an entry's value, without its point.
func parseValue(home record.Home, value string) (c Copy, err error) {
	if len(value) < headSize+timeSize {
		return c, disk.ErrShort
	}
	head := []byte(value[:headSize])
	if head[0] == format || head[0] == formatWithDisplaced {
		c.Source, c.Sender = binary.BigEndian.Uint32(head[1:]), binary.BigEndian.Uint32(head[5:])
		value = value[headSize:]
	}
	signed := value[timeSize:]
	if head[0] == formatWithDisplaced {
		c.displaced, signed, err = cutDisplaced(signed)
		if err != nil {
			return c, err
		}
	}
	c.Record, err = record.Parse(signed)
	if err != nil {
		return c, err
	}
	times := []byte(value[:timeSize])
	c.Since, c.Until = int64(binary.BigEndian.Uint64(times)), int64(binary.BigEndian.Uint64(times[8:]))
	c.Home, c.Arrival, c.owner, c.stamp = home, Placed, c.Record.Version().Owner, c.Record.Stamp()
	if c.Home == 0 && c.Sender&^0xf == notedMark {
		c.Arrival, c.notes, c.Sender = Arrival(c.Sender&3), notes(c.Sender>>2)&outgrown, 0
	}
	return c, nil
}

// Load takes an entry that an earlier life wrote, whatever the quota: it was signed for.
func (s *Store) Load(net network.ID, e disk.Entry) error {
	if e.Shelf == disk.Vault {
		return s.loadVault(e)
	}
	c, err := ParseEntry(net, e)
	if err != nil {
		return err
	}
	s.copies.insert(c)
	s.count(&c, +1)
	s.loaded = true
	return nil
}

// Loaded reports whether s has taken any entry of an earlier life.
func (s *Store) Loaded() bool { return s.loaded }

// LastSent returns a time at or after which s took a record that is not self's, or zero. An owner can date a record
// ahead, so only the holder's own times count in full.
func (s *Store) LastSent(self identity.Key) time.Time {
	var millis int64
	for c := range s.copies.in(wire.Everything) {
		if c.Record.Owner() != self {
			millis = max(millis, c.Since, c.Record.Issued().Add(-network.Skew).UnixMilli())
		}
	}
	if millis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(millis)
}

// InPieces returns a function that gives what s has on the shelf disk.Held, a few entries at each call and then none.
// s may change between calls.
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
