package folder

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/lanternway/lanternway/internal/files"
)

const (
	// entrySize is that of a stamp, a sum, a day and a checksum.
	entrySize = 4*8 + len(Sum{}) + 4 + 4
	// keepDays is how long the sum of a file that has gone is kept, in case its disk comes back.
	keepDays = 365
	// refreshDays is how stale an entry's day may be on disk, and spareEntries how many the file may have in vain.
	refreshDays, spareEntries = 30, 1000
)

// An index remembers the sum for each stamp, so that an unchanged file is not read again. It is only a cache: an entry
// that is lost or damaged costs one reading of its file. The file is a log of entries of a fixed size.
type index struct {
	path    string
	entries map[stamp]indexed
	// unwritten are the entries to be appended, and written counts those in the file.
	unwritten []byte
	written   int
	// stale says that the file should be written anew.
	stale bool
}

type indexed struct {
	sum Sum
	// day is when the file was last seen, counted from 1970.
	day uint32
}

func today() uint32 { return uint32(time.Now().Unix() / (24 * 60 * 60)) }

func readIndex(path string) (*index, error) {
	x := &index{path: path, entries: map[stamp]indexed{}}
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return x, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	in, b := bufio.NewReaderSize(f, 1<<16), make([]byte, entrySize)
	for {
		if _, err := io.ReadFull(in, b); err != nil {
			x.stale = x.stale || !errors.Is(err, io.EOF) // Entries after a torn one would be out of line.
			return x, nil
		}
		x.written++
		if s, e, whole := parseEntry(b); whole {
			x.entries[s] = e
		}
	}
}

func appendEntry(b []byte, s stamp, e indexed) []byte {
	start := len(b)
	for _, n := range []uint64{uint64(s.Size), uint64(s.Modified), uint64(s.Changed), s.ID} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	b = binary.BigEndian.AppendUint32(append(b, e.sum[:]...), e.day)
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b[start:]))
}

func parseEntry(b []byte) (s stamp, e indexed, whole bool) {
	number := func(i int) uint64 { return binary.BigEndian.Uint64(b[8*i:]) }
	s = stamp{int64(number(0)), int64(number(1)), int64(number(2)), number(3)}
	e = indexed{Sum(b[4*8:]), binary.BigEndian.Uint32(b[entrySize-8:])}
	return s, e, binary.BigEndian.Uint32(b[entrySize-4:]) == crc32.ChecksumIEEE(b[:entrySize-4])
}

func (x *index) find(s stamp) (Sum, bool) {
	e, known := x.entries[s]
	if known && e.day+refreshDays < today() {
		x.add(s, e.sum)
	}
	return e.sum, known
}

func (x *index) add(s stamp, sum Sum) {
	x.entries[s] = indexed{sum, today()}
	x.unwritten = appendEntry(x.unwritten, s, x.entries[s])
}

// forget is for a version of a file that another has replaced.
func (x *index) forget(s stamp) { delete(x.entries, s) }

// expire forgets the files that have not been seen for long. Call it only after a scan of the whole folder.
func (x *index) expire() {
	for s, e := range x.entries {
		if e.day+keepDays < today() {
			x.forget(s)
		}
	}
}

// flush does not wait for the disk, since a power cut costs only the last few sums.
func (x *index) flush() error {
	if x.stale || x.written > 2*len(x.entries)+spareEntries {
		return x.rewrite()
	}
	if len(x.unwritten) == 0 {
		return nil
	}
	f, err := os.OpenFile(x.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(x.unwritten)
	err = errors.Join(err, f.Close())
	x.written += len(x.unwritten) / entrySize
	x.unwritten = nil
	x.stale = err != nil
	return err
}

func (x *index) rewrite() error {
	x.unwritten = nil
	err := files.Replace(x.path, 0o600, func(f *os.File) error {
		out, b := bufio.NewWriterSize(f, 1<<16), make([]byte, 0, entrySize)
		for s, e := range x.entries {
			_, _ = out.Write(appendEntry(b, s, e)) // Flush returns the first error.
		}
		return out.Flush()
	})
	x.written = len(x.entries)
	x.stale = err != nil
	return err
}
