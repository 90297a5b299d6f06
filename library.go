package lanternway

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
)

// maxName is the longest path that Linux takes.
const maxName = 4096

// SetNames notes what n's owner calls some keys, for [Publication.Name]. Names stay in the data
// folder, and are never sent to a peer. An empty one takes a key's name away.
//
// A key may be named before it is provided. The names of keys that n does not provide
// are forgotten when some thousands of them have gathered.
func (n *Node) SetNames(names map[Key]string) error {
	if n.closed.Load() {
		return ErrClosed
	}
	byText := map[string]string{}
	for key, name := range names {
		if len(name) > maxName {
			return invalid(fmt.Errorf("a name may have %d bytes at most", maxName))
		}
		byText[key.String()] = name
	}
	// A write to a disk that has stalled cannot be broken off, so it is left to one goroutine.
	written, limit := make(chan error, 1), time.After(dht.LookupTime)
	for turn := n.naming; ; turn = nil {
		select {
		case turn <- struct{}{}:
			go func() {
				written <- n.writeNames(byText)
				<-n.naming
			}()
		case err := <-written:
			return err
		case <-limit:
			return fmt.Errorf("%w: the disk does not keep up", ErrDisk)
		}
	}
}

func (n *Node) writeNames(names map[string]string) error {
	err := n.names.Trim(n.Status().Published, func() (needed []string) {
		for _, key := range n.providedKeys() {
			needed = append(needed, key.String())
		}
		return needed
	})
	if err := errors.Join(err, n.names.Add(names)); err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	return nil
}

// A Library is a page of what a node provides.
type Library struct {
	Publications []Publication
	// Total is how many there are on all pages.
	Total int
	// Next is the cursor for the next page, or empty if there is none.
	Next string
}

// Library returns at most limit of what n provides, in order of name and then of key.
// The cursor is empty, or the Next of the page before.
func (n *Node) Library(limit int, cursor string) (l Library, err error) {
	if limit < 1 {
		return l, invalid(errors.New("a limit must be at least 1"))
	}
	from, err := parseShelfMark(cursor)
	if err != nil {
		return l, invalid(errors.New("the cursor is not one that the library returned"))
	}
	keys := n.providedKeys()
	rest := func(yield func(shelfMark) bool) {
		for _, key := range keys {
			if mark := (shelfMark{n.names.Of(key.String()), key}); mark.compare(from) > 0 && !yield(mark) {
				return
			}
		}
	}
	marks, left := least(rest, limit, shelfMark.compare)
	if left > limit {
		l.Next = marks[limit-1].String()
	}
	page := make([]Key, len(marks))
	for i, mark := range marks {
		page[i] = mark.key
	}
	l.Publications, _ = n.Progress(page)
	l.Total = len(keys)
	return l, nil
}

func (n *Node) providedKeys() (keys []Key) {
	for o := range n.standing {
		keys = append(keys, Key{string(o.Label)})
	}
	return keys
}

// A shelfMark is a key's place in the library.
type shelfMark struct {
	name string
	key  Key
}

func (m shelfMark) compare(other shelfMark) int {
	return cmp.Or(cmp.Compare(m.name, other.name), cmp.Compare(m.key.multihash, other.key.multihash))
}

func (m shelfMark) String() string {
	return m.key.String() + "." + base64.RawURLEncoding.EncodeToString([]byte(m.name))
}

func parseShelfMark(cursor string) (shelfMark, error) {
	if cursor == "" {
		return shelfMark{}, nil
	}
	keyText, nameText, _ := strings.Cut(cursor, ".")
	key, badKey := ParseKey(keyText)
	name, badName := base64.RawURLEncoding.DecodeString(nameText)
	return shelfMark{string(name), key}, cmp.Or(badKey, badName)
}
