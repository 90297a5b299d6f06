package files

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// fingerprintOf goes by the birth time, if the file system has one. No call can set that, and unlike the change time it
// stays when the owner, mode or security label changes.
func fingerprintOf(path string) (Fingerprint, error) {
	var x unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_MTIME|unix.STATX_BTIME, &x)
	if err == nil && x.Mask&unix.STATX_BTIME != 0 {
		birth := fmt.Sprintf("%d %d.%d", lasting(path, x.Ino), x.Btime.Sec, x.Btime.Nsec)
		return Fingerprint{birth, fmt.Sprintf("%d.%d", x.Mtime.Sec, x.Mtime.Nsec)}, nil
	}
	var st unix.Stat_t
	err = unix.Stat(path, &st)
	found := Fingerprint{Changed: fmt.Sprint(st.Ctim.Nano())}
	if inode := lasting(path, st.Ino); inode != 0 {
		found.Birth = fmt.Sprint(inode)
	}
	return found, err
}

// lasting returns a file's inode number, or 0 unless its file system is known to keep those from one mount to the next.
func lasting(path string, inode uint64) uint64 {
	var fs unix.Statfs_t
	if unix.Statfs(path, &fs) != nil {
		return 0
	}
	switch uint32(fs.Type) { //nolint:gosec // The field's type depends on the processor.
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC:
		return inode
	}
	return 0
}
