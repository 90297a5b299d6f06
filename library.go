package lanternway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/record"
)

// maxName is the longest path that Linux takes.
const maxName = 4096

// SetNames notes what n's owner calls some keys, for [Publication.Name]. Names stay in the data
// folder, and are never sent to a peer. An empty one takes a key's name away.
//
// A key may be named before it is provided. The names of keys that n does not provide
// are forgotten when some thousands of them have gathered.
func (n *Node) SetNames(names map[Key]string) error { return n.keepTexts(n.names, names) }

// keepTexts writes down a text for each of some keys.
func (n *Node) keepTexts(file *files.Names, names map[Key]string) error {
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
	// The limit is on each step, of this call or of one before it, since a million names take longer than that on a
	// sound disk. It counts ticks, so a time in which the process does not run counts as one.
	written, ticks := make(chan error, 1), time.Tick(time.Second)
	steps, idle := file.Steps(), time.Duration(0)
	for turn := n.naming; ; {
		select {
		case turn <- struct{}{}:
			turn = nil
			go func() {
				written <- n.writeNames(file, byText)
				<-n.naming
			}()
		case err := <-written:
			return err
		case <-ticks:
			idle += time.Second
			if now := file.Steps(); now != steps {
				steps, idle = now, 0
			}
			if idle >= dht.LookupTime {
				return fmt.Errorf("%w: the disk does not keep up", ErrDisk)
			}
		}
	}
}

// namesPerWrite is how many names share a sync.
const namesPerWrite = 1000

func (n *Node) writeNames(file *files.Names, names map[string]string) error {
	err := file.Trim(n.Summary().Published, func(text string) (needed bool) {
		if _, isNew := n.justNamed.Get(text); isNew {
			return true
		}
		key, _ := ParseKey(text)
		n.driver.Inspect(func(p *dht.Peer, now time.Time) {
			o, owned := p.Owns(record.ProvidersOf(key.Multihash()))
			needed = owned && o.Stands(now)
		})
		return needed
	})
	for text := range names {
		n.justNamed.Put(text, struct{}{})
	}
	if err := errors.Join(err, addNames(file, names)); err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	return nil
}

func addNames(file *files.Names, names map[string]string) error {
	batch := map[string]string{}
	for key, name := range names {
		batch[key] = name
		if len(batch) < namesPerWrite {
			continue
		}
		if err := file.Add(batch); err != nil {
			return err
		}
		clear(batch)
	}
	return file.Add(batch)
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
	return n.libraryPage("", limit, cursor, (*dht.Peer).Owns)
}

// SearchLibrary is like Library for the keys that match a search. That is a key or a link, or else some words, each of
// which must be in the name or begin the key. Upper and lower case, and accents, make no difference.
//
// It leaves out each [Record.Signed], which makes it several times as quick in a large library.
func (n *Node) SearchLibrary(search string, limit int, cursor string) (Library, error) {
	l, err := n.libraryPage(search, limit, cursor, (*dht.Peer).Glance)
	for i := range l.Publications {
		l.Publications[i].Record.Signed = nil
	}
	return l, err
}

func (n *Node) libraryPage(
	search string, limit int, cursor string, owns func(*dht.Peer, record.Key) (dht.Owned, bool),
) (Library, error) {
	if limit < 1 {
		return Library{}, invalid(errors.New("a limit must be at least 1"))
	}
	from, err := parseShelfMark(cursor)
	if err != nil {
		return Library{}, invalid(errors.New("the cursor is not one that the library returned"))
	}
	marks, more, total := n.marksAfter(search, from, limit)
	l := Library{Total: total}
	if more {
		l.Next = marks[len(marks)-1].String()
	}
	for stride := range slices.Chunk(marks, publish.Stride) {
		owned, names := make([]dht.Owned, 0, len(stride)), make([]string, 0, len(stride))
		n.driver.Inspect(func(p *dht.Peer, _ time.Time) {
			for _, m := range stride {
				if o, ok := owns(p, record.ProvidersOf(m.key.Multihash())); ok && !o.Withdraw {
					owned, names = append(owned, o), append(names, m.name)
				}
			}
		})
		for i, p := range n.namelessFrom(owned) {
			p.Name = names[i]
			l.Publications = append(l.Publications, p)
		}
	}
	return l, nil
}

// Name returns what [Node.SetNames] was told that a key is called, if anything.
func (n *Node) Name(key Key) string { return n.names.Of(key.String()) }
