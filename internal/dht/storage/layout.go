package storage

import (
	"encoding/binary"
	"math/bits"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// The stubs of one store have the upper bits of most fields in common: their times lie within days of each other, and
// they have far fewer parties and addresses than there is room for. So those bits are kept only once.

// The fields of a stub, but for its point.
const (
	editField = iota
	renewalField
	atField
	untilField
	partyField
	sizeField
	checkField
	earlyField
	fieldCount
)

const pointSize = 8

// A layout says how all the stubs of an index are packed: the low bits of each field in turn, and then the point.
// The point comes last so that any field can be read with one load of 8 bytes. The zero layout fits no stub.
type layout struct {
	fields [fieldCount]field
	// size is the bytes of a packed stub.
	size int
}

type field struct {
	// mask has the bits that a stub has for itself, and common is the rest.
	mask, common uint64
	// They begin at this bit of this byte.
	offset, shift uint8
}

func (st *stub) fields() [fieldCount]uint64 {
	edit := record.EditOf(st.seq)
	return [...]uint64{
		editField: edit, renewalField: st.seq - record.SeqOf(edit, 0), atField: uint64(st.at),
		untilField: uint64(st.until), partyField: uint64(st.party()), sizeField: uint64(st.packed % (1 << partyShift)),
		checkField: uint64(st.check), earlyField: uint64(st.early + 1), // That makes a withdrawal 0.
	}
}

func (l *layout) fits(st *stub) bool {
	for i, value := range st.fields() {
		if value&^l.fields[i].mask != l.fields[i].common {
			return false
		}
	}
	return l.size > 0
}

// widenedFor returns the shortest layout that fits st and all that l does. No field ever narrows, so strangers can have
// an index packed anew only once for each bit.
func (l *layout) widenedFor(st *stub) layout {
	wider, used := *l, 0
	for i, value := range st.fields() {
		f := &wider.fields[i]
		if l.size == 0 {
			f.common = value
		}
		width := bits.Len64(f.mask | (value ^ f.common))
		mask := uint64(1)<<width - 1
		*f = field{mask: mask, common: f.common &^ mask, offset: uint8(used / 8), shift: uint8(used % 8)}
		used += width
	}
	wider.size = (used+7)/8 + pointSize
	return wider
}

// pack writes a stub that fits.
func (l *layout) pack(packed []byte, st *stub) {
	clear(packed)
	for i, value := range st.fields() {
		f := &l.fields[i]
		word := binary.LittleEndian.Uint64(packed[f.offset:])
		binary.LittleEndian.PutUint64(packed[f.offset:], word|(value&f.mask)<<f.shift)
	}
	binary.LittleEndian.PutUint64(packed[l.size-pointSize:], uint64(st.point))
}

func (f *field) of(packed []byte) uint64 {
	return binary.LittleEndian.Uint64(packed[f.offset:])>>(f.shift%8)&f.mask | f.common
}

func pointOf(packed []byte) keyspace.Point {
	return keyspace.Point(binary.LittleEndian.Uint64(packed[len(packed)-pointSize:]))
}

// unpack reads a stub into st, and returns st.
func (l *layout) unpack(packed []byte, st *stub) *stub {
	f := &l.fields
	st.point = pointOf(packed)
	st.seq = record.SeqOf(f[editField].of(packed), f[renewalField].of(packed))
	st.at, st.until = uint32(f[atField].of(packed)), uint32(f[untilField].of(packed))
	st.packed = uint32(f[partyField].of(packed)<<partyShift | f[sizeField].of(packed))
	st.check, st.early = uint16(f[checkField].of(packed)), uint16(f[earlyField].of(packed))-1
	return st
}
