package store

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// A folderLock keeps a second node out of a data folder. It locks the file "lock", and also the folder itself, since
// that file may be deleted.
type folderLock struct{ file, folder *flock.Flock }

func newFolderLock(dir string) folderLock {
	return folderLock{flock.New(filepath.Join(dir, "lock")), flock.New(dir, flock.SetFlag(os.O_RDONLY))}
}

// take fails with ErrInUse if another node has the folder for all of lockWait.
func (l folderLock) take() error {
	ctx, cancel := context.WithTimeout(context.Background(), lockWait)
	defer cancel()
	// Windows and NFS cannot lock a folder, so its other errors do not count.
	_, err := l.folder.TryLockContext(ctx, lockWait/20)
	if !errors.Is(err, context.DeadlineExceeded) {
		_, err = l.file.TryLockContext(ctx, lockWait/20)
	}
	if err == nil {
		return nil
	}
	_ = l.release() // The first error says more.
	if errors.Is(err, context.DeadlineExceeded) {
		return ErrInUse
	}
	return err
}

func (l folderLock) release() error { return errors.Join(l.file.Close(), l.folder.Close()) }
