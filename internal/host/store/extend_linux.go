package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// extend adds zeros to a file, and takes the room for them on the disk. Writing them would double what a log writes.
func extend(file File, from, to int64) error {
	err := unix.Fallocate(int(file.Fd()), 0, from, to-from)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EINTR) {
		return writeZeros(file, from, to)
	}
	if err != nil {
		return &os.PathError{Op: "extend", Path: file.Name(), Err: err}
	}
	return nil
}
