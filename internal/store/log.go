package store

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternway/lanternway/internal/peer"
)

// The log is a head, then one frame for each Write, then the reserve. Numbers
// are big-endian, and checksums are CRC-32C.
//
//	head:  magic, seed (4 bytes), end (8), checksum of those (4); alone in its block
//	frame: checksum of the rest, from the seed (4), length (4), entries
//	entry: shelf (1), length (2), key, length (3), value
const (
	magic     = "lanternway store 1\n"
	headSize  = 4096
	frameHead = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type head struct {
	// seed is secret, so that no stranger's record can pass for a frame when it
	// is left behind by a write that was cut short.
	seed uint32
	// end is how far the log is known to be durable. A bad frame before it is
	// damage. One after it is a write that was cut short, and never confirmed.
	end int64
}

func newHead() head {
	var seed [4]byte
	rand.Read(seed[:])
	return head{binary.BigEndian.Uint32(seed[:]), headSize}
}

func (h head) bytes() []byte {
	b := binary.BigEndian.AppendUint32([]byte(magic), h.seed)
	b = binary.BigEndian.AppendUint64(b, uint64(h.end))
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

func parseHead(log []byte) (h head, err error) {
	if len(log) < headSize || string(log[:len(magic)]) != magic {
		return h, errors.New("it does not start as a store of this release does")
	}
	fields := log[len(magic):]
	h = head{binary.BigEndian.Uint32(fields), int64(binary.BigEndian.Uint64(fields[4:]))}
	if whole := h.bytes(); !slices.Equal(whole, log[:len(whole)]) {
		return h, errors.New("its head is damaged")
	}
	return h, nil
}

func entriesSize(entries []peer.Entry) (size int) {
	for _, e := range entries {
		size += 1 + 2 + len(e.Key) + 3 + len(e.Value)
	}
	return size
}

func (h head) frame(entries []peer.Entry) []byte {
	size := entriesSize(entries)
	b := binary.BigEndian.AppendUint32(make([]byte, 4, frameHead+size), uint32(size))
	for _, e := range entries {
		b = append(binary.BigEndian.AppendUint16(append(b, byte(e.Shelf)), uint16(len(e.Key))), e.Key...)
		b = append(binary.BigEndian.AppendUint16(append(b, byte(len(e.Value)>>16)), uint16(len(e.Value))), e.Value...)
	}
	binary.BigEndian.PutUint32(b, crc32.Update(h.seed, castagnoli, b[4:]))
	return b
}

// body returns the entries of the frame that rest starts with, if it is whole.
func (h head) body(rest []byte) (cryptobyte.String, bool) {
	if len(rest) < frameHead {
		return nil, false
	}
	end := frameHead + int64(binary.BigEndian.Uint32(rest[4:]))
	if end > int64(len(rest)) || binary.BigEndian.Uint32(rest) != crc32.Update(h.seed, castagnoli, rest[4:end]) {
		return nil, false
	}
	return rest[frameHead:end], true
}

// replay returns the entries that log leaves standing, in no order, and its
// head with the end moved to that of the last whole frame.
func replay(log []byte) (head, []peer.Entry, error) {
	h, err := parseHead(log)
	if err != nil {
		return h, nil, err
	}
	standing, end := values{}, int64(headSize)
	for {
		body, whole := h.body(log[end:])
		if !whole || !standing.apply(body) {
			break
		}
		end += frameHead + int64(len(body))
	}
	if end < h.end {
		return h, nil, fmt.Errorf("it is damaged or cut short at byte %d of %d", end, h.end)
	}
	h.end = end

	entries := make([]peer.Entry, 0, len(standing))
	for at, value := range standing {
		entries = append(entries, peer.Entry{Shelf: at.shelf, Key: at.key, Value: string(value)})
	}
	return h, entries, nil
}

type values map[place][]byte

type place struct {
	shelf peer.Shelf
	key   string
}

// apply makes the writes in a frame's body, and reports whether it is well formed.
func (v values) apply(body cryptobyte.String) bool {
	for !body.Empty() {
		var shelf uint8
		var key, value cryptobyte.String
		if !body.ReadUint8(&shelf) || !body.ReadUint16LengthPrefixed(&key) || !body.ReadUint24LengthPrefixed(&value) {
			return false
		}
		if at := (place{peer.Shelf(shelf), string(key)}); value.Empty() {
			delete(v, at)
		} else {
			v[at] = value
		}
	}
	return true
}
