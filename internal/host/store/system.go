package store

import (
	"io"
	"io/fs"
	"os"

	"github.com/lanternway/lanternway/internal/files"
)

// A System makes a Store's calls to the disk. Tests have one that fails them, and that loses what was not synced.
type System interface {
	// Open takes the flags of os.OpenFile.
	Open(path string, flags int) (File, error)
	// Replace and SyncFolder are as in package files.
	Replace(path string, write func(File) error) error
	SyncFolder(dir string) error
}

// A File is what a Store needs of an os.File.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	Stat() (fs.FileInfo, error)
	Name() string
	Fd() uintptr
}

// OS is the real System.
type OS struct{}

// Open opens a file, or makes one that is private to its user.
func (OS) Open(path string, flags int) (File, error) {
	file, err := files.Open(path, flags)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Replace writes a file anew, all or nothing.
func (OS) Replace(path string, write func(File) error) error {
	return files.Replace(path, 0o600, func(f *os.File) error { return write(f) })
}

// SyncFolder makes the names in dir durable.
func (OS) SyncFolder(dir string) error { return files.SyncFolder(dir) }

// wholeOf returns a reader for a file as long as it is now.
func wholeOf(file File) (*io.SectionReader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(file, 0, info.Size()), nil
}

// writeAgain makes a file durable, of which a part was written and is not known to have been synced.
//
// That sync may have failed. Linux keeps such pages in its cache and marks them clean, so they can be read, and no
// later sync writes them.
func writeAgain(file File, from, to int64) error {
	part := io.NewSectionReader(file, from, max(to-from, 0))
	if _, err := io.Copy(io.NewOffsetWriter(file, from), part); err != nil {
		return err
	}
	return file.Sync()
}
