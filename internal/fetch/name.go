package fetch

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
)

// SafeName returns a name from a stranger's list as a path within a folder. It refuses one that leads out of the
// folder, or to a hidden file, where it could be taken for a program's settings.
func SafeName(name string) (string, error) {
	if runtime.GOOS == "windows" {
		name = filepath.ToSlash(name)
	}
	// find and sha256sum put ./ before their names.
	steps := slices.DeleteFunc(strings.Split(name, "/"), func(step string) bool { return step == "." })
	path := filepath.Join(steps...)
	switch {
	case slices.Contains(steps, "..") || strings.HasPrefix(name, "/"):
		return "", errors.New("its name leads out of the folder")
	case slices.ContainsFunc(steps, func(step string) bool { return strings.HasPrefix(step, ".") }):
		return "", errors.New("its name is hidden")
	case !filepath.IsLocal(path) || strings.HasSuffix(name, "/") || strings.ContainsRune(name, 0):
		return "", errors.New("its name is not one for a file")
	}
	return path, nil
}

// MakeParents makes the directories of a path from [SafeName], and refuses one that is a link. It returns those that it
// has made, the deepest first.
func MakeParents(dir *os.Root, path string) (made []string, err error) {
	parent := filepath.Dir(path)
	if parent == "." {
		return nil, nil
	}
	made, err = MakeParents(dir, parent)
	if err != nil {
		return made, err
	}
	if err := dir.Mkdir(parent, 0o777); err == nil {
		return slices.Insert(made, 0, parent), nil
	} else if !errors.Is(err, fs.ErrExist) {
		return made, fmt.Errorf("%w: %w", ErrLocal, err)
	}
	if info, err := dir.Lstat(parent); err != nil || !info.IsDir() {
		return made, fmt.Errorf("%w: %q is not a folder", ErrDiffers, parent)
	}
	return made, nil
}

// Has reports whether a target is there already. It fails with [ErrDiffers] if anything else has its name.
func (t Target) Has() (bool, error) {
	info, err := t.Dir.Lstat(t.Name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err != nil:
		return false, err
	case !info.Mode().IsRegular():
		return false, ErrDiffers
	}
	f, err := t.Dir.Open(t.Name)
	if err != nil {
		return false, err
	}
	defer f.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, f); err != nil {
		return false, err
	}
	if Sum(hash.Sum(nil)) != t.Sum {
		return false, ErrDiffers
	}
	return true, nil
}
