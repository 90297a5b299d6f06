package files

import (
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// A node reads its small files once, and rewrites them from its copy in memory. A restore can put another text there at
// any time, which that copy lacks. So a file that has been read in a held Folder is replaced only if it has a text that
// this process has read or written.

// A digest stands for a file's text. The zero value is that of a file that is not there.
type digest [sha256.Size]byte

// readAll returns at most limit bytes of the file at path, which is then replaced only while it has those.
func readAll(path string, limit int64) (text []byte, _ error) {
	f, err := Open(path, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		noteCopy(path, digest{})
	}
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err = io.ReadAll(io.LimitReader(f, limit))
	if err == nil {
		noteCopy(path, sha256.Sum256(text))
	}
	return text, err
}

func noteCopy(path string, text digest) {
	path, _ = filepath.Abs(path) // holdersOf finds none then.
	for _, f := range holdersOf(path) {
		f.mu.Lock()
		f.copies[path] = text
		f.mu.Unlock()
	}
}

// copyOf returns the text that this process has last read or written at path, if it has read there.
func copyOf(path string) (text digest, isRead bool) {
	path, _ = filepath.Abs(path)
	for _, f := range holdersOf(path) {
		f.mu.Lock()
		text, isRead = f.copies[path]
		f.mu.Unlock()
	}
	return text, isRead
}

// renameOverCopy is the move of a Replace at path. A file that has been deleted is written anew.
func renameOverCopy(path string, root *os.Root, temp, name string) error {
	known, isRead := copyOf(path)
	if !isRead {
		return root.Rename(temp, name)
	}
	written, err := digestOf(root, temp)
	if err != nil {
		return err
	}
	found, err := digestOf(root, name)
	if err != nil {
		return err
	}
	if found != known && found != written && found != (digest{}) {
		return NotOurs("%s is not the file that this node has read or written, as after a restore", path)
	}
	if err = root.Rename(temp, name); err == nil {
		noteCopy(path, written)
	}
	return err
}

func digestOf(root *os.Root, name string) (digest, error) {
	f, err := root.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return digest{}, nil
	} else if err != nil {
		return digest{}, err
	}
	defer f.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, f)
	return digest(sum.Sum(nil)), err
}
