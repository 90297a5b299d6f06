package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
)

// sector is the least that a disk loses at a time, as the system shows it.
const sector = 4096

func readDamaged(system System, path string) ([]byte, error) {
	file, err := system.Open(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	all, err := wholeOf(file)
	if err != nil {
		return nil, err
	}
	return readAround(all, all.Size())
}

// readAround returns a file with zeros for the sectors that cannot be read. If none can, it is the disk that is away.
func readAround(file io.ReaderAt, size int64) (log []byte, failure error) {
	log, some := make([]byte, size), false
	for at := int64(0); at < size; at += sector {
		if _, err := file.ReadAt(log[at:min(at+sector, size)], at); err != nil {
			failure = err
		} else {
			some = true
		}
	}
	if some {
		return log, nil
	}
	return nil, failure
}

// salvage calls keep with each entry that the whole frames and parts of a damaged log leave standing. Where a lost one
// had replaced or deleted an entry, the earlier one comes back, as it would from a backup. It writes over log.
func salvage(log []byte, keep func(dht.Entry)) error {
	if len(log) < headSize {
		return nil
	}
	h, err := parseHead(log)
	if err != nil {
		h.seed = findSeed(log[headSize:])
	}
	// What lies beyond the head's end may be left of a write that was cut short, and older than the frames before it.
	durable := h.end
	if err != nil {
		durable = 0
	}
	whole, taken := log[:headSize], headSize
	for at := headSize; at < len(log); {
		rest := log[at:]
		if frame, ok := frameAt(rest); ok && binary.BigEndian.Uint32(frame) == crc32.Update(h.seed, castagnoli, frame[4:]) {
			whole, at = append(whole, frame...), at+len(frame)
			taken = at
		} else if part, ok := h.partBefore(log[taken:at], rest); ok && int64(at) < durable {
			whole, at = append(whole, h.finishFrame(append(make([]byte, frameHead), part...))...), at+partEndSize
			taken = at
		} else {
			at++
		}
	}
	h.end = int64(len(whole))
	copy(whole, h.bytes())
	_, err = replay(io.NewSectionReader(bytes.NewReader(whole), 0, h.end), func(e dht.Entry) {
		if !isSeal(e.Shelf, e.Key) && e != disk.Founding(true) {
			keep(e)
		}
	})
	return err
}

// frameAt returns the start of b, if that has the form of a frame.
func frameAt(b []byte) ([]byte, bool) {
	if len(b) < frameHead {
		return nil, false
	}
	end := frameHead + int64(binary.BigEndian.Uint32(b[4:]))
	if end > int64(len(b)) || !parse(b[frameHead:end], func(write) {}) {
		return nil, false
	}
	return b[:end], true
}

// findSeed returns the first seed that two frames in a row agree on, or failing that the first frame's.
func findSeed(frames []byte) (seed uint32) {
	found := false
	for rest := frames; len(rest) > 0; rest = rest[1:] {
		frame, ok := frameAt(rest)
		if !ok || len(frame) == frameHead {
			continue // Zeros have the form of empty frames.
		}
		if next, ok := frameAt(rest[len(frame):]); ok && seedOf(next) == seedOf(frame) {
			return seedOf(frame)
		}
		if !found {
			seed, found = seedOf(frame), true
		}
	}
	return seed
}

// seedOf runs a frame's checksum backwards. The head is rewritten at every commit, so it is the likeliest block to be lost.
func seedOf(frame []byte) uint32 {
	state := ^binary.BigEndian.Uint32(frame)
	for i := len(frame) - 1; i >= 4; i-- {
		for range 8 {
			if state>>31 == 1 {
				state = (state^crc32.Castagnoli)<<1 | 1
			} else {
				state <<= 1
			}
		}
		state ^= uint32(frame[i])
	}
	return ^state
}
