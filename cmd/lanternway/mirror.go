package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/fetch"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/keylist"
	"github.com/lanternway/lanternway/internal/usertext"
)

// filesAtOnce is how many files of a list are fetched at a time. Small ones mostly wait for their lookups.
const filesAtOnce = 8

// A catalogName is that of the pointer which has a catalogue's hash.
type catalogName struct {
	owner lanternway.PeerKey
	label string
}

func catalogIn(what string) (catalogName, bool) {
	peer, label, named := strings.Cut(usertext.Unwrap(what), "/")
	owner, err := lanternway.ParsePeerKey(peer)
	return catalogName{owner, label}, named && err == nil
}

// sumOfCatalog returns that of its present version.
func (g *getter) sumOfCatalog(ctx context.Context, name catalogName) (fetch.Sum, error) {
	var p api.Pointer
	err := g.lookUp(ctx, func() (err error) {
		p, err = g.FindPointer(ctx, name.owner, name.label)
		return err
	})
	if errors.Is(err, lanternway.ErrNotFound) {
		err = hintedError{err, fmt.Sprintf("that peer has no live pointer with the label %q", name.label)}
	}
	if err != nil {
		return fetch.Sum{}, err
	}
	key, _ := lanternway.ParseKey(p.Value) // The zero key has no SHA-256.
	sum, ok := key.SHA256()
	if !ok {
		return sum, fmt.Errorf("the pointer's value, %.80q, is not the SHA-256 of a file", p.Value)
	}
	return sum, nil
}

func (g *getter) getCatalog(ctx context.Context, name catalogName, out string) error {
	sum, err := g.sumOfCatalog(ctx, name)
	g.isLast = !isFolder(out)
	switch {
	case err != nil:
		return g.print(nil, err, nil)
	case out == "" || out == "-":
		return g.stream(ctx, sum, copyToResults)
	case isFolder(out):
		return g.stream(ctx, sum, func(list io.Reader) error { return g.mirror(ctx, list, out) })
	}
	return g.getFile(ctx, fetch.Target{Sum: sum, Replace: isCatalog(out)}, out)
}

// isCatalog reports whether a file is exactly as a catalogue is written, and so may be an earlier version of one.
func isCatalog(path string) bool {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	has, would, last := sha256.New(), sha256.New(), ""
	for e := range keylist.Read(io.TeeReader(f, has), func(string) bool { return false }) {
		if e.Err != nil || e.Name <= last {
			return false
		}
		last = e.Name
		would.Write([]byte(keylist.SumLine(e.Keys[0].String(), e.Name)))
	}
	return bytes.Equal(has.Sum(nil), would.Sum(nil))
}

// entriesOf reads a stranger's list, whose lines must never stand for the user's own files.
func entriesOf(list io.Reader) iter.Seq[keylist.Entry] {
	return func(yield func(keylist.Entry) bool) {
		var comments passedOver
		for e := range keylist.Read(list, func(string) bool { return false }) {
			if errors.Is(e.Err, keylist.ErrComment) {
				comments.add(fmt.Sprintf("line %d of the list", e.Line))
			} else if !yield(e) {
				return
			}
		}
		comments.tell(keylist.ErrComment.Error())
	}
}

// A mirror is the fetching of a list into a folder. It goes on past whatever fails alone.
type mirror struct {
	*getter
	dir  *os.Root
	path string
	// shaping is held while directories are made or removed, and busy counts the files under way in each.
	shaping sync.Mutex
	busy    map[string]int
	made    map[string]bool

	// These are guarded by the getter's lock.
	fetched, kept, failed int
	gravest               error
}

// mirror returns the gravest failure.
func (g *getter) mirror(ctx context.Context, list io.Reader, out string) (err error) {
	if out == "-" {
		return errors.New("a list is fetched into a folder, so -o cannot be -")
	}
	m := &mirror{getter: g, path: cmp.Or(out, "."), busy: map[string]int{}, made: map[string]bool{}}
	if err := os.MkdirAll(m.path, 0o777); err != nil {
		return err
	}
	m.dir, err = os.OpenRoot(m.path)
	if err != nil {
		return err
	}
	defer m.dir.Close()
	files, filesCtx := errgroup.WithContext(ctx)
	files.SetLimit(filesAtOnce)
	taken := map[string]fetch.Sum{}
	for e := range entriesOf(list) {
		t, err := m.targetOf(e)
		earlier, repeated := taken[t.Name]
		switch {
		case filesCtx.Err() != nil:
			return cmp.Or(files.Wait(), ctx.Err())
		case err != nil:
			m.count(gotten{}, fmt.Errorf("line %d of the list: %w", e.Line, err))
		case repeated && earlier != t.Sum:
			m.count(gotten{}, fmt.Errorf("line %d of the list: %w: %q", e.Line, fetch.ErrDiffers, t.Name))
		case !repeated:
			taken[t.Name] = t.Sum
			files.Go(func() error { return m.get(filesCtx, t) })
		}
	}
	if err := cmp.Or(files.Wait(), ctx.Err()); err != nil {
		return err
	}
	m.bar.clear()
	fmt.Fprintf(os.Stderr, "%d fetched, %d there already, %d failed\n", m.fetched, m.kept, m.failed)
	return m.gravest
}

func (m *mirror) targetOf(e keylist.Entry) (t fetch.Target, err error) {
	if e.Err != nil {
		return t, e.Err
	}
	t.Dir = m.dir
	t.Sum, err = sumOf(e.Keys[0])
	if err != nil {
		return t, err
	}
	t.Name, err = fetch.SafeName(cmp.Or(e.Name, e.Keys[0].String()))
	if err != nil {
		return t, fmt.Errorf("%.200q is refused: %w", e.Name, err)
	}
	return t, nil
}

// get returns only a failure that all the rest would meet too.
func (m *mirror) get(ctx context.Context, t fetch.Target) error {
	path := filepath.Join(m.path, t.Name)
	got, err := gotten{}, m.enter(t.Name)
	if err == nil {
		got, err = m.ensure(ctx, t, path)
	}
	m.leave(t.Name)
	if ctx.Err() != nil || errors.Is(err, api.ErrNoNode) {
		return cmp.Or(ctx.Err(), err)
	}
	if err != nil && !strings.Contains(err.Error(), printable(path)) {
		err = fmt.Errorf("%s: %w", printable(path), err)
	}
	m.count(got, err)
	return nil
}

// enter makes a file's directories.
func (m *mirror) enter(name string) error {
	m.shaping.Lock()
	defer m.shaping.Unlock()
	for dir := filepath.Dir(name); dir != "."; dir = filepath.Dir(dir) {
		m.busy[dir]++
	}
	made, err := fetch.MakeParents(m.dir, name)
	for _, dir := range made {
		m.made[dir] = true
	}
	return err
}

// leave removes those again that have stayed empty, so that a list of files which nobody has leaves nothing behind.
func (m *mirror) leave(name string) {
	m.shaping.Lock()
	defer m.shaping.Unlock()
	for dir := filepath.Dir(name); dir != "."; dir = filepath.Dir(dir) {
		m.busy[dir]--
		if m.busy[dir] > 0 {
			continue
		}
		if m.made[dir] {
			_ = m.dir.Remove(dir) // That fails if it has a file.
		}
		delete(m.busy, dir)
		delete(m.made, dir)
	}
}

func (m *mirror) count(got gotten, err error) {
	if err != nil || got.Fetched || m.json {
		err = m.report(got, err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case err != nil:
		m.failed++
		complain(err)
		if m.gravest == nil || exitCode(err) > exitCode(m.gravest) {
			m.gravest = toldError{err}
		}
	case got.Fetched:
		m.fetched++
	default:
		m.kept++
	}
	m.bar.show(0, fmt.Sprintf("%d fetched, %d there already, %d failed so far", m.fetched, m.kept, m.failed))
}
