package storage

import (
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/lanternway/internal/dht/disk"
)

// The log says which segments the vault has, so that a start notices if a backup or a repair has left one out.

// SegmentsKey is on the shelf disk.Peers. Its value has their numbers, with spaces between them.
const SegmentsKey = "segments"

// SegmentsEntry returns the entry under SegmentsKey.
func (s *Store) SegmentsEntry() disk.Entry {
	return disk.Entry{Shelf: disk.Peers, Key: SegmentsKey, Value: strings.Join(s.segmentNumbers(), " ")}
}

// LacksSegments reports whether some that an earlier life has listed were not loaded.
func (s *Store) LacksSegments(listed string) bool {
	loaded := s.segmentNumbers()
	return slices.ContainsFunc(strings.Fields(listed), func(n string) bool { return !slices.Contains(loaded, n) })
}

func (s *Store) segmentNumbers() (numbers []string) {
	if s.vault == nil {
		return nil
	}
	for _, n := range s.vault.segments {
		numbers = append(numbers, strconv.FormatUint(n, 10))
	}
	return numbers
}

// noteSegment takes the address of the latest entry, and reports whether that is the first in its segment.
func (v *vault) noteSegment(address uint64) bool {
	n := address / disk.SegmentSize
	if len(v.segments) > 0 && v.segments[len(v.segments)-1] == n {
		return false
	}
	v.segments = append(v.segments, n)
	return true
}
