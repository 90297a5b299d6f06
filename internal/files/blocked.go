package files

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/usertext"
)

// MaxBlocked keeps the file small enough to be written whole at each change.
const MaxBlocked = 10_000

// ErrTooManyBlocked means that a blocklist is full.
var ErrTooManyBlocked = fmt.Errorf("a node blocks %d owners at most", MaxBlocked)

// A Blocklist is a file with one peer key on each line. It is safe for concurrent use.
type Blocklist struct {
	path string
	// writing is held while the file is. A change replaces the keys, so Has never waits for the disk.
	writing sync.Mutex
	keys    atomic.Pointer[[]identity.Key]
}

// ReadBlocklist reads the file at path, if there is one. A line that is no key is an *Error, since passing over it
// would unblock someone.
func ReadBlocklist(path string) (*Blocklist, error) {
	keys, err := readBlocked(path)
	if err != nil {
		return nil, err
	}
	b := &Blocklist{path: path}
	b.keys.Store(&keys)
	return b, nil
}

func readBlocked(path string) ([]identity.Key, error) {
	text, err := readText(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var keys []identity.Key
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
		keys = append(keys, key)
	}
	return inOrder(keys), nil
}

// Has reports whether key is on the list.
func (b *Blocklist) Has(key identity.Key) bool { return isAmong(*b.keys.Load(), key) }

// All returns the keys in order.
func (b *Blocklist) All() []identity.Key { return slices.Clone(*b.keys.Load()) }

// Set puts keys on the list or takes them off, and returns once that is on disk. It writes the file once, however many
// they are. If it fails, nothing has changed. Keys that a restore or an editor has put in the file join the list.
func (b *Blocklist) Set(keys []identity.Key, listed bool) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	filed, err := readBlocked(b.path)
	if err != nil {
		return err
	}
	last, keys := union(*b.keys.Load(), filed), inOrder(slices.Clone(keys))
	var next []identity.Key
	if listed {
		next = union(last, keys)
	} else {
		next = slices.DeleteFunc(last, func(key identity.Key) bool { return isAmong(keys, key) })
	}
	switch {
	case slices.Equal(next, filed):
		b.keys.Store(&next)
		return nil
	case listed && len(next) > MaxBlocked:
		return ErrTooManyBlocked
	}
	text := make([]byte, 0, len(next)*(2*len(identity.Key{})+1))
	for i := range next {
		text = append(hex.AppendEncode(text, next[i][:]), '\n')
	}
	const heading = `# The owners that this node leaves out of its answers. "lanternway block" rewrites this file.`
	if err := writeText(b.path, 0o600, heading, text); err != nil {
		return err
	}
	b.keys.Store(&next)
	return nil
}

func compareKeys(a, b identity.Key) int { return bytes.Compare(a[:], b[:]) }

// inOrder sorts keys, and drops those that repeat. The functions below take such lists.
func inOrder(keys []identity.Key) []identity.Key {
	slices.SortFunc(keys, compareKeys)
	return slices.Compact(keys)
}

func isAmong(keys []identity.Key, key identity.Key) bool {
	_, found := slices.BinarySearchFunc(keys, key, compareKeys)
	return found
}

func union(keys, more []identity.Key) []identity.Key {
	all := make([]identity.Key, 0, len(keys)+len(more))
	for _, key := range more {
		i, found := slices.BinarySearchFunc(keys, key, compareKeys)
		all, keys = append(all, keys[:i]...), keys[i:]
		if !found {
			all = append(all, key)
		}
	}
	return append(all, keys...)
}
