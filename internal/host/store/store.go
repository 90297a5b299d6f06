// Package store keeps a peer's entries on disk, in one append-only log.
//
// The core holds everything in memory, so all that it needs of a disk is to
// have writes made durable in order, and to get them back at the next start.
// There are two exceptions. A busy reader's older marks go to an archive beside the log,
// and the records of a large holder to a vault.
// journal/store.md says why a log does that better than a database.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/files"
)

// Name is the name of the log in a data folder.
const Name = "store"

// A damaged log that the operator has given this suffix is salvaged at the next start, and then gets the other.
const damagedSuffix, salvagedSuffix = ".damaged", ".salvaged"

// The ways in which Open can fail, beside those of the file system.
var (
	ErrInUse   = errors.New("the data folder is in use")
	ErrNewer   = errors.New("the data folder is of a newer release")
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
	// compactFrame is about how much of a compacted log goes in one frame. A bad sector costs the whole of each frame that it touches.
	compactFrame = sector / 2
	// lockWait gives a node that was just killed the time to die.
	lockWait = time.Second
)

// A Store is one peer's disk. It is not safe for concurrent use.
type Store struct {
	system System
	path   string
	folder *files.Folder
	lock   folderLock
	// locked is the lock's file, as it was when it was locked.
	locked fs.FileInfo

	file File // nil if it could not be opened again after compaction
	head head
	// onDisk is the head as the file has it, which may claim less. birth is the file's. Both are zero if unknown.
	onDisk head
	birth  string
	// blank says that Open has made the log from nothing, and that it has had no entry since.
	blank bool
	size  int64 // of the file, with the reserve
	live  int64 // what the log would shrink to, when that was last known
	// damaged says that the log could not be read back, and lost that the whole folder may have been away since it was locked.
	damaged, lost bool

	// compaction is nil unless one has paused.
	compaction *compaction
	vault      vault
	seal       seal
	// failedFolds counts the tries in a row at which a part of the archive could not be read.
	failedFolds int
}

// Open locks dir and returns its store, which it has checked for damage.
func Open(dir string) (*Store, error) { return OpenOn(OS{}, dir) }

// OpenUnsealed is Open for a light client, which has no use for knowing a copy and is spared the syncs of a seal.
func OpenUnsealed(dir string) (*Store, error) { return openUnsealed(OS{}, dir) }

// OpenOn is Open on any System.
func OpenOn(system System, dir string) (*Store, error) {
	s, err := openUnsealed(system, dir)
	if err == nil {
		s.checkSeal()
	}
	return s, err
}

func openUnsealed(system System, dir string) (*Store, error) {
	folder, err := files.Hold(dir)
	if err != nil {
		return nil, err
	}
	s := &Store{system: system, path: filepath.Join(dir, Name), folder: folder, seal: newSeal()}
	switch err = s.takeLock(); {
	case errors.Is(err, ErrInUse):
		err = fmt.Errorf("%w: another node runs in %s; stop it, or give this one a folder of its own", ErrInUse, dir)
	case err != nil:
		err = fmt.Errorf("cannot lock the data folder: %w", err)
	case files.Absent(s.path):
		err = s.begin()
	}
	if err == nil {
		err = s.reopen()
	}
	if err == nil {
		err = s.upgrade()
	}
	if err == nil {
		err = s.vault.open(system, filepath.Join(dir, VaultName))
	}
	if err != nil {
		return nil, errors.Join(err, s.release())
	}
	return s, nil
}

// begin makes a log where there is none, with what can be salvaged of an earlier one.
func (s *Store) begin() error {
	old, err := readDamaged(s.system, s.path+damagedSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		s.blank = true
		return s.replace(func(func(dht.Entry)) error { return nil })
	}
	if err == nil {
		err = s.replace(func(keep func(dht.Entry)) error {
			defer keep(disk.Forgot(true))
			defer keep(disk.Copied(true)) // Lost frames bring earlier entries back, as a backup does.
			return errors.Join(salvage(old, keep), s.coverArchive(keep))
		})
	}
	if err != nil {
		return err
	}
	return os.Rename(s.path+damagedSuffix, s.path+salvagedSuffix)
}

// Read calls keep with each entry. It gives one at a time, since all those of a full store would be most of a node's memory.
func (s *Store) Read(keep func(dht.Entry)) error {
	if err := s.readLog(s.seal.forCore(keep)); err != nil {
		return err
	}
	return s.vault.read(keep)
}

// readLog only checks the log if keep is nil.
func (s *Store) readLog(keep func(dht.Entry)) (err error) {
	defer func() { s.damaged, s.lost = err != nil, s.lost || err != nil }()
	file, err := s.system.Open(s.path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	s.size = info.Size()
	was := s.head
	if log := io.NewSectionReader(file, 0, s.size); keep == nil {
		s.head, err = scan(log, func(_ uint32, w write) {
			if was.end == 0 && isSeal(disk.Shelf(w.shelf), string(w.key)) {
				s.seal.logged = string(w.value)
			}
		})
	} else {
		s.live = 0
		s.head, err = replay(log, func(e dht.Entry) {
			s.live += int64(entriesSize(e))
			keep(e)
		})
	}
	if err == nil && was.end > 0 && (s.head.seed != was.seed || s.head.end < was.end) {
		err = damage("it lacks what was last written to it")
	}
	if was.end > 0 {
		s.head = was // Whatever lies beyond is of a write that failed, and may be in the system's cache alone.
	}
	if failure, ok := errors.AsType[*fs.PathError](err); ok && failure.Op == "read" {
		err = damage(fmt.Sprintf("a part of it cannot be read (%v), unless the disk was only away, which another start will show", failure.Err))
	}
	if d, ok := errors.AsType[damage](err); ok {
		return fmt.Errorf("%w: %w; check the disk, then move %s to %s and start again: the node keeps all that can still be read. "+
			"Then see in `lanternway list` whether it provides what it should", ErrCorrupt, d, s.path, s.path+damagedSuffix)
	}
	if errors.Is(err, errFormat) {
		return Newer(filepath.Dir(s.path), err)
	}
	return err
}

// Check reads the log back. If that fails, s is Damaged.
func (s *Store) Check() {
	if s.file == nil {
		return
	}
	if h, err := scan(io.NewSectionReader(s.file, 0, s.head.end), func(uint32, write) {}); err != nil || h != s.head || !s.inPlace() {
		s.damaged, s.lost, _ = true, true, s.closeFile()
		return
	}
	_ = s.vault.putBack() // The next check tries again.
}

// Damaged reports whether the log could not be read back. Then it takes no writes until it is replaced.
func (s *Store) Damaged() bool { return s.damaged }

// Replace makes the log one that holds just entries. Any for the vault or the archive are durable there before the old
// log goes, since that may have the only other copy.
func (s *Store) Replace(entries iter.Seq[dht.Entry]) error {
	_ = s.closeFile() // Nothing in it is needed any more.
	s.lost, s.blank = true, false
	if err := s.regain(); err != nil {
		return err
	}
	err := s.replace(func(keep func(dht.Entry)) error {
		if s.seal.logged != "" {
			keep(sealEntry(s.seal.logged))
		}
		var beside []dht.Entry
		for e := range entries {
			if besideLog(e) {
				beside = append(beside, e)
			} else {
				keep(e)
			}
		}
		return s.writeBeside(beside)
	})
	if err != nil {
		return err
	}
	return errors.Join(s.vault.putBack(), s.reopen())
}

// Write makes entries durable: first those of the vault, and then the others, all or none.
// If it fails, it may be tried again.
func (s *Store) Write(entries []dht.Entry) error {
	if err := s.reopen(); err != nil {
		return err
	}
	if err := s.checkPlace(); err != nil {
		return err
	}
	s.blank = s.blank && len(entries) == 0
	if slices.ContainsFunc(entries, besideLog) {
		err := s.writeBeside(entries)
		entries = slices.DeleteFunc(slices.Clone(entries), besideLog)
		if err != nil || len(entries) == 0 {
			return s.failed(err)
		}
	}
	if news := s.seal.news(); len(news) > 0 {
		entries = append(news, entries...)
	}
	frame := s.head.frame(entries)
	_, err := s.file.WriteAt(frame, s.head.end)
	if err == nil {
		err = s.file.Sync()
	}
	if err != nil {
		return s.failed(err)
	}
	if err := s.checkPlace(); err != nil {
		return err
	}
	s.head.end += int64(len(frame))
	s.size = max(s.size, s.head.end)
	// The head follows the sync, so it never claims more than is durable. It may
	// claim less, so it needs no sync of its own and its failure loses nothing.
	if _, err := s.file.WriteAt(s.head.bytes(), 0); err == nil {
		s.onDisk = s.head
	}
	s.sealLogged()
	return nil
}

func besideLog(e dht.Entry) bool { return e.Shelf == disk.Vault || inArchive(e) }

// writeBeside makes those of entries durable that are for the vault or the archive.
func (s *Store) writeBeside(entries []dht.Entry) error {
	if err := s.vault.writeOrSpare(entries); err != nil {
		return err
	}
	for _, e := range entries {
		if f, ok := disk.FoldIn(e); ok {
			if err := s.fold(f); err != nil {
				return err
			}
		}
	}
	return nil
}

// Tidy does what need not hold up a Write: it tops up the reserve, and compacts
// the log once two thirds of it may be dead. An error means that the disk is full or
// failing, and that Write will go on working for a while at best.
func (s *Store) Tidy() error {
	if time.Since(s.seal.tried) > sealPeriod {
		s.reseal()
	}
	if err := s.reopen(); err != nil {
		return err
	}
	if s.compaction != nil || s.head.end > 3*s.live+slack {
		if err := s.compact(); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.tidyVault(), s.folder.CheckRoom()); err != nil {
		return err
	}
	if s.size >= s.head.end+reserve {
		return nil
	}
	if err := s.checkPlace(); err != nil {
		return err
	}
	size := s.head.end + reserve + growth
	err := extend(s.file, s.size, size)
	if err == nil {
		s.size = size
	}
	return s.failed(err)
}

func writeZeros(file File, from, to int64) error {
	_, err := file.WriteAt(make([]byte, to-from), from)
	return err
}

// failed closes the log after any error but a full disk. A disk that has gone away and come back takes only files that are opened anew.
func (s *Store) failed(err error) error {
	if err != nil && !files.IsFull(err) {
		s.lost, _ = true, s.closeFile()
	}
	return err
}

// Close releases the folder.
func (s *Store) Close() error {
	s.reseal() // So any copy that was made while it was open is outdated.
	return s.release()
}

func (s *Store) release() error {
	defer s.folder.Release()
	return errors.Join(s.closeFile(), s.vault.close(), s.lock.release())
}

// Newer returns the error for a store in dir that is whole, and that this release cannot make sense of for the given reason.
func Newer(dir string, reason error) error {
	return fmt.Errorf("%w: %w; nothing in %s is damaged, so leave it as it is and run the release that last used it", ErrNewer, reason, dir)
}

// reopen opens the log, unless it is open.
func (s *Store) reopen() error {
	if s.file != nil {
		return nil
	}
	if err := s.regain(); err != nil {
		return err
	}
	file, err := s.system.Open(s.path, os.O_RDWR)
	if err != nil {
		s.damaged, s.lost = s.damaged || errors.Is(err, fs.ErrNotExist), true
		return err
	}
	if err = s.readLog(nil); err == nil {
		err = s.confirm(file)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return nil
}

// confirm makes the log durable as it has been read, and then uses file for it. Its last frames, or its very name, may
// be in the system's cache alone.
func (s *Store) confirm(file File) error {
	written, err := headOf(io.NewSectionReader(file, 0, headSize))
	if err != nil {
		return err
	}
	err = errors.Join(writeAgain(file, written.end, s.head.end), s.system.SyncFolder(filepath.Dir(s.path)))
	if err == nil {
		s.use(file, written)
	}
	return err
}

func (s *Store) closeFile() (err error) {
	if c := s.compaction; c != nil {
		s.compaction = nil
		c.abandon()
	}
	if s.file != nil {
		err, s.file = s.file.Close(), nil
	}
	return err
}
