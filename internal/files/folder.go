package files

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lanternway/lanternway/internal/identity"
)

// ErrNotOurs means that a data folder's path no longer leads to what was opened there.
var ErrNotOurs = errors.New("the data folder has changed under the running node")

// NotOurs returns an ErrNotOurs that says what has changed, and what to do.
func NotOurs(format string, args ...any) error {
	return fmt.Errorf("%w: %s; put back what was there, or restart the node to use what is there now",
		ErrNotOurs, fmt.Sprintf(format, args...))
}

// A Folder is a data folder that this process has opened. A mount or a restore can put something else at its path at
// any time. So until it is released, every function of this package that opens a file below that path fails unless
// Check passes. It is safe for concurrent use.
type Folder struct {
	dir     string
	cramped atomic.Bool

	mu sync.Mutex
	// info is the folder itself. lock is the fingerprint of its lock's file, by which it is known after a remount.
	info fs.FileInfo
	lock Fingerprint
	// identity is the identity's file as it was last seen, or nil while there has been none. key is the one in it.
	identity fs.FileInfo
	key      identity.Key
	// intruder says why the store is not the node's own, or is nil.
	intruder error
	// copies has, by path, the last text read or written of each file that has been read whole.
	copies map[string]digest
}

// held has the folders that are open. It belongs to the process, as their locks do, so that no writer can be left out.
var held struct {
	sync.Mutex
	folders []*Folder
}

// Hold takes note of the folder that is at dir now, and of the identity in it.
func Hold(dir string) (*Folder, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{dir: dir, copies: map[string]digest{}}
	f.info, err = stat(dir)
	if err != nil {
		return nil, err
	}
	f.identity, err = stat(f.path(IdentityName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	f.key = keyIn(f.path(IdentityName))
	held.Lock()
	defer held.Unlock()
	held.folders = append(held.folders, f)
	return f, nil
}

// Release ends the checks.
func (f *Folder) Release() {
	held.Lock()
	defer held.Unlock()
	held.folders = slices.DeleteFunc(held.folders, func(other *Folder) bool { return other == f })
}

// NoteLock is for after the folder has been locked, which may have made the lock's file.
func (f *Folder) NoteLock() error {
	lock, err := FingerprintOf(f.path(LockName))
	f.mu.Lock()
	defer f.mu.Unlock()
	if err = errors.Join(f.checkFolder(), err); err == nil {
		f.lock = lock
	}
	return err
}

// NoteStore takes the reason why the folder's store is not the node's own, or nil. Until it is, nothing is written.
func (f *Folder) NoteStore(intruder error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.intruder = intruder
}

// Check returns nil if the folder's path leads to the folder that was opened, and that has the same identity.
func (f *Folder) Check() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.check()
}

// KeepNew writes the first identity of a folder. It never replaces a file.
func (f *Folder) KeepNew(self Identity) error {
	f.mu.Lock()
	f.key = self.Secret.Key()
	f.mu.Unlock()
	err := create(f.path(IdentityName), 0o600, self.write)
	if changed := f.Check(); changed != nil {
		return changed
	}
	return err
}

func (f *Folder) path(name string) string { return filepath.Join(f.dir, name) }

func (f *Folder) check() error {
	if err := f.checkFolder(); err != nil {
		return err
	}
	return f.checkIdentity()
}

func (f *Folder) checkFolder() error {
	found, err := stat(f.dir)
	if err != nil {
		return NotOurs("it cannot be reached (%v)", err)
	}
	if os.SameFile(found, f.info) {
		return nil
	}
	// A disk that comes back may have another device number. No copy has the same fingerprint.
	lock, err := FingerprintOf(f.path(LockName))
	again, _ := stat(f.dir)
	if err != nil || lock != f.lock || !os.SameFile(found, again) {
		return NotOurs("%s is another folder now, as after a disk has been mounted or unmounted", f.dir)
	}
	f.info = found
	return nil
}

func (f *Folder) checkIdentity() error {
	path := f.path(IdentityName)
	found, err := stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && f.identity == nil:
		return nil
	case err != nil:
		return NotOurs("its identity is missing (%v)", err)
	case os.SameFile(found, f.identity) && found.ModTime().Equal(f.identity.ModTime()):
		return nil
	}
	if key := keyIn(path); key != f.key || key == (identity.Key{}) {
		return NotOurs("%s cannot be read, or is another identity", path)
	}
	f.identity = found
	return nil
}

// holdersOf returns the held folders that have path in them.
func holdersOf(path string) (holders []*Folder) {
	path, err := filepath.Abs(path)
	held.Lock()
	defer held.Unlock()
	for _, f := range held.folders {
		if err == nil && strings.HasPrefix(path, f.dir+string(filepath.Separator)) {
			holders = append(holders, f)
		}
	}
	return holders
}

// checkHeld checks each of those. opened is what path's folder has led to, or nil. changes is as for at.
func checkHeld(path string, opened fs.FileInfo, changes bool) (err error) {
	path, _ = filepath.Abs(path) // holdersOf finds none then.
	for _, f := range holdersOf(path) {
		f.mu.Lock()
		err = cmp.Or(err, f.check())
		if opened != nil && filepath.Dir(path) == f.dir && !os.SameFile(opened, f.info) {
			err = cmp.Or(err, NotOurs("%s has just been another folder", f.dir))
		}
		if changes {
			err = cmp.Or(err, f.intruder)
		}
		f.mu.Unlock()
	}
	return err
}

// stat is os.Stat for a result that is kept, or whose absence matters.
func stat(path string) (fs.FileInfo, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, unlessLinked(path, err)
	}
	os.SameFile(info, info) // On Windows the first comparison finds out which file it is, by its path.
	return info, nil
}
