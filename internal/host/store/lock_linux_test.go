package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"
)

// Opening a named pipe blocks until its other end is opened, as a folder does on a disk that has stalled.
func TestADiskThatStallsIsNotTakenForAnotherNode(t *testing.T) {
	t.Parallel()
	lock, stalled := newFolderLock(t.TempDir()), filepath.Join(t.TempDir(), "pipe")
	check(t, unix.Mkfifo(stalled, 0o600))
	lock.folder = flock.New(stalled, flock.SetFlag(os.O_RDONLY))
	taken := make(chan error)
	go func() { taken <- lock.take() }()
	time.Sleep(2 * lockWait)
	other, err := os.OpenFile(stalled, os.O_RDWR, 0)
	check(t, err)
	defer other.Close()
	check(t, <-taken)
	check(t, lock.release())
}
