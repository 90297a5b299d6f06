package driver

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/lanternway/lanternway/internal/host/store"
)

// A faultySystem fails one kind of call when it is told to. The real files are its cache, and it keeps what is on the
// disk in memory. As in Linux, a sync that fails leaves its writes in the cache, and no later one makes them durable.
type faultySystem struct {
	mu sync.Mutex
	// Calls of the kind failing do so once spared of them have passed. If it is "all", none has any effect.
	failing string
	spared  int
	// failed counts the calls that have.
	failed int
	// named has the files by path as the cache has them, and durable as the disk has.
	named, durable map[string]*inode
}

type inode struct {
	synced   []byte
	unsynced []patch
}

type patch struct {
	at    int
	bytes []byte
}

func newFaultySystem() *faultySystem {
	return &faultySystem{named: map[string]*inode{}, durable: map[string]*inode{}}
}

// fail returns how many calls have failed so far.
func (s *faultySystem) fail(kind string, spared int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failing, s.spared = kind, spared
	return s.failed
}

// call makes a call of some kind, unless that is to fail.
func (s *faultySystem) call(kind, path string, do func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.failing == "all":
	case s.failing != kind:
		return do()
	case s.spared > 0:
		s.spared--
		return do()
	default:
		s.failed++
	}
	if kind == "sync" && s.failing == kind && s.named[path] != nil {
		s.named[path].unsynced = nil
	}
	return &fs.PathError{Op: kind, Path: path, Err: syscall.EIO}
}

func (s *faultySystem) Open(path string, flags int) (file store.File, err error) {
	err = s.call("open", path, func() error {
		cached, err := store.OS{}.Open(path, flags)
		if err != nil {
			return err
		}
		if s.named[path] == nil || flags&os.O_TRUNC != 0 {
			s.named[path] = new(inode)
		}
		file = faultyFile{cached, s, s.named[path]}
		return nil
	})
	return file, err
}

func (s *faultySystem) Replace(path string, write func(store.File) error) error {
	temp := path + ".new"
	file, err := s.Open(temp, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	file.Close()
	if err != nil {
		return err
	}
	err = s.call("rename", path, func() error {
		s.named[path] = s.named[temp]
		delete(s.named, temp)
		return os.Rename(temp, path)
	})
	if err != nil {
		return err
	}
	return s.SyncFolder(filepath.Dir(path))
}

func (s *faultySystem) SyncFolder(dir string) error {
	return s.call("sync", dir, func() error {
		inDir := maps.Clone(s.named)
		maps.DeleteFunc(inDir, func(path string, _ *inode) bool { return filepath.Dir(path) != dir })
		maps.Copy(s.durable, inDir)
		return nil
	})
}

// cutPower empties the cache. No file may be open.
func (s *faultySystem) cutPower() {
	for path := range s.named {
		if os.Remove(path) == nil && s.durable[path] != nil {
			s.durable[path].unsynced = nil
			os.WriteFile(path, s.durable[path].synced, 0o600)
		}
	}
	s.named = maps.Clone(s.durable)
}

type faultyFile struct {
	store.File
	system *faultySystem
	*inode
}

// cachedHead is how much of each file is read so often that it stays in the cache when the disk is away.
const cachedHead = 4096

func (f faultyFile) ReadAt(b []byte, at int64) (n int, err error) {
	if int(at)+len(b) <= cachedHead {
		return f.File.ReadAt(b, at)
	}
	err = f.system.call("read", f.Name(), func() error {
		n, err = f.File.ReadAt(b, at)
		return err
	})
	return n, err
}

func (f faultyFile) WriteAt(b []byte, at int64) (n int, err error) {
	err = f.system.call("write", f.Name(), func() error {
		n, err = f.File.WriteAt(b, at)
		f.unsynced = append(f.unsynced, patch{int(at), append([]byte(nil), b[:n]...)})
		return err
	})
	return n, err
}

func (f faultyFile) Sync() error {
	return f.system.call("sync", f.Name(), func() error {
		for _, p := range f.unsynced {
			f.synced = append(f.synced, make([]byte, max(p.at+len(p.bytes)-len(f.synced), 0))...)
			copy(f.synced[p.at:], p.bytes)
		}
		f.unsynced = nil
		return nil
	})
}
