package store

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/lanternway/lanternway/internal/files"
)

// A folderLock keeps a second node out of a data folder. It locks the file "lock", and also the folder itself, since
// that file may be deleted.
type folderLock struct{ file, folder *flock.Flock }

func newFolderLock(dir string) folderLock {
	return folderLock{flock.New(filepath.Join(dir, files.LockName)), flock.New(dir, flock.SetFlag(os.O_RDONLY))}
}

// take fails with ErrInUse if another node has the folder at each of its tries, which are spread over lockWait. It
// counts tries and not time, since a machine that stalls for that long has shown nothing about the lock.
func (l folderLock) take() (err error) {
	const tries = 20
	for range tries {
		if err = l.try(); !errors.Is(err, ErrInUse) {
			break
		}
		time.Sleep(lockWait / tries)
	}
	if err != nil {
		_ = l.release() // The first error says more.
	}
	return err
}

func (l folderLock) try() error {
	// Windows and NFS cannot lock a folder, so its errors do not count.
	if ours, err := l.folder.TryLock(); !ours && err == nil {
		return ErrInUse
	}
	ours, err := l.file.TryLock()
	if !ours && err == nil {
		return ErrInUse
	}
	return err
}

func (l folderLock) release() error { return errors.Join(l.file.Close(), l.folder.Close()) }
