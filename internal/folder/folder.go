// Package folder keeps the SHA-256 of every file in a folder up to date, while files come, go and change.
//
// The system's notifications say which directories to read again, and a periodic scan finds what they miss. Every
// access goes through an [os.Root] and follows no link, so nothing outside the folder is ever read.
package folder

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"runtime"
	"slices"
	"sync"
	"time"
)

// A Config says which folder to follow.
type Config struct {
	Path string
	// Index is the file that remembers the sums between two runs.
	Index string
	// Watch has later changes followed. Otherwise only files that are being written are looked at again.
	Watch bool
	// Warn is told of trouble that costs no more than some files. It must not call the Folder.
	Warn func(error)
}

// A Folder is safe for concurrent use. Its paths are relative, with slashes.
type Folder struct {
	Config
	stop    context.CancelFunc
	running sync.WaitGroup
	// wake has a value when there is work for the scanner, and idle when the last file has been hashed.
	wake, idle chan struct{}

	mu    sync.Mutex
	work  *sync.Cond // tells the hashers of a file in the queue, or of the stop
	index *index
	dirs  map[string]*directory
	// copies has the files with each sum.
	copies  map[Sum]*copies
	changed map[Sum]struct{}
	// dirty has the directories to be read again, waiting the files that may still be written, and queue those to hash.
	dirty    map[string]struct{}
	waiting  []*file
	queue    []*file
	scanning bool
	progress Progress
}

type directory struct {
	path  string
	files map[string]*file
	// subdirs has the inode of each, which shows when another directory has taken its name.
	subdirs       map[string]uint64
	lastingInodes bool
	// trouble is why it could not be read the last time, so that the user is told once.
	trouble string
}

// A file is one version of a file. Another version gets another.
type file struct {
	dir   *directory
	name  string
	stamp stamp
	sum   Sum
	// notBefore is when it may be read, in Unix nanoseconds.
	notBefore int64
	state     state
}

type state uint8

const (
	waiting state = iota
	queued
	hashed
	// unreadable files are tried again at each full scan, and retried marks one of those in the queue.
	unreadable
	retried
	// leftOut is for a file that must not be published.
	leftOut
	gone
)

func (f *file) path() string { return path.Join(f.dir.path, f.name) }

// Progress counts the files that are not known yet.
type Progress struct {
	// Queued files are to be hashed, and Waiting ones may still be written.
	Queued, Waiting int
	// Unreadable counts the files and directories that could not be read.
	Unreadable int
	// Read and ToRead are the bytes that have been hashed since the start, and that have been queued.
	Read, ToRead int64
	// Scanning says that directories are being read, or are about to be.
	Scanning bool
	// Scanned says that the whole folder has been read once.
	Scanned bool
}

// Busy reports whether more files will be known without anything else happening.
func (p Progress) Busy() bool { return p.Scanning || p.Queued > 0 }

// Open starts following a folder, which need not be there yet.
func Open(cfg Config) (*Folder, error) {
	index, err := readIndex(cfg.Index)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	f := &Folder{
		Config: cfg, stop: stop, wake: make(chan struct{}, 1), idle: make(chan struct{}, 1), index: index,
		dirs: map[string]*directory{}, copies: map[Sum]*copies{},
		changed: map[Sum]struct{}{}, dirty: map[string]struct{}{}, scanning: true,
	}
	f.work = sync.NewCond(&f.mu)
	f.running.Go(func() { f.follow(ctx) })
	for range runtime.GOMAXPROCS(0) {
		f.running.Go(func() { f.hashQueued(ctx) })
	}
	return f, nil
}

// Close stops f, and writes down the sums that it has.
func (f *Folder) Close() error {
	f.mu.Lock()
	f.stop()
	f.work.Broadcast()
	f.mu.Unlock()
	f.running.Wait()
	return f.index.flush()
}

// Idle has a value soon after f has stopped being busy.
func (f *Folder) Idle() <-chan struct{} { return f.idle }

// Progress returns how far f is.
func (f *Folder) Progress() Progress {
	f.mu.Lock()
	defer f.mu.Unlock()
	p := f.progress
	p.Scanning = f.scanning || len(f.dirty) > 0
	return p
}

// Changes returns the sums whose files have come, gone or moved since the last call.
func (f *Folder) Changes() []Sum {
	f.mu.Lock()
	defer f.mu.Unlock()
	changed := slices.Collect(maps.Keys(f.changed))
	f.changed = map[Sum]struct{}{}
	return changed
}

// Sums returns those of all files that are known.
func (f *Folder) Sums() []Sum {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Keys(f.copies))
}

// PathOf returns the first in order of the paths that have a sum.
func (f *Folder) PathOf(sum Sum) (string, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if c := f.copies[sum]; c != nil {
		return c.first().path(), true
	}
	return "", false
}

// An Entry is a file whose sum is known.
type Entry struct {
	Path string
	Sum  Sum
}

// Entries returns all files that are known, in any order.
func (f *Folder) Entries() (entries []Entry) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, dir := range f.dirs {
		for _, file := range dir.files {
			if file.state == hashed {
				entries = append(entries, Entry{file.path(), file.sum})
			}
		}
	}
	return entries
}

// Unfinished returns the paths of the files that may still be written.
func (f *Folder) Unfinished() (paths []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, file := range f.waiting {
		if file.state == waiting {
			paths = append(paths, file.path())
		}
	}
	return paths
}

// errChanged means that a file is no longer the version that was found.
var errChanged = errors.New("the file has changed")

// OpenSum opens a file that has a sum. It fails with [fs.ErrNotExist] if there is none, or that has changed since.
func (f *Folder) OpenSum(sum Sum) (*os.File, error) {
	f.mu.Lock()
	var found *file
	if c := f.copies[sum]; c != nil {
		found = c.first()
	}
	f.mu.Unlock()
	if found == nil {
		return nil, fs.ErrNotExist
	}
	opened, err := f.open(found)
	if errors.Is(err, errChanged) {
		f.markDirty(found.dir.path)
		return nil, fs.ErrNotExist
	}
	return opened, err
}

// open keeps nothing else open, so that the folder's disk can be unmounted.
func (f *Folder) open(file *file) (*os.File, error) {
	opened, err := f.openPath(file.path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errChanged
	} else if err != nil {
		return nil, err
	}
	if err := file.check(opened); err != nil {
		opened.Close()
		return nil, err
	}
	return opened, nil
}

func (f *Folder) openPath(path string) (*os.File, error) {
	root, err := os.OpenRoot(f.Path)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	return root.OpenFile(path, openFlags, 0)
}

// check fails unless opened is that version of the file.
func (f *file) check(opened *os.File) error {
	info, err := opened.Stat()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() || stampOf(info, f.path(), f.dir.lastingInodes) != f.stamp {
		return errChanged
	}
	return nil
}

// Reread has the folder's top directory read again, as after a change that no notification may tell of.
func (f *Folder) Reread() { f.markDirty(top) }

func (f *Folder) markDirty(dir string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.dirty[dir] = struct{}{}
	signal(f.wake)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (f *Folder) warnf(format string, args ...any) { f.Warn(fmt.Errorf(format, args...)) }

// move takes a file to another state, and keeps the counts and the sums in step. mu must be held.
func (f *Folder) move(file *file, to state) {
	f.count(file, -1)
	if file.state == hashed {
		f.changed[file.sum] = struct{}{}
		if f.copies[file.sum].remove(file) {
			delete(f.copies, file.sum)
		}
	}
	file.state = to
	f.enter(file)
}

// enter is the second half of move, and all of it for a file that has just been found.
func (f *Folder) enter(file *file) {
	f.count(file, +1)
	switch file.state {
	case waiting:
		f.waiting = append(f.waiting, file)
	case queued, retried:
		f.progress.ToRead += file.stamp.Size
		f.queue = append(f.queue, file)
		f.work.Signal()
	case hashed:
		f.changed[file.sum] = struct{}{}
		f.copies[file.sum] = f.copies[file.sum].with(file)
	}
}

func (f *Folder) count(file *file, n int) {
	switch file.state {
	case waiting:
		f.progress.Waiting += n
	case queued, retried:
		f.progress.Queued += n
	case unreadable:
		f.progress.Unreadable += n
	}
}

// release queues the files that have been quiet for long enough.
func (f *Folder) release(now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting = slices.DeleteFunc(f.waiting, func(file *file) bool {
		if file.state == waiting && now.UnixNano() >= file.notBefore {
			f.move(file, queued)
		}
		return file.state != waiting
	})
}
