package folder

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxWatchedFiles is no limit, since inotify watches only directories.
const maxWatchedFiles = math.MaxInt

// openFlags keep a pipe that has taken a file's place from blocking its reader.
const openFlags = os.O_RDONLY | unix.O_NONBLOCK

func changeAndInode(info fs.FileInfo) (changed int64, inode uint64) {
	stat := info.Sys().(*syscall.Stat_t)
	return stat.Ctim.Nano(), stat.Ino
}

func hasHiddenFlag(fs.FileInfo) bool { return false }

// makeUpInodes are the file systems that number their files anew at each mount.
var makeUpInodes = []uint32{
	unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC,
}

func hasLastingInodes(dir *os.File) bool {
	var system unix.Statfs_t
	return unix.Fstatfs(int(dir.Fd()), &system) == nil && !slices.Contains(makeUpInodes, uint32(system.Type))
}

// hasWriter reports whether a program has f open for writing, which is when the kernel refuses a read lease. It grants
// leases only to root and to a file's owner, so for anyone else the answer is no.
func hasWriter(f *os.File) bool {
	fd := f.Fd()
	_, err := unix.FcntlInt(fd, unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(fd, unix.F_SETLEASE, unix.F_UNLCK) // Closing the file ends it too.
	}
	var system unix.Statfs_t
	if !errors.Is(err, unix.EAGAIN) || unix.Fstatfs(int(fd), &system) != nil {
		return false
	}
	// A network file system also refuses a lease that its server has not delegated.
	remote := []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}
	return !slices.Contains(remote, uint32(system.Type))
}
