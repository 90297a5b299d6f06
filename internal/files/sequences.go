package files

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// MaxSequences is how many names' numbers are sure to be remembered. Those that rose longest ago are forgotten first.
const MaxSequences = 10_000

// Sequences is a file with the highest sequence number that a node has seen of each IPNS name, and when it rose to
// that. It is safe for concurrent use.
type Sequences struct {
	raising sync.Mutex
	file    *Names
}

// ReadSequences reads the file at path, if there is one.
func ReadSequences(path string) (*Sequences, error) {
	file, err := ReadNames(path)
	return &Sequences{file: file}, err
}

// Raise writes down a name's number unless it has a higher one, and returns the highest.
func (s *Sequences) Raise(name string, sequence uint64, now time.Time) (highest uint64, err error) {
	if highest, _ := s.of(name); highest >= sequence {
		return highest, nil // It need not wait for another name's write.
	}
	s.raising.Lock()
	defer s.raising.Unlock()
	if highest, _ := s.of(name); highest >= sequence {
		return highest, nil
	}
	latest := sync.OnceValue(s.latest)
	if err := s.file.Trim(MaxSequences, func(name string) bool { return latest()[name] }); err != nil {
		return 0, err
	}
	return sequence, s.file.Add(map[string]string{name: fmt.Sprint(sequence, now.Unix())})
}

// HasRoomForGuest reports whether a stranger's lookup may raise a name's number. Strangers take half of the room at
// most, so they cannot make the node forget its own user's names.
func (s *Sequences) HasRoomForGuest(name string) bool {
	s.raising.Lock()
	defer s.raising.Unlock()
	return len(s.file.byKey) < MaxSequences/2 || s.file.Of(name) != ""
}

func (s *Sequences) of(name string) (sequence uint64, rose int64) {
	number, date, _ := strings.Cut(s.file.Of(name), " ")
	sequence, _ = strconv.ParseUint(number, 10, 64)
	rose, _ = strconv.ParseInt(date, 10, 64)
	return sequence, rose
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
