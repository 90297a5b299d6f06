package publish

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/snug"
)

// pages has packed rows in order of point, with no pointer to any of them. A row is
//
//	point (8 bytes), the number of its class (varint), length (varint), its own bytes
type pages struct {
	snug.Pages[byte]
	// finger is the last row that a seek has passed. Most seeks are for one of the next few.
	finger spot
}

// A packedRow is one of those. Its bytes are lent until the pages next change.
type packedRow struct {
	point keyspace.Point
	class int
	own   []byte
}

// A spot is where a row begins, or the end if its page does not exist.
type spot struct{ page, offset int }

func pointIn(row []byte) keyspace.Point { return keyspace.Point(binary.BigEndian.Uint64(row)) }

// parseRow returns the row with which b begins, and its size.
func parseRow(b []byte) (packedRow, int) {
	class, classSize := binary.Uvarint(b[8:])
	length, lengthSize := binary.Uvarint(b[8+classSize:])
	head := 8 + classSize + lengthSize
	return packedRow{pointIn(b), int(class), b[head:][:length]}, head + int(length)
}

func (ps *pages) ends(at spot) bool { return at.page >= len(ps.All) }

// read returns the row at a spot, and where the next one begins.
func (ps *pages) read(at spot) (packedRow, spot) {
	row, size := parseRow(ps.All[at.page][at.offset:])
	if at.offset+size == len(ps.All[at.page]) {
		return row, spot{page: at.page + 1}
	}
	return row, spot{at.page, at.offset + size}
}

// seek returns the spot of the first row from a point on.
func (ps *pages) seek(point keyspace.Point) spot {
	after := ps.pagesBefore(point)
	at := spot{page: max(after-1, 0)}
	if after > 0 && ps.finger.page == at.page && ps.pointAt(ps.finger) < point {
		at = ps.finger
	}
	for at.page < after && ps.pointAt(at) < point {
		ps.finger = at
		_, at = ps.read(at)
	}
	return at
}

// pagesBefore counts those that begin before a point.
func (ps *pages) pagesBefore(point keyspace.Point) int {
	return sort.Search(len(ps.All), func(i int) bool { return pointIn(ps.All[i]) >= point })
}

func (ps *pages) pointAt(at spot) keyspace.Point { return pointIn(ps.All[at.page][at.offset:]) }

func appendRow(b []byte, row packedRow) []byte {
	b = binary.BigEndian.AppendUint64(b, uint64(row.point))
	return append(binary.AppendUvarint(binary.AppendUvarint(b, uint64(row.class)), uint64(len(row.own))), row.own...)
}

// insert adds rows, and sorts the slice. All that belong in one page go in together.
func (ps *pages) insert(rows []packedRow) {
	slices.SortStableFunc(rows, func(a, b packedRow) int { return cmp.Compare(a.point, b.point) })
	ps.finger = spot{}
	var merged []byte
	for len(rows) > 0 {
		page := max(ps.pagesBefore(rows[0].point)-1, 0)
		var old []byte
		if page < len(ps.All) {
			old = ps.All[page]
		}
		last := keyspace.All.Last
		if page+1 < len(ps.All) {
			last = pointIn(ps.All[page+1])
		}
		for merged = merged[:0]; len(rows) > 0 && rows[0].point <= last; rows = rows[1:] {
			before := 0
			for before < len(old) && pointIn(old[before:]) < rows[0].point {
				before += rowSize(old[before:])
			}
			merged, old = appendRow(append(merged, old[:before]...), rows[0]), old[before:]
		}
		merged = append(merged, old...)
		ps.Replace(page, merged)
	}
}

// remove takes out the row at a spot.
func (ps *pages) remove(at spot) {
	size := rowSize(ps.All[at.page][at.offset:])
	dealt := ps.Remove(at.page, at.offset, size)
	if dealt || ps.finger.offset >= at.offset {
		ps.finger = spot{}
	}
}

func rowSize(b []byte) int {
	if b[8]|b[9] < 0x80 {
		return 10 + int(b[9]) // Both varints are single bytes, as in nearly every row.
	}
	_, size := parseRow(b)
	return size
}
