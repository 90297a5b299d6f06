package lanternway

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"weak"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/record"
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
	err := n.names.Trim(n.Status().Published, func(text string) (needed bool) {
		key, _ := ParseKey(text)
		n.driver.Inspect(func(p *dht.Peer, now time.Time) {
			o, owned := p.Owns(record.ProvidersOf(key.Multihash()))
			needed = owned && o.Stands(now)
		})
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
// The cursor is empty, or the Next of the page before. A key that is provided or renamed meanwhile may be left out.
func (n *Node) Library(limit int, cursor string) (Library, error) {
	return n.SearchLibrary("", limit, cursor)
}

// SearchLibrary is like Library for the keys that match a search. That is a key or a link, or else some words, each of
// which must be in the name or begin the key. Upper and lower case, and accents, make no difference.
func (n *Node) SearchLibrary(search string, limit int, cursor string) (l Library, err error) {
	if limit < 1 {
		return l, invalid(errors.New("a limit must be at least 1"))
	}
	from, err := parseShelfMark(cursor)
	if err != nil {
		return l, invalid(errors.New("the cursor is not one that the library returned"))
	}
	ahead := n.lookahead.Swap(nil)
	if !ahead.serves(search, from, limit) {
		ahead = n.lookAhead(search, from, limit)
	}
	page := make([]Key, min(limit, len(ahead.marks)))
	for i := range page {
		page[i] = ahead.marks[i].key
	}
	if ahead.left > limit {
		last := ahead.marks[limit-1]
		l.Next = last.String()
		n.keep(&lookahead{search, last, ahead.marks[limit:], ahead.left - limit, ahead.total})
	}
	l.Publications, _ = n.Progress(page)
	l.Publications = slices.DeleteFunc(l.Publications, func(p Publication) bool { return p.Withdrawn })
	l.Total = ahead.total
	return l, nil
}

// Finding a page takes a pass over all keys. So for a caller that goes on to a second page, one pass finds the next
// lookaheadKeys, which are kept for lookaheadTime after each page.
const lookaheadKeys, lookaheadTime = 32_000, 10 * time.Second

// A lookahead has the first of the marks that are left after from, of so many in total that match a search.
type lookahead struct {
	search      string
	from        shelfMark
	marks       []shelfMark
	left, total int
}

func (a *lookahead) serves(search string, from shelfMark, limit int) bool {
	follows := a != nil && a.search == search && a.from == from
	return follows && len(a.marks) >= min(limit, a.left)
}

func (n *Node) lookAhead(search string, from shelfMark, limit int) *lookahead {
	a, matches := &lookahead{search: search, from: from}, matcherOf(search)
	rest := func(yield func(shelfMark) bool) {
		for key := range n.provided {
			mark := shelfMark{n.names.Of(key.String()), key}
			if !matches(mark) {
				continue
			}
			a.total++
			if mark.compare(from) > 0 && !yield(mark) {
				return
			}
		}
	}
	if from != (shelfMark{}) {
		limit = max(limit, lookaheadKeys)
	}
	a.marks, a.left = least(rest, limit, shelfMark.compare)
	return a
}

func (n *Node) keep(a *lookahead) {
	n.lookahead.Store(a)
	kept := weak.Make(a) // The timer must not keep it once the next page has taken its place.
	time.AfterFunc(lookaheadTime, func() { n.lookahead.CompareAndSwap(kept.Value(), nil) })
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
