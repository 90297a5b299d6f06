// Package store keeps a peer's entries on disk, in one append-only log.
//
// The core holds everything in memory, so all that it needs of a disk is to
// have writes made durable in order, and to get them back at the next start.
// journal/store.md says why a log does that better than a database.
package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/peer"
)

// Name is the name of the log in a data folder.
const Name = "store"

// The ways in which Open can fail, beside those of the file system.
var (
	ErrInUse   = errors.New("the data folder is in use")
	ErrCorrupt = errors.New("the store is corrupt")
)

const (
	// reserve is how much disk the log holds beyond its end. When the disk fills
	// up, that is room to remember about 7,000 more sequence numbers.
	reserve = 256 << 10
	// growth is how much more the log takes at a time.
	growth = 64 << 10
	// slack keeps a small log from being compacted all the time.
	slack = 512 << 10
	// lockWait gives a node that was just killed the time to die.
	lockWait = time.Second
)

// A Store is one peer's disk. It is not safe for concurrent use.
type Store struct {
	path string
	lock *flock.Flock

	file *os.File // nil if it could not be opened again after compaction
	head head
	size int64 // of the file, with the reserve
	live int64 // what the log would shrink to, when that was last known
}

// Open locks dir and returns its store, with the entries in it.
func Open(dir string) (*Store, []peer.Entry, error) {
	s := &Store{path: filepath.Join(dir, Name), lock: flock.New(filepath.Join(dir, "lock"))}
	ctx, cancel := context.WithTimeout(context.Background(), lockWait)
	defer cancel()
	_, err := s.lock.TryLockContext(ctx, lockWait/20)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, nil, fmt.Errorf("%w: another node runs in %s; stop it, or give this one a folder of its own", ErrInUse, dir)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("cannot lock the data folder: %w", err)
	}

	if _, err = os.Stat(s.path); errors.Is(err, fs.ErrNotExist) {
		err = s.replace(nil)
	}
	var entries []peer.Entry
	if err == nil {
		entries, err = s.open()
	}
	if err != nil {
		return nil, nil, errors.Join(err, s.Close())
	}
	return s, entries, nil
}

// Write makes entries durable, all or none. If it fails, it may be tried again.
func (s *Store) Write(entries []peer.Entry) error {
	if err := s.reopen(); err != nil {
		return err
	}
	frame := s.head.frame(entries)
	if _, err := s.file.WriteAt(frame, s.head.end); err != nil {
		return err
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	s.head.end += int64(len(frame))
	s.size = max(s.size, s.head.end)
	// The head follows the sync, so it never claims more than is durable. It may
	// claim less, so it needs no sync of its own and its failure loses nothing.
	_, _ = s.file.WriteAt(s.head.bytes(), 0)
	return nil
}

// Tidy does what need not hold up a Write: it tops up the reserve, and compacts
// the log once half of it may be dead. An error means that the disk is full or
// failing, and that Write will go on working for a while at best.
func (s *Store) Tidy() error {
	if err := s.reopen(); err != nil {
		return err
	}
	if s.head.end > 2*s.live+slack {
		if err := s.compact(); err != nil {
			return err
		}
	}
	if s.size >= s.head.end+reserve {
		return nil
	}
	size := s.head.end + reserve + growth
	_, err := s.file.WriteAt(make([]byte, size-s.size), s.size)
	if err == nil {
		s.size = size
	}
	return err
}

// Close releases the folder.
func (s *Store) Close() error { return errors.Join(s.closeFile(), s.lock.Close()) }

// Corrupt returns the error for a store in dir that is damaged in the given way.
func Corrupt(dir string, damage error) error {
	return fmt.Errorf("%w: %w; check the disk, then move %s away and start again: "+
		"the node keeps its identity, but must be told again what it provides", ErrCorrupt, damage, filepath.Join(dir, Name))
}

// open opens the log, and returns what it holds.
func (s *Store) open() ([]peer.Entry, error) {
	file, err := os.OpenFile(s.path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	// A node that was killed may have left frames, or the log's very name, in
	// the system's cache alone. From here on they count as durable.
	entries, err := s.read()
	if err = errors.Join(err, file.Sync(), files.SyncFolder(filepath.Dir(s.path))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s.file = file
	return entries, nil
}

func (s *Store) read() ([]peer.Entry, error) {
	log, err := os.ReadFile(s.path)
	if err != nil {
		return nil, err
	}
	h, entries, err := replay(log)
	if err != nil {
		return nil, Corrupt(filepath.Dir(s.path), err)
	}
	s.head, s.size, s.live = h, int64(len(log)), int64(entriesSize(entries))
	return entries, nil
}

func (s *Store) reopen() (err error) {
	if s.file == nil {
		_, err = s.open()
	}
	return err
}

func (s *Store) closeFile() (err error) {
	if s.file != nil {
		err, s.file = s.file.Close(), nil
	}
	return err
}

// compact closes the log first, because Windows cannot replace an open file,
// and so that nothing more is written to one that turns out to be damaged.
func (s *Store) compact() error {
	if err := s.closeFile(); err != nil {
		return err
	}
	entries, err := s.read()
	if err != nil {
		return err
	}
	return errors.Join(s.replace(entries), s.reopen())
}

// replace makes the log one that holds just entries.
func (s *Store) replace(entries []peer.Entry) error {
	h := newHead()
	frame := h.frame(entries)
	h.end += int64(len(frame))
	return files.Replace(s.path, 0o600, func(f *os.File) error {
		if _, err := f.WriteAt(h.bytes(), 0); err != nil {
			return err
		}
		_, err := f.WriteAt(frame, headSize)
		return err
	})
}
