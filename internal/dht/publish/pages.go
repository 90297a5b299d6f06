package publish

import (
	"encoding/binary"
	"sort"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/snug"
)

// pages has packed rows in order of point, with no pointer to any of them. A row is
//
//	point (8 bytes), the number of its class (varint), length (varint), its own bytes
type pages struct{ snug.Pages[byte] }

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
	after := sort.Search(len(ps.All), func(i int) bool { return pointIn(ps.All[i]) >= point })
	at := spot{page: max(after-1, 0)}
	for at.page < after && pointIn(ps.All[at.page][at.offset:]) < point {
		_, at = ps.read(at)
	}
	return at
}

func (ps *pages) insert(row packedRow) {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 128), uint64(row.point))
	b = append(binary.AppendUvarint(binary.AppendUvarint(b, uint64(row.class)), uint64(len(row.own))), row.own...)
	at := ps.seek(row.point)
	if ps.ends(at) && at.page > 0 {
		at = spot{at.page - 1, len(ps.All[at.page-1])}
	}
	ps.Insert(at.page, at.offset, b...)
}

// remove takes out the row at a spot.
func (ps *pages) remove(at spot) {
	ps.Remove(at.page, at.offset, rowSize(ps.All[at.page][at.offset:]))
}

func rowSize(b []byte) int {
	_, size := parseRow(b)
	return size
}
