//go:build unix

package fetch

import (
	"errors"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// tryLock reports whether no other process has the lock on f. Where there are no locks, none has.
func tryLock(f *os.File) bool {
	return !errors.Is(unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// roomFor returns the free bytes on f's disk.
func roomFor(f *os.File) int64 {
	var system unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &system) != nil || system.Blocks == 0 {
		return math.MaxInt64
	}
	return int64(min(float64(system.Bavail)*float64(system.Bsize), 1<<62))
}
