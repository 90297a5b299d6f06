package marks

import (
	"encoding/binary"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/record"
)

// A mark's entry on disk is laid out like this, with numbers big-endian:
//
//	key:   the markKey
//	value: format (1), number (8), owner (8), time of issue (8), and then for a floor the
//	       number of the last fold (8), or for any other mark its record, if that is kept
//
// Releases of protocol 2 wrote no format and no time, and a number that is both the edit and the time. That begins
// with a zero, which no format is. The first wrote nothing after the number, and the second nothing after the owner.
const (
	markFormat = 1
	numberSize = 8
)

func (m *Marks) entry(of mark) disk.Entry {
	value := binary.BigEndian.AppendUint64([]byte{markFormat}, of.Seq)
	value = binary.BigEndian.AppendUint64(value, uint64(of.Owner))
	value = binary.BigEndian.AppendUint64(value, of.Issued)
	if of.Key.isFloor() {
		value = binary.BigEndian.AppendUint64(value, m.folds)
	}
	return disk.Entry{Shelf: disk.Marks, Key: string(of.Key[:]), Value: string(value) + m.set.kept[of.Key].record.Signed()}
}

// Entries returns what m has on disk.
func (m *Marks) Entries() (entries []disk.Entry) {
	all := m.set.All()
	entries = make([]disk.Entry, 0, len(all))
	for _, mark := range all {
		entries = append(entries, m.entry(mark))
	}
	return entries
}

// Restore takes an entry that an earlier life wrote.
func (m *Marks) Restore(e disk.Entry) error {
	if len(e.Key) != len(markKey{}) || len(e.Value) < numberSize {
		return disk.ErrShort
	}
	rest := e.Value
	next := func() (n uint64) {
		if len(rest) >= numberSize {
			n, rest = binary.BigEndian.Uint64([]byte(rest[:numberSize])), rest[numberSize:]
		}
		return n
	}
	was := mark{Key: markKey([]byte(e.Key))}
	if rest[0] == markFormat {
		rest = rest[1:]
		was.level = level{Seq: next(), Owner: record.Tag(next()), Issued: next()}
	} else {
		edit := next()
		was.level = level{Seq: record.SeqOf(edit, 0), Owner: record.Tag(next()), Issued: edit}
	}
	m.set.Restore(was)
	if was.Key.isFloor() {
		m.folds = max(m.folds, next())
	} else if r, err := record.Parse(rest); err == nil {
		m.set.Keep(r, func(mark) int { return 0 })
	}
	return nil
}
