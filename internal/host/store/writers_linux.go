package store

import (
	"errors"

	"golang.org/x/sys/unix"
)

// hasWriter reports whether file is known to be open for writing, which is when the kernel grants no read lease on it.
func hasWriter(file File) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // Closing the file ends it too.
	}
	return errors.Is(err, unix.EAGAIN) && isLocal(file)
}

// isLocal reports whether file is on no network drive. Those refuse a lease for their own reasons too.
func isLocal(file File) bool {
	var system unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &system) != nil {
		return false
	}
	switch uint32(system.Type) {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC:
		return false
	}
	return true
}
