//go:build darwin || freebsd || netbsd

package folder

import (
	"io/fs"
	"os"
	"syscall"
)

// maxWatchedFiles is low because kqueue takes a descriptor for every file. Changes to the rest wait for a scan.
const maxWatchedFiles = 4000

// openFlags keep a pipe that has taken a file's place from blocking its reader.
const openFlags = os.O_RDONLY | syscall.O_NONBLOCK

func changeAndInode(info fs.FileInfo) (changed int64, inode uint64) {
	stat := info.Sys().(*syscall.Stat_t)
	return stat.Ctimespec.Nano(), stat.Ino
}

func hasHiddenFlag(info fs.FileInfo) bool {
	const hidden = 0x8000 // UF_HIDDEN
	return info.Sys().(*syscall.Stat_t).Flags&hidden != 0
}

func hasLastingInodes(*os.File) bool { return true }

func hasWriter(*os.File) bool { return false }
