package store

import (
	"hash/maphash"
	"io"
	"maps"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
)

// maxKeys is how many keys are told apart in one pass through a log. They take about 6 MiB. At a start there is room
// for more, since the entries, which take twice as much, have yet to be loaded.
const maxKeys, maxKeysAtStart = 200_000, 1_500_000

// A keyHash tells keys apart in far less memory than they take.
type keyHash [3]uint32

// These are secret, so that no stranger can make two keys pass for one.
var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// replay calls keep with each entry that log leaves standing, and returns its head with the end moved to that of the
// last whole frame. It is for a start.
func replay(log *io.SectionReader, keep func(dht.Entry)) (head, error) {
	found, err := findStanding(log, maxKeysAtStart)
	if err != nil {
		return head{}, err
	}
	return found.replay(log, keep)
}

// standing says which writes of a log no later one has replaced or deleted, and how many bytes they take.
type standing struct {
	writes bitmap
	size   int64
}

// findStanding goes through the log once for each so many keys, because even a list of a large one's would be much of a
// node's memory.
func findStanding(log *io.SectionReader, keys int) (found standing, err error) {
	for rest := (share{last: 1<<32 - 1}); rest.first <= rest.last; {
		done, err := found.mark(log, rest, keys)
		if err != nil {
			return found, err
		}
		rest.first = done.last + 1
	}
	return found, nil
}

func (s *standing) replay(log *io.SectionReader, keep func(dht.Entry)) (head, error) {
	return scan(log, func(n uint32, w write) {
		if s.writes.has(n) {
			keep(dht.Entry{Shelf: disk.Shelf(w.shelf), Key: string(w.key), Value: string(w.value)})
		}
	})
}

// A share is the keys whose hashes begin with a number from first to last.
type share struct{ first, last uint64 }

func (s share) has(h keyHash) bool { return s.first <= uint64(h[0]) && uint64(h[0]) <= s.last }

// mark adds the last write of each key in a share, unless that is a deletion. It narrows the share
// until there is room for its keys, and returns what is left of it.
func (s *standing) mark(log *io.SectionReader, of share, room int) (share, error) {
	type sized struct{ n, size uint32 }
	latest := map[keyHash]sized{}
	_, err := scan(log, func(n uint32, w write) {
		first := maphash.Bytes(seeds[0], w.key) + uint64(w.shelf)
		h := keyHash{uint32(first >> 32), uint32(first)}
		if !of.has(h) {
			return
		}
		h[2] = uint32(maphash.Bytes(seeds[1], w.key))
		if w.value.Empty() {
			delete(latest, h)
			return
		}
		latest[h] = sized{n, uint32(entryHead + len(w.key) + len(w.value))}
		if len(latest) > room {
			of.last -= (of.last - of.first) / 8
			maps.DeleteFunc(latest, func(h keyHash, _ sized) bool { return !of.has(h) })
		}
	})
	for _, last := range latest {
		s.writes.add(last.n)
		s.size += int64(last.size)
	}
	return of, err
}

type bitmap []uint64

func (b *bitmap) add(n uint32) {
	if lacking := int(n/64) + 1 - len(*b); lacking > 0 {
		*b = append(*b, make([]uint64, lacking)...)
	}
	(*b)[n/64] |= 1 << (n % 64)
}

func (b *bitmap) has(n uint32) bool { return int(n/64) < len(*b) && (*b)[n/64]>>(n%64)&1 == 1 }
