package folder

import (
	"crypto/sha256"
	"encoding/hex"
	"io/fs"
	"time"

	"github.com/zeebo/xxh3"
)

// A Sum is the SHA-256 of a file.
type Sum [sha256.Size]byte

func (s Sum) String() string { return hex.EncodeToString(s[:]) }

// A stamp is what the file system says about one version of one file. While it stays the same, so does the content.
// The time of the last change is part of it because programs can set the time of modification back.
type stamp struct {
	// Modified and Changed are in Unix nanoseconds.
	Size, Modified, Changed int64
	// ID is the inode. Where that does not outlast a mount, it is a hash of the path.
	ID uint64
}

func stampOf(info fs.FileInfo, path string, lastingInodes bool) stamp {
	s := stamp{Size: info.Size(), Modified: info.ModTime().UnixNano()}
	s.Changed, s.ID = changeAndInode(info)
	if !lastingInodes {
		s.ID = xxh3.HashString(path)
	}
	return s
}

// IsSameVersion reports whether an open file has gone unchanged between two looks at it.
func IsSameVersion(before, after fs.FileInfo) bool {
	return stampOf(before, "", true) == stampOf(after, "", true)
}

const (
	// quietTime is how long a file must have gone unwritten before it is read. It also covers the 2 s of FAT's clock.
	quietTime = 2100 * time.Millisecond
	// clockTick is more than the step of a kernel's coarse clock. Two changes within one step can have the same time.
	clockTick = 50 * time.Millisecond
	// pauseTime is how long a writer that has the file open may pause. Some programs never close their files.
	pauseTime = 10 * time.Minute
)

// readyAt returns when a file that was first seen with this stamp at a time may be read. Both are in Unix
// nanoseconds. A file's own times may be in the future.
func (s stamp) readyAt(seen int64) int64 {
	return max(min(s.Modified, seen)+int64(quietTime), min(s.Changed, seen)+int64(clockTick))
}
