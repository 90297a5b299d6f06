package wire

import "encoding/binary"

// A Mismatch tells an asker that its request was for another network or protocol version. Peers that
// differ so much share no cryptography, so it shows only that someone has seen the request.
//
// Its bytes, and the first 14 of a request, must stay the same in every version.
type Mismatch struct {
	// ID is that of the request.
	ID uint64
	// Version is the one that the peer speaks. If it is the asker's too, the network is what differs.
	Version uint8
}

// AppendMismatch appends to dst the answer to a datagram of another network or version, or reports that it deserves
// none. Only a request does, so two peers cannot keep each other talking, and the answer is less than a third as long.
// It repeats the asker's network, so that ours is not given away.
func AppendMismatch(dst, datagram []byte) ([]byte, bool) {
	if len(datagram) < 3*replyHeader || datagram[DirectionAt] != isRequest {
		return dst, false
	}
	dst = append(append(dst, Version, isMismatch), datagram[networkAt:saltAt]...)
	return binary.BigEndian.AppendUint64(dst, 0), true
}

// ParseMismatch reads what a peer of any version wrote with AppendMismatch.
func ParseMismatch(datagram []byte) (Mismatch, bool) {
	if len(datagram) < replyHeader || datagram[DirectionAt] != isMismatch {
		return Mismatch{}, false
	}
	return Mismatch{binary.BigEndian.Uint64(datagram[idAt:]), datagram[0]}, true
}
