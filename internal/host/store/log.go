package store

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternway/lanternway/internal/dht"
)

// The log is a head, then one frame for each Write, then the reserve. Numbers
// are big-endian, and checksums are CRC-32C.
//
//	head:  magic, seed (4 bytes), end (8), checksum of those (4); alone in its block
//	frame: checksum of the rest, from the seed (4), length (4), entries
//	entry: shelf (1), length (2), key, length (3), value
//
// A later format must keep the head as it is but for the digit in the magic, so that it is not taken for damage.
const (
	family    = "lanternway store "
	magic     = family + "2\n"
	headSize  = 4096
	frameHead = 8
	entryHead = 1 + 2 + 3
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

var errFormat = errors.New("its store has a later format")

// A damage is what is wrong with a log that could be read.
type damage string

func (d damage) Error() string { return string(d) }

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

func headOf(log *io.SectionReader) (head, error) {
	block := make([]byte, min(headSize, log.Size()))
	if _, err := log.ReadAt(block, 0); err != nil && len(block) > 0 {
		return head{}, err
	}
	return parseHead(block)
}

func parseHead(log []byte) (h head, err error) {
	if len(log) < headSize || string(log[:len(family)]) != family {
		return h, damage("it does not start as a store does")
	}
	fields, checked := log[len(magic):], len(h.bytes())-4
	h = head{binary.BigEndian.Uint32(fields), int64(binary.BigEndian.Uint64(fields[4:]))}
	switch {
	case binary.BigEndian.Uint32(log[checked:]) != crc32.Checksum(log[:checked], castagnoli):
		return h, damage("its head is damaged")
	case string(log[:len(magic)]) != magic && string(log[:len(magic1)]) != magic1:
		return h, errFormat
	}
	return h, nil
}

// entriesSize returns what entries take in a frame.
func entriesSize(entries ...dht.Entry) (size int) {
	for _, e := range entries {
		size += entryHead + len(e.Key) + len(e.Value)
	}
	return size
}

func (h head) frame(entries []dht.Entry) []byte {
	size := entriesSize(entries...)
	b, part := make([]byte, frameHead, frameHead+size+(size/compactFrame+1)*partEndSize), frameHead
	for i, e := range entries {
		b = append(binary.BigEndian.AppendUint16(append(b, uint8(e.Shelf)), uint16(len(e.Key))), e.Key...)
		b = append(binary.BigEndian.AppendUint16(append(b, byte(len(e.Value)>>16)), uint16(len(e.Value))), e.Value...)
		if size > sector && (len(b)-part >= compactFrame || i == len(entries)-1) {
			b = h.endPart(b, part)
			part = len(b)
		}
	}
	return h.finishFrame(b)
}

// finishFrame fills in the start of a frame.
func (h head) finishFrame(b []byte) []byte {
	binary.BigEndian.PutUint32(b[4:], uint32(len(b)-frameHead))
	binary.BigEndian.PutUint32(b, crc32.Update(h.seed, castagnoli, b[4:]))
	return b
}

// next reads the frame at h.end into buf, and returns nil unless it is whole.
func (h head) next(log *io.SectionReader, buf []byte) ([]byte, error) {
	left := log.Size() - h.end - frameHead
	if left < 0 {
		return nil, nil
	}
	buf = slices.Grow(buf[:0], frameHead)[:frameHead]
	if _, err := log.ReadAt(buf, h.end); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(buf[4:]))
	if size > left {
		return nil, nil
	}
	buf = slices.Grow(buf, int(size))[:frameHead+size]
	if _, err := log.ReadAt(buf, h.end); err != nil || binary.BigEndian.Uint32(buf) != crc32.Update(h.seed, castagnoli, buf[4:]) {
		return nil, err
	}
	return buf, nil
}

// A write is an entry as a frame has it. Its bytes are only lent.
type write struct {
	shelf      uint8
	key, value cryptobyte.String
}

// scan calls visit with each write in log, numbered from 1.
func scan(log *io.SectionReader, visit func(n uint32, w write)) (h head, err error) {
	if h, err = headOf(log); err != nil {
		return h, err
	}
	durable := h.end
	h, err = scanFrom(log, head{h.seed, headSize}, visit)
	if err == nil && h.end < durable {
		err = damage(fmt.Sprintf("it is damaged or cut short at byte %d of %d", h.end, durable))
	}
	return h, err
}

// scanFrom is scan for the frames from h.end on, as far as they are whole.
func scanFrom(log *io.SectionReader, h head, visit func(n uint32, w write)) (_ head, err error) {
	var frame []byte
	var n uint32
	numbered := func(w write) {
		n++
		visit(n, w)
	}
	for {
		frame, err = h.next(log, frame)
		if frame == nil || !parse(frame[frameHead:], rejoin(numbered)) {
			return h, err
		}
		h.end += int64(len(frame))
	}
}

// parse visits the writes in a frame's body, and reports whether it is well formed.
func parse(body cryptobyte.String, visit func(write)) bool {
	for w := (write{}); !body.Empty(); visit(w) {
		if !body.ReadUint8(&w.shelf) || !body.ReadUint16LengthPrefixed(&w.key) || !body.ReadUint24LengthPrefixed(&w.value) {
			return false
		}
	}
	return true
}
