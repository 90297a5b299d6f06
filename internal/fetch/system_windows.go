package fetch

import (
	"errors"
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// tryLock reports whether no other process has the lock on f. Where there are no locks, none has.
func tryLock(f *os.File) bool {
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	beyondTheEnd := &windows.Overlapped{OffsetHigh: math.MaxInt32}
	err := windows.LockFileEx(windows.Handle(f.Fd()), flags, 0, 1, 0, beyondTheEnd)
	return !errors.Is(err, windows.ERROR_LOCK_VIOLATION)
}

// roomFor returns the free bytes on f's disk.
func roomFor(f *os.File) int64 {
	var free uint64
	dir, err := windows.UTF16PtrFromString(filepath.Dir(f.Name()))
	if err != nil || windows.GetDiskFreeSpaceEx(dir, &free, nil, nil) != nil {
		return math.MaxInt64
	}
	return int64(min(free, 1<<62))
}
