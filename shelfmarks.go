package lanternway

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"iter"
	"strings"
	"time"
	"weak"

	"github.com/lanternway/lanternway/internal/host/spool"
)

// Keys are kept in order of point, and listed in order of name. So finding a page takes a pass over all of them.
// For a caller that goes on to the next page, one pass sorts all the rest, on disk if they are many.

// listingTime is how long those are kept after each page.
const listingTime = time.Minute

// A listing is where a caller has got to, among the marks that match a search.
type listing struct {
	search string
	last   shelfMark
	// rest has the marks after last, or is nil if they have not been sorted.
	rest  *spool.Sorted[shelfMark]
	total int
}

// marksAfter returns a page of the marks that match a search, whether more follow, and how many match in all.
func (n *Node) marksAfter(search string, from shelfMark, limit int) (page []shelfMark, more bool, total int) {
	l := n.listing.Swap(nil)
	if l != nil && l.search == search && l.last == from {
		page, more = n.turnPage(l, limit)
	}
	if page == nil {
		l.close()
		l = &listing{search: search, last: from}
		var left int
		page, left = least(n.restOf(l), limit, shelfMark.compare)
		more = left > limit
	}
	total = l.total
	if more {
		l.last = page[len(page)-1]
		n.keep(*l)
	} else {
		l.close()
	}
	return page, more, total
}

// turnPage returns nothing if the disk fails. Each page then takes a pass, which needs none.
func (n *Node) turnPage(l *listing, limit int) (page []shelfMark, more bool) {
	if l.rest == nil {
		l.rest = spool.Sort(n.dir, n.restOf(l), spool.Kind[shelfMark]{
			Compare: shelfMark.compare, Append: shelfMark.append, Parse: shelfMarkIn,
		})
	}
	page, err := l.rest.Take(limit)
	if err != nil {
		return nil, false
	}
	return page, l.rest.Left() > 0
}

// restOf yields the marks that come after a listing's last, in any order, and sets its total.
func (n *Node) restOf(l *listing) iter.Seq[shelfMark] {
	return func(yield func(shelfMark) bool) {
		matches, named := matcherOf(l.search), !n.names.Empty()
		l.total = 0
		for key := range n.provided {
			mark := shelfMark{key: key}
			if named {
				mark.name = n.names.Of(key.String())
			}
			if !matches(mark) {
				continue
			}
			l.total++
			if mark.compare(l.last) > 0 && !yield(mark) {
				return
			}
		}
	}
}

func (n *Node) keep(l listing) {
	n.listing.Swap(&l).close()
	kept := weak.Make(&l) // The timer must not keep it once the next page has taken its place.
	time.AfterFunc(listingTime, func() {
		l := kept.Value()
		forgotten := n.listing.CompareAndSwap(l, nil)
		if forgotten {
			l.close()
		}
	})
}

func (l *listing) close() {
	if l != nil && l.rest != nil {
		l.rest.Close()
	}
}

// A shelfMark is a key's place in the library.
type shelfMark struct {
	name string
	key  Key
}

func (m shelfMark) compare(other shelfMark) int {
	if order := strings.Compare(m.name, other.name); order != 0 {
		return order
	}
	return strings.Compare(m.key.multihash, other.key.multihash)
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

func (m shelfMark) append(b []byte) []byte {
	return append(append(binary.AppendUvarint(b, uint64(len(m.name))), m.name...), m.key.multihash...)
}

// shelfMarkIn is the inverse of append.
func shelfMarkIn(b []byte) shelfMark {
	length, size := binary.Uvarint(b)
	rest := string(b[size:])
	return shelfMark{rest[:length], Key{rest[length:]}}
}
