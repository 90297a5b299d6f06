package files

import (
	"errors"
	"os"
	"runtime"
	"syscall"
)

// The file probeName is written and deleted to see whether a disk that was full has probeSize bytes of room again.
const probeName, probeSize = "probe", 64 << 10

// IsFull reports whether an error says that the disk has no room.
func IsFull(err error) bool {
	if runtime.GOOS == "windows" {
		const handleDiskFull, diskFull syscall.Errno = 39, 112
		return errors.Is(err, handleDiskFull) || errors.Is(err, diskFull)
	}
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// Cramped reports whether any file in f has found no room since CheckRoom last passed. The store has a reserve, and
// would not notice for long.
func (f *Folder) Cramped() bool { return f.cramped.Load() }

// CheckRoom fails if f is Cramped and still has no room.
func (f *Folder) CheckRoom() error {
	if !f.cramped.Swap(false) {
		return nil
	}
	err := Replace(f.path(probeName), 0o600, func(probe *os.File) error {
		_, err := probe.Write(make([]byte, probeSize))
		return err
	})
	if err != nil {
		return err
	}
	return Remove(f.path(probeName))
}

// noteIfFull returns the error of a write to path, after making its Folder Cramped if that is the cause.
func noteIfFull(path string, err error) error {
	if IsFull(err) {
		for _, f := range holdersOf(path) {
			f.cramped.Store(true)
		}
	}
	return err
}
