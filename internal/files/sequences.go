package files

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// MaxSequences is how many names' numbers are sure to be remembered. Those that rose longest ago are forgotten first.
const MaxSequences = 10_000

// Sequences is a file with the highest sequence number that a node has seen of each IPNS name, when it rose to
// that, and the second by which its record has expired. It is safe for concurrent use.
type Sequences struct {
	raising sync.Mutex
	file    *Names
}

// ReadSequences reads the file at path, if there is one.
func ReadSequences(path string) (*Sequences, error) {
	file, err := ReadNames(path)
	return &Sequences{file: file}, err
}

// A Sequence is a name's number, and when the last record that has been seen with it expires.
type Sequence struct {
	Number uint64
	// Expires is zero if an earlier release has written the number down.
	Expires time.Time
}

// covers reports whether there is nothing to write down of another. No record is older than one with the number 0.
func (s Sequence) covers(other Sequence) bool {
	return s.Number > other.Number || other.Number == 0 || (s.Number == other.Number && !s.Expires.Before(other.Expires))
}

// Highest returns a name's, which is zero if it has none.
func (s *Sequences) Highest(name string) Sequence {
	highest, _ := s.of(name)
	return highest
}

// Raise writes down a name's sequence unless it has a higher one, and returns the highest.
func (s *Sequences) Raise(name string, seen Sequence, now time.Time) (highest Sequence, err error) {
	if highest := s.Highest(name); highest.covers(seen) {
		return highest, nil // It need not wait for another name's write.
	}
	s.raising.Lock()
	defer s.raising.Unlock()
	if highest := s.Highest(name); highest.covers(seen) {
		return highest, nil
	}
	latest := sync.OnceValue(s.latest)
	if err := s.file.Trim(MaxSequences, func(name string) bool { return latest()[name] }); err != nil {
		return highest, err
	}
	return seen, s.file.Add(map[string]string{name: fmt.Sprint(seen.Number, now.Unix(), seen.Expires.Unix()+1)})
}

// HasRoomForGuest reports whether a stranger's lookup may raise a name's number. Strangers take half of the room at
// most, so they cannot make the node forget its own user's names.
func (s *Sequences) HasRoomForGuest(name string) bool {
	s.raising.Lock()
	defer s.raising.Unlock()
	return len(s.file.byKey) < MaxSequences/2 || s.file.Of(name) != ""
}

func (s *Sequences) of(name string) (highest Sequence, rose int64) {
	var expires int64
	if fields, _ := fmt.Sscan(s.file.Of(name), &highest.Number, &rose, &expires); fields == 3 {
		highest.Expires = time.Unix(expires, 0)
	}
	return highest, rose
}

// latest returns the names to keep. There are never too many for all to be in memory.
func (s *Sequences) latest() map[string]bool {
	names := slices.SortedFunc(maps.Keys(s.file.byKey), func(a, b string) int {
		_, roseA := s.of(a)
		_, roseB := s.of(b)
		return cmp.Compare(roseB, roseA)
	})
	kept := map[string]bool{}
	for _, name := range names[:min(len(names), MaxSequences)] {
		kept[name] = true
	}
	return kept
}
