package folder

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/gateway/filekey"
)

const top = "."

var errDataFolder = errors.New("it is a node's data folder, and has its secret key")

// A scan reads some directories, and all below them that are new.
type scan struct {
	*Folder
	watcher *watcher
	// full has the known ones below read too.
	full bool
	todo []string
	// emptied has the sums of the files in each directory that has gone or has become empty.
	emptied map[string][]Sum
}

// run goes breadth first. So a directory that has moved loses its old watch before it gets the new.
func (s *scan) run(ctx context.Context) {
	s.emptied = map[string][]Sum{}
	for len(s.todo) > 0 && ctx.Err() == nil {
		dir := s.todo[0]
		s.todo = s.todo[1:]
		s.visit(dir)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for dir, sums := range s.emptied {
		// Those of a directory that has been renamed are still there.
		if lost := slices.DeleteFunc(sums, func(sum Sum) bool { return s.copies[sum] != nil }); len(lost) > 0 {
			s.warnf("all files in %q are gone, and are withdrawn; if their disk is unplugged, they come back with it",
				filepath.Join(s.Path, dir))
		}
	}
}

func (s *scan) visit(dirPath string) {
	s.mu.Lock()
	dir := s.dirs[dirPath]
	s.mu.Unlock()
	if dir == nil {
		return // It has gone with its parent.
	}
	s.watcher.add(dirPath, len(dir.files))
	entries, lastingInodes, err := s.read(dirPath)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteTrouble(dir, err)
	if len(entries) == 0 && len(dir.files)+len(dir.subdirs) > 0 {
		s.empty(dir, dirPath)
	}
	if len(entries) > 0 && lastingInodes != dir.lastingInodes {
		// Hashers read the field without the lock, so the directory is replaced.
		s.empty(dir, dirPath)
		dir = &directory{path: dirPath, lastingInodes: lastingInodes}
		s.dirs[dirPath] = dir
	}
	s.updateFiles(dir, entries)
	s.updateSubdirs(dir, entries)
}

// read returns the entries that may be published, without following links.
func (s *scan) read(dirPath string) (entries []fs.FileInfo, lastingInodes bool, err error) {
	opened, err := s.openPath(dirPath)
	if err != nil {
		return nil, false, err
	}
	defer opened.Close()
	entries, err = opened.Readdir(-1)
	if err != nil {
		return nil, false, err
	}
	if slices.ContainsFunc(entries, func(e fs.FileInfo) bool { return e.Name() == files.IdentityName }) {
		return nil, false, errDataFolder
	}
	own, _ := os.Stat(filepath.Dir(s.Index)) // If it is missing, it is none of the entries.
	entries = slices.DeleteFunc(entries, func(e fs.FileInfo) bool {
		hidden := strings.HasPrefix(e.Name(), ".") || hasHiddenFlag(e)
		return hidden || (e.IsDir() && os.SameFile(e, own))
	})
	return entries, hasLastingInodes(opened), nil
}

func (s *scan) noteTrouble(dir *directory, err error) {
	var trouble string
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		trouble = err.Error()
	}
	if trouble != "" && trouble != dir.trouble {
		s.warnf("%q is left out: %w", filepath.Join(s.Path, dir.path), err)
	}
	s.setTrouble(dir, trouble)
}

func (s *scan) setTrouble(dir *directory, trouble string) {
	isFailure := func(trouble string) bool { return trouble != "" && trouble != errDataFolder.Error() }
	if isFailure(dir.trouble) {
		s.progress.Unreadable--
	}
	dir.trouble = trouble
	if isFailure(trouble) {
		s.progress.Unreadable++
	}
}

func (s *scan) updateFiles(dir *directory, entries []fs.FileInfo) {
	now, found := time.Now().UnixNano(), make(map[string]*file, len(dir.files))
	for _, e := range entries {
		if !e.Mode().IsRegular() {
			continue
		}
		stamp, had := stampOf(e, path.Join(dir.path, e.Name()), dir.lastingInodes), dir.files[e.Name()]
		delete(dir.files, e.Name())
		if had == nil || had.stamp != stamp {
			found[e.Name()] = s.replace(had, &file{dir: dir, name: e.Name(), stamp: stamp}, now)
			continue
		}
		found[e.Name()] = had
		if s.full && had.state == unreadable {
			s.move(had, retried)
		} else if s.full && had.state == hashed {
			s.index.find(stamp) // That keeps the entry from expiring.
		}
	}
	for _, deleted := range dir.files {
		s.move(deleted, gone)
	}
	dir.files = found
}

// replace takes a version of a file in place of the one before, if there is one, and returns it.
func (s *scan) replace(had, file *file, now int64) *file {
	if had != nil {
		s.index.forget(had.stamp)
		s.move(had, gone)
	}
	file.notBefore = file.stamp.readyAt(now)
	// A resume file has its torrent's trackers, and so any key to a private one.
	if filekey.IsBookkeeping(file.name) {
		file.state = leftOut
		if had == nil {
			s.warnf("%q is left out: it is %w", file.path(), filekey.ErrBookkeeping)
		}
	} else if sum, known := s.index.find(file.stamp); known {
		file.sum, file.state = sum, hashed
	} else if now >= file.notBefore {
		file.state = queued
	}
	s.enter(file)
	return file
}

func (s *scan) updateSubdirs(dir *directory, entries []fs.FileInfo) {
	found := map[string]uint64{}
	for _, e := range entries {
		if e.IsDir() {
			found[e.Name()] = stampOf(e, "", dir.lastingInodes).ID
		}
	}
	for name, was := range dir.subdirs {
		if inode, stays := found[name]; !stays || inode != was {
			sub := path.Join(dir.path, name)
			s.drop(sub, sub)
		}
	}
	dir.subdirs = found
	for name := range found {
		sub := path.Join(dir.path, name)
		known := s.dirs[sub] != nil
		if !known {
			s.dirs[sub] = &directory{path: sub, lastingInodes: dir.lastingInodes}
		}
		if s.full || !known {
			s.todo = append(s.todo, sub)
		}
	}
}

// empty forgets all that is in a directory, and lays that to one at or above it.
func (s *scan) empty(dir *directory, blamed string) {
	for _, file := range dir.files {
		if file.state == hashed {
			s.emptied[blamed] = append(s.emptied[blamed], file.sum)
		}
		s.move(file, gone)
	}
	for name := range dir.subdirs {
		s.drop(path.Join(dir.path, name), blamed)
	}
	dir.files, dir.subdirs = nil, nil
}

func (s *scan) drop(dirPath, blamed string) {
	dir := s.dirs[dirPath]
	s.empty(dir, blamed)
	s.setTrouble(dir, "")
	s.watcher.remove(dirPath)
	delete(s.dirs, dirPath)
}
