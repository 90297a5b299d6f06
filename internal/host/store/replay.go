package store

import (
	"hash/maphash"
	"io"
	"maps"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
)

// maxKeys is how many keys are told apart in one pass through a log. They take about 5 MiB.
const maxKeys = 200_000

// A keyHash tells keys apart in far less memory than they take.
type keyHash [3]uint32

// These are secret, so that no stranger can make two keys pass for one.
var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// replay calls keep with each entry that log leaves standing, and returns its head with the end moved to that of the
// last whole frame. It goes through the log several times, because even a list of a large one's keys would be much of a
// node's memory.
func replay(log *io.SectionReader, keep func(dht.Entry)) (head, error) {
	var standing bitmap
	for rest := (share{last: 1<<32 - 1}); rest.first <= rest.last; {
		done, err := markStanding(log, rest, &standing)
		if err != nil {
			return head{}, err
		}
		rest.first = done.last + 1
	}
	return scan(log, func(n uint32, w write) {
		if standing.has(n) {
			keep(dht.Entry{Shelf: disk.Shelf(w.shelf), Key: string(w.key), Value: string(w.value)})
		}
	})
}

// A share is the keys whose hashes begin with a number from first to last.
type share struct{ first, last uint64 }

func (s share) has(h keyHash) bool { return s.first <= uint64(h[0]) && uint64(h[0]) <= s.last }

// markStanding adds to standing the last write of each key in a share, unless that is a deletion. It narrows the share
// until there is room for its keys, and returns what is left of it.
func markStanding(log *io.SectionReader, of share, standing *bitmap) (share, error) {
	latest := map[keyHash]uint32{}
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
		latest[h] = n
		if len(latest) > maxKeys {
			of.last -= (of.last - of.first) / 8
			maps.DeleteFunc(latest, func(h keyHash, _ uint32) bool { return !of.has(h) })
		}
	})
	for _, n := range latest {
		standing.add(n)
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
