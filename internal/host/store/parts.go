package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/lanternway/lanternway/internal/dht/disk"
)

// A Write is one frame, so that it is all or none. One bad sector must not cost a salvage all of a large frame. So that
// is in parts, each followed by its own checksum. This has the form of an entry that deletes a key which nobody writes,
// so only a salvage needs to know of it.
//
//	key: partKey, length of the part (4 bytes), checksum of the part, from the seed (4)

const (
	partKey = "part "
	// partEndSize is the size of such an entry.
	partEndSize = entryHead + len(partKey) + 8
)

// partStart is how it begins.
var partStart = append([]byte{byte(disk.Peers), 0, byte(len(partKey) + 8)}, partKey...)

// endPart adds to a frame the checksum of its bytes from an offset on.
func (h head) endPart(frame []byte, from int) []byte {
	part := frame[from:]
	frame = binary.BigEndian.AppendUint32(append(frame, partStart...), uint32(len(part)))
	return append(binary.BigEndian.AppendUint32(frame, crc32.Update(h.seed, castagnoli, part)), 0, 0, 0)
}

// partBefore returns the part with which before ends, if rest begins with its checksum.
func (h head) partBefore(before, rest []byte) ([]byte, bool) {
	fields, found := bytes.CutPrefix(rest, partStart)
	if !found || len(rest) < partEndSize || int64(binary.BigEndian.Uint32(fields)) > int64(len(before)) {
		return nil, false
	}
	part := before[len(before)-int(binary.BigEndian.Uint32(fields)):]
	return part, binary.BigEndian.Uint32(fields[4:]) == crc32.Update(h.seed, castagnoli, part)
}
