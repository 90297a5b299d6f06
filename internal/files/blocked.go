package files

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/usertext"
)

// maxBlocked keeps the file small enough to be written whole at each change.
const maxBlocked = 10_000

// ErrTooManyBlocked means that a blocklist is full.
var ErrTooManyBlocked = fmt.Errorf("a node blocks %d owners at most", maxBlocked)

// A Blocklist is a file with one peer key on each line. It is safe for concurrent use.
type Blocklist struct {
	path string
	// writing is held while the file is. A change replaces the set, so Has never waits for the disk.
	writing sync.Mutex
	set     atomic.Pointer[map[identity.Key]bool]
}

// ReadBlocklist reads the file at path, if there is one. A line that is no key is an *Error, since passing over it
// would unblock someone.
func ReadBlocklist(path string) (*Blocklist, error) {
	text, err := readText(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	set := map[identity.Key]bool{}
	for i, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		line = usertext.Word(line)
		if line == "" {
			continue
		}
		key, err := identity.ParseKey(line)
		if err != nil {
			return nil, &Error{path, i + 1, fmt.Errorf("%w; mend the line or remove it", err)}
		}
		set[key] = true
	}
	b := &Blocklist{path: path}
	b.set.Store(&set)
	return b, nil
}

// Has reports whether key is on the list.
func (b *Blocklist) Has(key identity.Key) bool { return (*b.set.Load())[key] }

// All returns the keys in order.
func (b *Blocklist) All() []identity.Key { return sortedKeys(*b.set.Load()) }

// Set puts key on the list or takes it off, and returns once that is on disk. If it fails, nothing has changed.
func (b *Blocklist) Set(key identity.Key, listed bool) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	if b.Has(key) == listed {
		return nil
	}
	set := maps.Clone(*b.set.Load())
	switch {
	case !listed:
		delete(set, key)
	case len(set) >= maxBlocked:
		return ErrTooManyBlocked
	default:
		set[key] = true
	}
	var text []byte
	for _, key := range sortedKeys(set) {
		text = fmt.Appendln(text, key)
	}
	const heading = `# The owners that this node leaves out of its answers. "lanternway block" rewrites this file.`
	if err := writeText(b.path, 0o600, heading, text); err != nil {
		return err
	}
	b.set.Store(&set)
	return nil
}

func sortedKeys(set map[identity.Key]bool) []identity.Key {
	return slices.SortedFunc(maps.Keys(set), func(a, b identity.Key) int { return bytes.Compare(a[:], b[:]) })
}
