package folder

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fsnotify/fsnotify"
)

const (
	// step is the least time between two readings of a directory, and the time between two looks at waiting files.
	step = 100 * time.Millisecond
	// scanPeriod is the least time between two scans of the whole folder.
	scanPeriod = 30 * time.Second
	// Scans of the whole folder take at most one part in scanShare of the time, and others one in dirtyShare.
	scanShare, dirtyShare = 30, 5
	// restPeriod is the time between two looks at the folder itself, and between two writes of the index.
	restPeriod = time.Second
)

// follow reads the folder, and then whatever changes in it, until ctx ends.
func (f *Folder) follow(ctx context.Context) {
	w := f.newWatcher()
	defer w.close()
	f.mu.Lock()
	f.dirs[top] = &directory{path: top}
	f.mu.Unlock()
	var nextFull, nextFlush time.Time
	var was fs.FileInfo
	for first := true; ctx.Err() == nil; first = false {
		began := time.Now()
		is, _ := os.Stat(f.Path) // It may be on a disk that has been unplugged.
		moved := (is == nil) != (was == nil) || (is != nil && !os.SameFile(is, was))
		due := moved || w.overflowed.Swap(false) || began.After(nextFull)
		full := first || (f.Watch && due)
		if moved {
			w.remove(top)
		}
		was = is
		f.scanOnce(ctx, w, full)
		took := time.Since(began)
		if full {
			nextFull = time.Now().Add(max(scanPeriod, scanShare*took))
			took = 0
		}
		f.release(time.Now())
		if began.After(nextFlush) {
			nextFlush = f.flush(began)
		}
		f.rest(ctx, max(step, dirtyShare*took))
	}
}

func (f *Folder) scanOnce(ctx context.Context, w *watcher, full bool) {
	s := scan{Folder: f, watcher: w, full: full, todo: []string{top}}
	f.mu.Lock()
	if !full {
		s.todo = slices.Sorted(maps.Keys(f.dirty))
	}
	clear(f.dirty)
	f.scanning = len(s.todo) > 0
	f.mu.Unlock()
	if len(s.todo) == 0 {
		return
	}
	s.run(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() != nil {
		return
	}
	if full {
		f.index.expire()
		f.progress.Scanned = true
	}
	f.scanning = false
	if f.progress.Queued == 0 {
		signal(f.idle)
	}
}

// flush returns when to do so again.
func (f *Folder) flush(now time.Time) time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.index.flush(); err != nil {
		f.warnf("the next start will have to read some files again: %w", err)
		return now.Add(time.Hour)
	}
	return now.Add(restPeriod)
}

// rest waits for at least so long, and then until there is something to do.
func (f *Folder) rest(ctx context.Context, least time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(least):
	}
	if f.Progress().Waiting > 0 {
		return
	}
	select {
	case <-ctx.Done():
	case <-f.wake:
	case <-time.After(restPeriod):
	}
}

// A watcher marks the directories in which the system reports a change. It does nothing if it has no notifier.
type watcher struct {
	folder     *Folder
	notifier   *fsnotify.Watcher
	overflowed atomic.Bool
	// watched has the number of files in each directory that has a watch, and files their sum.
	watched map[string]int
	files   int
	warned  bool
}

func (f *Folder) newWatcher() *watcher {
	w := &watcher{folder: f, watched: map[string]int{}}
	if !f.Watch {
		return w
	}
	notifier, err := fsnotify.NewWatcher()
	if err != nil {
		w.warn(err)
		return w
	}
	w.notifier = notifier
	f.running.Go(func() {
		for range notifier.Errors {
			w.overflowed.Store(true)
		}
	})
	f.running.Go(func() {
		for event := range notifier.Events {
			dir, err := filepath.Rel(f.Path, filepath.Dir(event.Name))
			if err == nil && !strings.HasPrefix(filepath.Base(event.Name), ".") {
				f.markDirty(filepath.ToSlash(dir))
			}
		}
	})
	return w
}

// add comes before each reading of a directory, so that no change falls between the two.
func (w *watcher) add(dir string, files int) {
	if w.notifier == nil {
		return
	}
	if w.files-w.watched[dir]+files > maxWatchedFiles {
		w.remove(dir)
		return
	}
	w.files += files - w.watched[dir]
	w.watched[dir] = files
	err := w.notifier.Add(filepath.Join(w.folder.Path, dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
		w.warn(err)
	}
}

func (w *watcher) remove(dir string) {
	if files, watched := w.watched[dir]; watched {
		w.files -= files
		delete(w.watched, dir)
		_ = w.notifier.Remove(filepath.Join(w.folder.Path, dir)) // It ends by itself with its directory.
	}
}

func (w *watcher) warn(err error) {
	if !w.warned {
		w.warned = true
		w.folder.warnf("some changes will be noticed only by the next scan, since the system refuses a watch: %w", err)
	}
}

func (w *watcher) close() {
	if w.notifier != nil {
		_ = w.notifier.Close() // Nothing is lost with it.
	}
}
