package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/share"
)

// A path stands for what was provided from it, and not only for what it has now. So a withdrawal by path also ends the
// earlier versions of an edited file, and the files that have been deleted.

// origins resolves paths as the node keeps them. It is safe for concurrent use.
type origins struct{ dirs sync.Map }

// of resolves the links in a file's directory, so that it is the same path however the user comes to it.
func (o *origins) of(file string) string {
	dir := filepath.Dir(file)
	resolved, known := o.dirs.Load(dir)
	if !known {
		resolved = realPath(dir)
		o.dirs.Store(dir, resolved)
	}
	return filepath.ToSlash(filepath.Join(resolved.(string), filepath.Base(file)))
}

// withdraw ends what args stand for now, and then whatever else was provided from them.
func (j *job) withdraw(ctx context.Context, args []string) error {
	// typed has the folders and the missing files, each with the way that the user wrote it.
	typed := map[string]string{}
	for _, arg := range args {
		_, notAKey := lanternway.ParseContent(arg)
		isMissing := arg != "-" && notAKey != nil && !isPath(arg)
		if isFolder(arg) || isMissing {
			typed[filepath.ToSlash(realPath(arg))] = arg
		}
	}
	b := &batch{job: j}
	args, stay, err := b.unshare(ctx, args, typed)
	if err != nil {
		return err
	}
	before, err := j.countFrom(ctx, typed)
	if err != nil {
		return j.print(nil, err, nil)
	}
	known := map[string]bool{}
	for within := range before {
		known[typed[within]] = true
	}
	for part := range oneForEachKey(expand(args), readAhead) {
		// It is no error that a file has gone, or that a folder has none left.
		part = slices.DeleteFunc(part, func(it item) bool { return it.err != nil && known[it.what] })
		files := j.filesIn(part)
		counts, err := j.countFrom(ctx, files)
		if err != nil {
			return j.print(nil, err, nil)
		}
		for within, n := range counts {
			typed[within], before[within] = files[within], n
		}
		if err := b.begin(ctx, j.withTorrents(ctx, j.withoutUnknownPrivate(ctx, part))); err != nil {
			return err
		}
	}
	left, err := j.leftFrom(ctx, typed, before)
	if err != nil {
		return j.print(nil, err, nil)
	}
	left = slices.DeleteFunc(left, func(it item) bool { return stay[it.key] })
	return cmp.Or(b.begin(ctx, left), b.await(ctx))
}

// unshare ends the shared folders among typed. It returns the other arguments, and the keys that stay published. The
// node knows such a folder by its path, and another folder may have some of its keys.
func (b *batch) unshare(
	ctx context.Context, args []string, typed map[string]string,
) (others []string, stay map[lanternway.Key]bool, _ error) {
	others, stay = slices.Clone(args), map[lanternway.Key]bool{}
	for dir, arg := range typed {
		ended, err := share.End(ctx, b.Client, share.IDOf(filepath.FromSlash(dir)))
		if err != nil {
			return nil, nil, b.print(nil, err, nil)
		}
		if len(ended) > 0 {
			others = slices.DeleteFunc(others, func(other string) bool { return other == arg })
		}
		isFromHere, err := b.keysFrom(ctx, dir, ended)
		if err != nil {
			return nil, nil, b.print(nil, err, nil)
		}
		var items []item
		for _, e := range ended {
			stay[e.Key] = e.Stays && !(e.Provided && isFromHere[e.Key])
			if !stay[e.Key] {
				items = append(items, item{what: cmp.Or(e.Name, e.Key.String()), key: e.Key})
			}
		}
		if kept := len(ended) - len(items); kept > 0 {
			note("%s is no longer shared, but another folder, an offer or a program still has %s of it",
				printable(arg), count(kept, "key"))
		}
		for part := range slices.Chunk(items, partSize) {
			if err := b.begin(ctx, part); err != nil {
				return nil, nil, err
			}
		}
	}
	return others, stay, nil
}

// keysFrom returns the keys that have come from files in a folder, unless the user has provided none that it had.
func (j *job) keysFrom(ctx context.Context, dir string, had []share.Ended) (map[lanternway.Key]bool, error) {
	if !slices.ContainsFunc(had, func(e share.Ended) bool { return e.Provided }) {
		return nil, nil
	}
	found, err := j.ProvidedFrom(ctx, []string{dir})
	keys := map[lanternway.Key]bool{}
	for _, o := range found {
		keys[o.Key] = true
	}
	return keys, err
}

// filesIn returns the paths of the files among items that the user has named one by one, and how each was typed.
func (j *job) filesIn(items []item) map[string]string {
	typed := map[string]string{}
	for _, it := range items {
		if it.isFile && !it.inFolder {
			typed[j.origins.of(it.what)] = it.what
		}
	}
	return typed
}

// countFrom returns how many keys the node provides from each of some paths.
func (j *job) countFrom(ctx context.Context, typed map[string]string) (map[string]int, error) {
	found, err := j.ProvidedFrom(ctx, slices.Collect(maps.Keys(typed)))
	counts := map[string]int{}
	for _, o := range found {
		counts[o.Within]++
	}
	return counts, err
}

// leftFrom returns what the node still provides from some paths, of which it had so many before.
func (j *job) leftFrom(ctx context.Context, typed map[string]string, before map[string]int) (left []item, err error) {
	if len(before) == 0 {
		return nil, nil
	}
	found, err := j.ProvidedFrom(ctx, slices.Collect(maps.Keys(before)))
	after := map[string]int{}
	for _, o := range found {
		after[o.Within]++
	}
	for _, o := range found {
		what := typed[o.Within]
		// Without a path only a name is known, which files in other folders may have had too.
		isOnlyFile := before[o.Within] == 1 && !isFolder(what) && strings.HasSuffix("/"+o.Within, "/"+o.Name)
		switch {
		case o.Path != "":
			left = append(left, item{what: filepath.Join(what, strings.TrimPrefix(o.Path, o.Within)), key: o.Key})
		case isOnlyFile:
			left = append(left, item{what: what, key: o.Key})
		default:
			j.doubt(what, o, after[o.Within] < before[o.Within])
		}
	}
	return left, err
}

// doubt tells of a key that only its name ties to a path. That is a failure unless the path has ended some other key.
func (j *job) doubt(what string, o api.Origin, endedOthers bool) {
	err := fmt.Errorf("%v stays published as %q, which may or may not have come from %s", o.Key, o.Name, printable(what))
	if !endedOthers {
		j.fail(hintedError{err, "if it has, withdraw it by its key"})
		return
	}
	j.bar.clear()
	fmt.Fprintln(os.Stderr, "lanternway: warning:", err)
}

// realPath returns a path without links. It stays the same when the file goes, or its disk is unplugged.
func realPath(path string) string {
	const maxLinks = 40
	path, _ = filepath.Abs(path) // Without a working directory, the path is not found either.
	var rest string
	for links := 0; links < maxLinks && path != filepath.Dir(path); {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			return filepath.Join(resolved, rest)
		}
		target, err := os.Readlink(path)
		switch {
		case err != nil:
			rest = filepath.Join(filepath.Base(path), rest)
			path = filepath.Dir(path)
			continue
		case filepath.IsAbs(target):
			path = filepath.Clean(target)
		default:
			path = filepath.Join(realPath(filepath.Dir(path)), target)
		}
		links++
	}
	return filepath.Join(path, rest)
}
