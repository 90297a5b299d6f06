package store

// The first release refuses to start on an entry that it cannot parse, and passes over shelves that it does not know. So that
// a folder can go back to it, the log has every entry in the form that it knows, and whatever has been added since on other shelves.

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/storage"
)

const (
	// laterPeers has the entries of disk.Peers, but for the one that the first release knows.
	laterPeers, firstPeersKey = 254, "table"
	// An annex has the bytes that go before and after the value of the next entry in its frame. It has no key.
	// An earlier release may move it when it compacts the log, so it names that entry by a checksum.
	//
	//	value: checksum of the entry's key and value (4), how many go before (1), bytes
	annex, annexHead = 255, 5
	// firstMarkSize is a sequence number's.
	firstMarkSize = 8
)

// appendEntry appends e as a frame has it.
func appendEntry(b []byte, e dht.Entry) []byte {
	shelf, from, to := uint8(e.Shelf), 0, len(e.Value)
	switch {
	case e.Shelf == disk.Peers && e.Key != firstPeersKey:
		shelf = laterPeers
	case e.Shelf == disk.Held:
		from = storage.HeadSize(e.Value)
	case e.Shelf == disk.Marks:
		to = min(to, firstMarkSize)
	}
	value := e.Value[from:to]
	if value != e.Value {
		head := append(binary.BigEndian.AppendUint32(nil, checksum([]byte(e.Key), []byte(value))), byte(from))
		b = appendWrite(b, annex, "", string(head)+e.Value[:from]+e.Value[to:])
	}
	return appendWrite(b, shelf, e.Key, value)
}

func appendWrite(b []byte, shelf uint8, key, value string) []byte {
	b = append(binary.BigEndian.AppendUint16(append(b, shelf), uint16(len(key))), key...)
	return append(binary.BigEndian.AppendUint16(append(b, byte(len(value)>>16)), uint16(len(value))), value...)
}

// rejoin returns a function that takes the writes of a frame, and gives visit those that appendEntry was given.
func rejoin(visit func(write)) func(write) {
	var last []byte
	return func(w write) {
		extra := last
		if last = nil; w.shelf == annex {
			last = w.value
			return
		}
		if w.shelf == laterPeers {
			w.shelf = uint8(disk.Peers)
		}
		if len(extra) > annexHead && binary.BigEndian.Uint32(extra) == checksum(w.key, w.value) {
			cut := min(annexHead+int(extra[annexHead-1]), len(extra))
			w.value = slices.Concat(extra[annexHead:cut], w.value, extra[cut:])
		}
		visit(w)
	}
}

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

// inFirstForm reports whether the first release could read the log. Builds between it and this one wrote their entries whole,
// and always some among the peers.
func inFirstForm(log *io.SectionReader) bool {
	h, err := headOf(log)
	readable := err == nil
	var frame []byte
	for h.end = headSize; readable; h.end += int64(len(frame)) {
		if frame, _ = h.next(log, frame); frame == nil {
			break
		}
		parse(frame[frameHead:], func(w write) {
			readable = readable && (w.shelf != uint8(disk.Peers) || string(w.key) == firstPeersKey)
		})
	}
	return readable
}
