package folder

import (
	"io/fs"
	"math"
	"os"
	"syscall"
)

// maxWatchedFiles is no limit, since only directories are watched.
const maxWatchedFiles = math.MaxInt

const openFlags = os.O_RDONLY

// changeAndInode gives the time of creation, since a listing on Windows has neither of the two.
func changeAndInode(info fs.FileInfo) (changed int64, inode uint64) {
	return info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds(), 0
}

func hasHiddenFlag(info fs.FileInfo) bool {
	return info.Sys().(*syscall.Win32FileAttributeData).FileAttributes&syscall.FILE_ATTRIBUTE_HIDDEN != 0
}

func hasLastingInodes(*os.File) bool { return false }

func hasWriter(*os.File) bool { return false }
