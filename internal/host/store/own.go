package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/files"
)

// A store writes only to the folder that it opened, and replaces only a log that it has written itself. Anything else
// at its path was put there by a mount or a restore, and may be the only copy.

var errGone = errors.New("the store or its lock has been deleted or replaced")

// Folder returns the folder that s has locked.
func (s *Store) Folder() *files.Folder { return s.folder }

// Glance makes s Damaged unless it is in place. It reads next to nothing, so an idle node can afford it.
func (s *Store) Glance() {
	if s.file != nil && !s.inPlace() {
		s.damaged, s.lost, _ = true, true, s.closeFile()
	}
}

// Cramped reports whether another file of the folder has found the disk full. Tidy then looks for itself.
func (s *Store) Cramped() bool { return s.folder.Cramped() }

// checkPlace is Glance for an open log, and fails if that has closed it.
func (s *Store) checkPlace() error {
	s.Glance()
	if s.file == nil {
		return errGone
	}
	return nil
}

// inPlace reports whether the next start would find the file that is being written to, the lock that guards it, and the
// identity that it belongs to. cp writes over a file without replacing it, which only the head shows.
func (s *Store) inPlace() bool {
	open, _ := s.file.Stat()
	if !names(s.path, open) || !names(s.lock.file.Path(), s.locked) || s.folder.Check() != nil {
		return false
	}
	found, err := headOf(io.NewSectionReader(s.file, 0, headSize))
	return err == nil && (found == s.onDisk || found == s.head)
}

func names(path string, file fs.FileInfo) bool {
	named, err := os.Stat(path)
	return err == nil && os.SameFile(named, file)
}

// takeLock locks the folder, anew if it was locked before.
func (s *Store) takeLock() error {
	if s.locked != nil {
		_ = s.lock.release() // It may have died with the disk.
	}
	s.lock = newFolderLock(filepath.Dir(s.path))
	if err := s.lock.take(); err != nil {
		return err
	}
	s.locked, _ = os.Stat(s.lock.file.Path())
	return s.folder.NoteLock()
}

// use makes file the open log.
func (s *Store) use(file File, onDisk head) {
	found, _ := files.FingerprintOf(s.path) // Without it, only the contents tell the log from another.
	s.file, s.onDisk, s.birth = file, onDisk, found.Birth
}

// regain locks the folder again after a failure, if it is still the node's own.
func (s *Store) regain() error {
	if !s.lost {
		return nil
	}
	if err := s.checkOwn(); err != nil {
		return err
	}
	if err := s.takeLock(); err != nil {
		return err
	}
	s.lost = false
	return nil
}

// checkOwn fails unless the folder is the one that was opened, and has no log but one that s has written.
func (s *Store) checkOwn() error {
	err := s.folder.Check()
	if err == nil {
		if !files.Absent(s.path) {
			err = s.checkOwnLog()
		}
		s.folder.NoteStore(err)
	}
	s.lost = s.lost || err != nil
	return err
}

// checkOwnLog knows a sound log by its seal, since a copy that has run elsewhere has the same seed. It knows a damaged
// one by its file and its head, since a backup that is being unpacked or copied looks damaged too.
func (s *Store) checkOwnLog() error {
	foreign := files.NotOurs("%s is not the store that this node has written, as after a restore", s.path)
	file, err := s.system.Open(s.path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	log, err := wholeOf(file)
	if err != nil {
		return err
	}
	if log.Size() < headSize && hasWriter(file) {
		return foreign // Only its writer tells a copy that has just begun from a log that was truncated.
	}
	if h, err := headOf(log); err == nil && s.onDisk.end > 0 {
		// Damage makes no sound head. One that the file is too short for is that of a copy under way.
		isArriving := h.end > log.Size() && h != s.onDisk && h != s.head
		if isArriving || h.seed != s.onDisk.seed {
			return foreign
		}
	}
	sealed := ""
	_, unsound := scan(log, func(_ uint32, w write) {
		if isSeal(disk.Shelf(w.shelf), string(w.key)) {
			sealed = string(w.value)
		}
	})
	isOwn := sealed == s.seal.logged || strings.HasPrefix(sealed, s.seal.prefix)
	if unsound != nil {
		found, err := files.FingerprintOf(s.path)
		if err != nil {
			return err
		}
		isOwn = s.birth == "" || found.Birth == s.birth
	}
	if !isOwn {
		return foreign
	}
	return nil
}

// Abandon is Close for a start that has failed. If Open has made the log, and nothing has been written to it, the
// folder is left as it was found.
func (s *Store) Abandon() error {
	if !s.blank || s.file == nil || !s.inPlace() {
		return s.Close()
	}
	// Windows deletes no open file. Elsewhere the lock on the folder itself keeps other nodes out to the end.
	err := errors.Join(s.closeFile(), s.lock.file.Close())
	s.removeSeals("")
	return errors.Join(err, files.Remove(s.path), files.Remove(s.lock.file.Path()), s.release())
}
