package files

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

// ErrAway means that a path has a symbolic link whose target is missing. Such a file is not absent, since its disk may
// be mounted later.
var ErrAway = errors.New("is a link to something that is not there; mount its disk, or remove the link")

// Open is os.OpenFile for a private file. It fails with ErrAway where that applies, and opens none in a [Folder] that
// has changed.
func Open(path string, flags int) (f *os.File, err error) {
	// A handle of a folder takes the right to list it, which a link's target does not need and a secret's often lacks.
	if flags&os.O_CREATE == 0 && (len(holdersOf(path)) == 0 || isLink(path)) {
		if err := checkHeld(path, nil, false); err != nil {
			return nil, err
		}
		f, err = os.OpenFile(path, flags, 0)
		return f, unlessLinked(path, err)
	}
	err = at(path, flags&os.O_CREATE != 0, func(p place) (err error) {
		f, err = p.root.OpenFile(p.name, flags, 0o600)
		return err
	})
	return f, err
}

// Read is os.ReadFile by way of Open.
func Read(path string) ([]byte, error) { return readAll(path, math.MaxInt64) }

// List is os.ReadDir, but fails with ErrAway where that applies.
func List(dir string) ([]fs.DirEntry, error) {
	listed, err := os.ReadDir(dir)
	return listed, unlessLinked(dir, err)
}

// Absent reports whether there is surely nothing at path.
func Absent(path string) bool {
	_, err := stat(path)
	if errors.Is(err, fs.ErrNotExist) && len(holdersOf(path)) > 0 {
		err = at(path, false, func(p place) error {
			_, err := p.root.Lstat(p.name)
			return err
		})
	}
	return errors.Is(err, fs.ErrNotExist)
}

// Replace makes path hold what write writes. After a crash or a power cut at any instant, it holds either that or what
// it held before. If path is a symbolic link, its target is replaced. In a [Folder] it fails with ErrNotOurs if the
// file has been read there, and someone else has changed it since.
func Replace(path string, perm os.FileMode, write func(*os.File) error) error {
	return put(path, perm, write, func(root *os.Root, temp, name string) error {
		return renameOverCopy(path, root, temp, name)
	})
}

// create is Replace for a file that must not exist.
func create(path string, perm os.FileMode, write func(*os.File) error) error {
	return put(path, perm, write, func(root *os.Root, temp, name string) error {
		err := root.Link(temp, name)
		if err == nil {
			return root.Remove(temp)
		}
		if _, missing := root.Lstat(name); !errors.Is(missing, fs.ErrNotExist) {
			return err
		}
		return root.Rename(temp, name) // FAT has no hard links.
	})
}

// Remove deletes a file, or the link to one.
func Remove(path string) error {
	return inFolderOf(path, path, true, func(p place) error { return p.root.Remove(p.name) })
}

// MakeFolder makes a folder that is private to its user and survives a power
// cut, and likewise any above it that are missing.
func MakeFolder(dir string) error {
	dir = filepath.Clean(dir)
	parent := filepath.Dir(dir)
	if _, err := stat(dir); !errors.Is(err, os.ErrNotExist) || parent == dir {
		return err
	}
	if err := checkHeld(dir, nil, true); err != nil {
		return err
	}
	if err := MakeFolder(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncFolder(parent)
}

// SyncFolder makes the names in dir durable.
func SyncFolder(dir string) error { return syncFolder(os.Open, dir) }

func syncFolder(open func(string) (*os.File, error), dir string) error {
	if runtime.GOOS == "windows" {
		return nil // It has no way to, and NTFS journals names by itself.
	}
	f, err := open(dir)
	if err != nil {
		return err
	}
	err = f.Sync()
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		err = nil // Nor have some shared folders and network drives.
	}
	return errors.Join(err, f.Close())
}

// put writes a temporary file beside path's target, and has move give it the target's name.
func put(path string, perm os.FileMode, write func(*os.File) error, move func(*os.Root, string, string) error) error {
	return at(path, true, func(p place) error {
		// The name is fixed so that crashes leave one stray file at most.
		temp := p.name + ".new"
		_ = p.root.Remove(temp) // If it is still in the way, OpenFile says so.
		f, err := p.root.OpenFile(temp, os.O_RDWR|os.O_CREATE|os.O_EXCL, perm)
		if err != nil {
			return err
		}
		if err = write(f); err == nil {
			err = f.Sync()
		}
		if err = errors.Join(err, f.Close()); err == nil {
			err = p.check() // The writing may have taken long.
		}
		if err == nil {
			err = move(p.root, temp, p.name)
		}
		if err != nil {
			_ = p.root.Remove(temp) // The first error is the one worth reporting.
			return err
		}
		return syncFolder(p.root.Open, ".")
	})
}

// A place is a name in a folder that is open, so no mount can send a write elsewhere once check has passed.
type place struct {
	root  *os.Root
	name  string
	check func() error
}

// at calls use with the place of the file at path, which is its target if it is a symbolic link. changes says
// that use makes, replaces or deletes a file.
func at(path string, changes bool, use func(place) error) error {
	target := path
	if isLink(path) {
		found, err := filepath.EvalSymlinks(path)
		if err != nil {
			return unlessLinked(path, err)
		}
		target = found
	}
	return inFolderOf(target, path, changes, use)
}

// inFolderOf calls use with the place of target, unless path, which has led there, is in a Folder that has changed.
func inFolderOf(target, path string, changes bool, use func(place) error) error {
	dir := filepath.Dir(target)
	root, err := os.OpenRoot(dir)
	if err != nil {
		return cmp.Or(checkHeld(path, nil, changes), unlessLinked(dir, err))
	}
	defer root.Close()
	var opened fs.FileInfo
	if target == path {
		opened, err = root.Stat(".")
	}
	p := place{root, filepath.Base(target), func() error { return checkHeld(path, opened, changes) }}
	if err == nil {
		err = p.check()
	}
	if err == nil {
		err = noteIfFull(path, use(p))
	}
	// A Root's errors have only the file's name, which does not tell the reader where to look.
	failure, ok := errors.AsType[*fs.PathError](err)
	if ok && failure.Op == "openat" && failure.Path == filepath.Base(failure.Path) {
		failure.Op, failure.Path = "open", filepath.Join(dir, failure.Path)
	}
	return err
}

func isLink(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode()&fs.ModeSymlink != 0
}

// unlessLinked returns err, or ErrAway if err says that nothing is at path and a link on the way there is the cause.
func unlessLinked(path string, err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for ; filepath.Dir(path) != path; path = filepath.Dir(path) {
		if _, missing := os.Stat(path); missing == nil {
			break
		}
		if isLink(path) {
			return &fs.PathError{Op: "follow", Path: path, Err: ErrAway}
		}
	}
	return err
}
