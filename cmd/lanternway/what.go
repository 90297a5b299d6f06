package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/folder"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/filekey"
	"github.com/lanternway/lanternway/internal/keylist"
	"github.com/lanternway/lanternway/internal/usertext"
)

const whatHelp = `WHAT is a file, a torrent, 64 or 40 hex digits, a CID, an IPFS URL or a magnet
link. A file stands for its SHA-256, and a torrent for its info hashes, whatever
it is called. If a file's name reads as a hash, write ./NAME. To provide a
torrent by its version 2 info hash, give the first 40 digits.`

// An item is one thing that the user means, or why there is none.
type item struct {
	// what is how the user would write it, and name what the node is to call it.
	what, name string
	// key is zero until a file has been hashed, which takes long and is done for several at once.
	key lanternway.Key
	// others are its further keys, such as a hybrid torrent's second.
	others []lanternway.Key
	// private marks a private torrent.
	private bool
	// isFile says that what is the path of a regular file, and inFolder that the user has named only its folder.
	isFile, inFolder bool
	// listed marks a key from a list. standsFor is the key that the user gave, if this is another reading of it.
	listed    bool
	standsFor lanternway.Key
	// timedOut is the lookup of that key, if it could not say whether there are records.
	timedOut *api.Lookup
	err      error
}

func itemOf(what string, c lanternway.Content) item {
	return item{what: what, name: c.Name, key: c.Keys[0], others: c.Keys[1:]}
}

func (it item) keys() []lanternway.Key { return append([]lanternway.Key{it.key}, it.others...) }

// hashed returns it with its key, or with an error. Every key passes here on its way to the node, and even a
// lookup or a withdrawal tells other members of it, so this is where private torrents are held back.
func (it item) hashed() item {
	if it.private && it.err == nil {
		it.err = hintedError{fmt.Errorf("%s is a private torrent", printable(it.what)),
			"only its own tracker may hear of it; to use it here all the same, give its info hash alone"}
	}
	if it.key != (lanternway.Key{}) || it.err != nil {
		return it
	}
	f, err := os.Open(it.what)
	if err != nil {
		it.err = err
		return it
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || info.Mode().IsRegular() {
		it.key, it.err = keyOfOneVersion(f)
		return it
	}
	// A pipe can be read only once, and its other end may be slow, so itemsAt has left it alone.
	switch m, hashed, err := filekey.Read("", f); {
	case err != nil:
		it.err = err
	case !hashed:
		err = fmt.Errorf("%s is a torrent that comes through a pipe", it.what)
		it.err = hintedError{err, "save it as a file first"}
	default:
		it.key = m.Keys[0]
	}
	return it
}

// keyOfOneVersion hashes a regular file, and fails if that changes meanwhile. A mix of two versions is nobody's file.
func keyOfOneVersion(f fs.File) (lanternway.Key, error) {
	before, err := f.Stat()
	if err != nil {
		return lanternway.Key{}, err
	}
	key, readErr := lanternway.KeyOf(f)
	after, err := f.Stat()
	if err := cmp.Or(readErr, err); err != nil {
		return lanternway.Key{}, err
	}
	if !folder.IsSameVersion(before, after) {
		err := fmt.Errorf("%s has changed while it was being read", printable(before.Name()))
		return lanternway.Key{}, hintedError{err, "try again once nothing writes to it"}
	}
	return key, nil
}

// asInfoHash returns the key of the torrent whose version 2 info hash is it, if the user has typed 64 hex digits.
// Clients announce only the first 40, and the digits do not say whether they are a torrent's or a file's.
func (it item) asInfoHash() (lanternway.Key, bool) {
	digits := it.key.String()
	key, err := lanternway.ParseKey("urn:btmh:1220" + digits)
	return key, err == nil && strings.Contains(strings.ToLower(it.what), digits)
}

// expand yields all that args mean, as it is read. A - stands for the list on standard input.
func expand(args []string) iter.Seq[item] {
	return func(yield func(item) bool) {
		all := func(items []item) bool {
			for _, it := range items {
				if !yield(it) {
					return false
				}
			}
			return true
		}
		for _, arg := range args {
			if arg != "-" {
				if !all(itemsOf(arg)) {
					return
				}
				continue
			}
			var comments passedOver
			for entry := range keylist.Read(stdin, isPath) {
				if errors.Is(entry.Err, keylist.ErrComment) {
					comments.add(fmt.Sprintf("line %d of the list", entry.Line))
				} else if !all(itemsInEntry(entry)) {
					return
				}
			}
			comments.tell(keylist.ErrComment.Error())
		}
	}
}

// stdin is where a list comes from.
var stdin = bufio.NewReader(os.Stdin)

// passedOver counts things that are left out on purpose, so that one note tells of them all.
type passedOver struct {
	first string
	count int
}

func (p *passedOver) add(what string) { p.first, p.count = cmp.Or(p.first, what), p.count+1 }

func (p *passedOver) tell(why string) {
	switch {
	case p.count == 1:
		fmt.Fprintf(os.Stderr, "lanternway: note: passed over %s: %s\n", printable(p.first), why)
	case p.count > 1:
		fmt.Fprintf(os.Stderr, "lanternway: note: passed over %s and %d more like it: %s\n", printable(p.first), p.count-1, why)
	}
}

// oneForEachKey gives each key of a hybrid torrent an item of its own, and yields about so many at a time. Once the
// list is known to be a long one, no item waits longer than handOverPeriod for the rest, which may take hours to come.
func oneForEachKey(items iter.Seq[item], size int) iter.Seq[[]item] {
	return func(yield func([]item) bool) {
		read, done := make(chan item, shortList), make(chan struct{})
		defer close(done)
		go func() {
			defer close(read)
			for it := range items {
				select {
				case read <- it:
				case <-done:
					return
				}
			}
		}()
		var part []item
		for passed, ticks := 0, time.Tick(handOverPeriod); ; {
			select {
			case it, more := <-read:
				if !more {
					yield(part)
					return
				}
				for _, key := range it.keys() {
					it.key, it.others = key, nil
					part = append(part, it)
				}
				if len(part) < size {
					continue
				}
			case <-ticks:
				if len(part) == 0 || passed+len(part) <= shortList {
					continue
				}
			}
			if !yield(part) {
				return
			}
			passed, part = passed+len(part), nil
		}
	}
}

const noSuchFile = "there is no file of that name either"

// itemsOf returns at least one item.
func itemsOf(what string) []item {
	for _, path := range []string{what, usertext.Unwrap(what)} {
		if isPath(path) {
			return itemsAt(path)
		}
	}
	c, err := lanternway.ParseContent(what)
	if err != nil {
		return []item{{what: what, err: hintedError{err, noSuchFile}}}
	}
	return []item{itemOf(what, c)}
}

func itemsInEntry(e keylist.Entry) []item {
	switch {
	case e.Err != nil:
		where := "the list"
		if e.Line > 0 {
			where = fmt.Sprintf("line %d of the list", e.Line)
		}
		err := fmt.Errorf("%s: %w", where, e.Err)
		if errors.Is(err, lanternway.ErrInvalid) && e.Line > 0 && !errors.Is(err, keylist.ErrMayBeRow) {
			err = hintedError{err, noSuchFile + "; a line that begins with # is passed over"}
		}
		return []item{{what: where, err: err}}
	case e.Path != "":
		return itemsAt(e.Path)
	}
	it := itemOf(e.Keys[0].String(), e.Content)
	it.listed, it.private = true, e.Private
	return []item{it}
}

// plainKey matches hex digits and CIDs, but not the 32 letters of base32, which many a file's name could pass for.
var plainKey = regexp.MustCompile(`^([[:alnum:]]{1,31}|[[:alnum:]]{33,}|magnet:\?.*)$`)

// isPath reports whether what stands for a file or a folder. One wins over every spelling of a key but the plain ones.
func isPath(what string) bool {
	if plainKey.MatchString(what) {
		if _, err := lanternway.ParseKey(what); err == nil {
			return false
		}
	}
	_, err := os.Stat(what)
	if errors.Is(err, fs.ErrPermission) {
		// That may also be said of a file that does not exist, in a folder that may not be searched.
		_, notAKey := lanternway.ParseKey(what)
		return notAKey != nil && strings.ContainsRune(what, filepath.Separator)
	}
	return err == nil
}

func itemsAt(path string) []item {
	switch info, err := os.Stat(path); {
	case err != nil:
		return []item{{what: path, err: err}}
	case info.IsDir():
		return itemsInFolder(path)
	case !info.Mode().IsRegular():
		return []item{{what: path, name: filepath.Base(path)}}
	}
	return []item{itemInFile(path, filepath.Base(path))}
}

// itemsInFolder leaves out what is hidden, such as .git and .ssh, and links, which could lead anywhere.
// Names begin with the folder's own.
func itemsInFolder(folder string) (items []item) {
	absolute, _ := filepath.Abs(folder)
	// With a separator at its end, the folder itself may be a link. An fs.FS would refuse names that are not UTF-8.
	root := folder + string(filepath.Separator)
	var leftOut passedOver
	defer func() { leftOut.tell(filekey.ErrBookkeeping.Error()) }()
	_ = filepath.WalkDir(root, func(file string, entry fs.DirEntry, err error) error {
		within, _ := filepath.Rel(folder, file)
		switch isHidden := file != root && strings.HasPrefix(filepath.Base(file), "."); {
		case err != nil:
			items = append(items, item{what: file, err: fmt.Errorf("in %s: %w", folder, err)})
		case isHidden && entry.IsDir():
			return fs.SkipDir
		case isHidden || !entry.Type().IsRegular():
		case filekey.IsBookkeeping(filepath.ToSlash(filepath.Join(absolute, within))):
			leftOut.add(file)
		default:
			it := itemInFile(file, path.Join(filepath.Base(absolute), filepath.ToSlash(within)))
			it.inFolder = true
			items = append(items, it)
		}
		return nil
	})
	if len(items) == 0 {
		return []item{{what: folder, err: fmt.Errorf("%s has no files", folder)}}
	}
	return items
}

// itemInFile leaves a regular file unhashed, unless it is a torrent or has a magnet link.
func itemInFile(file, name string) item {
	f, err := os.Open(file)
	if err != nil {
		return item{what: file, err: err}
	}
	defer f.Close()
	m, err := filekey.Glance(printable(file), f)
	if err != nil || len(m.Keys) == 0 {
		return item{what: file, name: name, isFile: true, err: err}
	}
	it := itemOf(file, m.Content)
	it.private, it.isFile = m.Private, true
	return it
}
