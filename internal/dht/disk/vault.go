package disk

import "encoding/binary"

// Vault is the shelf for the records of a holder that has no memory for them all. It is a log in which the peer itself
// chooses the address of each entry, so that the disk needs no index and the peer can ask for any entry back.
//
// Addresses count bytes, and only ever rise. At a start the entries are given back in order of address. The peer goes
// on in the next segment, or further on if a last entry without a value says so. Writing an entry without a value frees
// the segments before its address, but for those that it [Entry.Spares].
const Vault = Archive + 1

// The vault is kept in segments, each of which begins with a head. No entry crosses from one to the next.
const (
	SegmentSize, SegmentHead = 16 << 20, 4096
	// Every address is a multiple of Alignment.
	Alignment = 4
	// FrameHead is what the disk may put before a value, and MaxValue is the longest that there is.
	FrameHead, MaxValue = 6, 6 << 10
)

// FrameSize returns how many addresses a value of the given length takes.
func FrameSize(length int) int { return (FrameHead + length + Alignment - 1) / Alignment * Alignment }

// InVault returns the entry that has value at an address.
func InVault(address uint64, value string) Entry {
	return Entry{Shelf: Vault, Key: string(binary.BigEndian.AppendUint64(nil, address)), Value: value}
}

// Address returns that of an entry of the vault.
func (e Entry) Address() uint64 { return number(e.Key, 0) }

// Freeing returns the entry that frees the segments before start, but for those with the spared addresses.
func Freeing(start uint64, spared []uint64) Entry {
	e := InVault(start, "")
	for _, address := range spared {
		e.Key += InVault(address, "").Key
	}
	return e
}

// Spares reports whether an entry from Freeing keeps the segment with a number.
func (e Entry) Spares(segment uint64) bool {
	for rest := e.Key[8:]; rest != ""; rest = rest[8:] {
		if number(rest, 0)/SegmentSize == segment {
			return true
		}
	}
	return false
}

// An Extent is where a value lies in the vault, and how long it is.
type Extent struct {
	Address uint64
	Length  int
}

// A Read asks for values of the vault that are durable.
type Read struct {
	ID      uint64
	Extents []Extent
}

// Failed returns the Reading that says that nothing of r can be read.
func (r Read) Failed(err error) Reading {
	reading := Reading{ID: r.ID, Values: make([]string, len(r.Extents)), Err: err}
	for i := range r.Extents {
		reading.Unread = append(reading.Unread, i)
	}
	return reading
}

// A Reading answers the Read with the same ID. Readings may come in any order.
type Reading struct {
	ID uint64
	// Values has one for each extent. An empty one is lost for good, unless it is among the Unread.
	Values []string
	// Unread are the indexes of the extents that cannot be read for now, in order, and Err is a reason.
	Unread []int
	Err    error
}
