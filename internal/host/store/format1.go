package store

// A log of format 1 has some entries in two parts, and some on a shelf of their own. It stays so until it
// is next compacted, since opening it changes only the digit in its head.

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/disk"
)

const (
	magic1 = family + "1\n"
	// laterPeers has entries of disk.Peers.
	laterPeers = 254
	// An annex has the bytes that go before and after the value of the next entry in its frame. It has no key.
	// A compaction by the first release may have moved it, so it names that entry by a checksum.
	//
	//	value: checksum of the entry's key and value (4), how many go before (1), bytes
	annex, annexHead = 255, 5
)

// rejoin returns a function that takes the writes of a frame, and gives visit each entry whole and on its own shelf.
func rejoin(visit func(write)) func(write) {
	var last []byte
	return func(w write) {
		extra := last
		if last = nil; w.shelf == annex {
			last = w.value
			return
		}
		if w.shelf == laterPeers {
			w.shelf = uint8(disk.Peers)
		}
		if len(extra) > annexHead && binary.BigEndian.Uint32(extra) == checksum(w.key, w.value) {
			cut := min(annexHead+int(extra[annexHead-1]), len(extra))
			w.value = slices.Concat(extra[annexHead:cut], w.value, extra[cut:])
		}
		visit(w)
	}
}

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

// upgrade gives a log of format 1 the present head, so that no earlier release misreads what is written from now on.
func (s *Store) upgrade() error {
	start := make([]byte, len(magic1))
	if _, err := s.file.ReadAt(start, 0); err != nil || string(start) != magic1 {
		return err
	}
	if err := s.dropOutdatedArchive(); err != nil {
		return err
	}
	if _, err := s.file.WriteAt(s.head.bytes(), 0); err != nil {
		return err
	}
	return s.file.Sync()
}

// dropOutdatedArchive removes the archive unless the release that last wrote to the log was one that kept it. Such a
// release ended each frame with an empty entry. An earlier one may have returned versions that the archive lacks.
func (s *Store) dropOutdatedArchive() error {
	if _, err := os.Stat(s.archivePath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	kept := false
	log := io.NewSectionReader(s.file, 0, s.head.end)
	_, err := scan(log, func(_ uint32, w write) { kept = w.shelf == uint8(disk.Archive) })
	if err != nil || kept {
		return err
	}
	if err := os.Remove(s.archivePath()); err != nil {
		return err
	}
	return s.system.SyncFolder(filepath.Dir(s.path))
}
