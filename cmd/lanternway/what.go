package main

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/torrent"
)

const whatHelp = `WHAT is a file, a .torrent, 64 or 40 hex digits, a CID or a magnet link. A file
stands for its SHA-256, and a .torrent for its info hash. If a file's name reads
as a hash, write ./NAME. To provide a torrent by its version 2 info hash, give
the first 40 digits.`

// An item is one key that the user means, or why there is none.
type item struct {
	// what is how the user would write it, and name what the node is to call it.
	what, name string
	// key is zero until a file has been hashed, which takes long and is done for several at once.
	key lanternway.Key
	// private marks a private torrent.
	private bool
	err     error
}

// hashed returns it with its key, or with an error.
func (it item) hashed() item {
	if it.key != (lanternway.Key{}) || it.err != nil {
		return it
	}
	f, err := os.Open(it.what)
	if it.err = err; err == nil {
		defer f.Close()
		it.key, it.err = lanternway.KeyOf(f)
	}
	return it
}

// keyOf returns the one key that the user means by what. For a hybrid torrent that is version 1.
func keyOf(what string) (lanternway.Key, error) {
	it := itemsOf(what, func(folder string) []item {
		return []item{{err: hintedError{fmt.Errorf("%s is a folder", folder), "name one file in it"}}}
	})[0].hashed()
	return it.key, it.err
}

// asInfoHash returns the key of the torrent whose version 2 info hash is what, if that is 64 hex digits.
// Clients announce only the first 40, and the digits do not say whether they are a torrent's or a file's.
func asInfoHash(what string) (lanternway.Key, bool) {
	key, err := lanternway.ParseKey("magnet:?xt=urn:btmh:1220" + url.QueryEscape(what))
	return key, err == nil
}

// expand returns all that args mean. A - stands for the lines of standard input.
func expand(args []string) (list []item, err error) {
	lines := bufio.NewScanner(os.Stdin)
	for _, arg := range args {
		if arg != "-" {
			list = append(list, itemsOf(arg, itemsInFolder)...)
			continue
		}
		for lines.Scan() {
			if line := strings.TrimSpace(lines.Text()); line != "" {
				list = append(list, itemsOf(line, itemsInFolder)...)
			}
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("reading the list: %w", err)
	}
	return list, nil
}

// itemsOf returns at least one item.
func itemsOf(what string, inFolder func(string) []item) []item {
	key, invalid := lanternway.ParseKey(what)
	if invalid == nil {
		magnet, _ := url.ParseQuery(strings.TrimPrefix(what, "magnet:?")) // Whatever parses is enough.
		items := []item{{what: what, key: key, name: magnet.Get("dn")}}
		// A hybrid's link has both of its hashes, as its file does.
		for _, topic := range magnet["xt"] {
			other, err := lanternway.ParseKey("magnet:?xt=" + url.QueryEscape(topic))
			if err == nil && !slices.ContainsFunc(items, func(it item) bool { return it.key == other }) {
				items = append(items, item{what: what, key: other, name: items[0].name})
			}
		}
		return items
	}
	switch info, err := os.Stat(what); {
	case errors.Is(err, fs.ErrPermission):
		return []item{{what: what, err: err}}
	case err != nil:
		return []item{{what: what, err: hintedError{invalid, "there is no file of that name either"}}}
	case info.IsDir():
		return inFolder(what)
	}
	return itemsInFile(what, filepath.Base(what))
}

// itemsInFolder leaves out what is hidden, such as .git and .ssh, and links, which could lead anywhere.
// Names begin with the folder's own.
func itemsInFolder(folder string) (items []item) {
	absolute, _ := filepath.Abs(folder)
	// With a separator at its end, the folder itself may be a link. An fs.FS would refuse names that are not UTF-8.
	root := folder + string(filepath.Separator)
	_ = filepath.WalkDir(root, func(file string, entry fs.DirEntry, err error) error {
		within, _ := filepath.Rel(folder, file)
		switch hidden := file != root && strings.HasPrefix(filepath.Base(file), "."); {
		case err != nil:
			items = append(items, item{what: file, err: fmt.Errorf("in %s: %w", folder, err)})
		case hidden && entry.IsDir():
			return fs.SkipDir
		case !hidden && entry.Type().IsRegular():
			items = append(items, itemsInFile(file, path.Join(filepath.Base(absolute), filepath.ToSlash(within)))...)
		}
		return nil
	})
	if len(items) == 0 {
		return []item{{what: folder, err: fmt.Errorf("%s has no files", folder)}}
	}
	return items
}

func itemsInFile(file, name string) (items []item) {
	if !strings.EqualFold(filepath.Ext(file), ".torrent") {
		return []item{{what: file, name: name}}
	}
	f, err := os.Open(file)
	if err != nil {
		return []item{{what: file, err: err}}
	}
	defer f.Close()
	t, err := torrent.Read(f)
	if err != nil {
		return []item{{what: file, err: fmt.Errorf("%s is %w", printable(file), err)}}
	}
	for _, key := range t.Keys {
		items = append(items, item{what: file, name: t.Name, key: key, private: t.Private})
	}
	return items
}
