// Package proof reads records and checks signatures, receipts and identities as docs/protocol.md describes them.
// It shares no code with the node, and uses another Ed25519 library.
package proof

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/crypto/argon2"
)

// Network has the settings that make a network what it is.
type Network struct {
	Name        string
	Salt        []byte
	MemoryKiB   uint32
	Difficulty  uint8
	MaxLifetime time.Duration
}

// Record is one version of what an owner says. Keys are in hex, and times in Unix milliseconds.
type Record struct {
	Key, Owner                  string
	Seq, Renewal, Expires, Keep int64
	Withdrawn                   bool
	Addresses                   []string
}

// ID is what signatures and points are bound to.
func (n Network) ID() []byte {
	b := binary.BigEndian.AppendUint32(slices.Concat([]byte("lanternway 1 network"), n.Salt), n.MemoryKiB)
	b = binary.BigEndian.AppendUint64(append(b, n.Difficulty), uint64(n.MaxLifetime.Milliseconds()))
	id := sha256.Sum256(append(b, n.Name...))
	return id[:]
}

// Position says where a peer stands, and whether its key has enough work.
func (n Network) Position(peer string) (uint64, bool) {
	out := argon2.IDKey(unhex(peer), n.Salt, 1, n.MemoryKiB, 1, 16)
	return binary.BigEndian.Uint64(out), bits.LeadingZeros64(binary.BigEndian.Uint64(out[8:])) >= int(n.Difficulty)
}

// Point says where a key's home 0 is.
func (n Network) Point(key string) uint64 {
	sum := sha256.Sum256(slices.Concat(n.ID(), unhex(key), []byte{0, 0}))
	return binary.BigEndian.Uint64(sum[:])
}

// ContentKey is the key for a hash as the API takes it. The documents do not say so, but 64 digits stand for a
// SHA-256 multihash, and 40 for a SHA-1.
func ContentKey(hash string) string {
	prefix := "1220"
	if len(hash) == 40 {
		prefix = "1114"
	}
	sum := sha256.Sum256(unhex(prefix + hash))
	return "01" + hex.EncodeToString(sum[:])
}

// AddressKey is the key for a peer's address record.
func AddressKey(peer string) string { return "02" + peer }

// Open checks a signed record, and returns what it says.
func (n Network) Open(signed []byte) (Record, error) {
	const head, longest = 93, 1024
	const withdrawn, hasClaims, maxLag = 1, 2, 14 * 24 * time.Hour
	if len(signed) < head+ed25519.SignatureSize || len(signed) > longest {
		return Record{}, errors.New("the record has an impossible length")
	}
	body, signature := signed[:len(signed)-ed25519.SignatureSize], signed[len(signed)-ed25519.SignatureSize:]
	if !ed25519.Verify(body[33:65], n.Message("record", body), signature) {
		return Record{}, errors.New("the owner's signature is bad")
	}
	r := Record{
		Key: hex.EncodeToString(body[:33]), Owner: hex.EncodeToString(body[33:65]),
		Seq: u48(body[65:]), Expires: u48(body[71:]), Keep: u48(body[77:]), Withdrawn: body[83]&withdrawn != 0,
		Renewal: u48(body[84:]) >> 24,
	}
	if body[83]&hasClaims == 0 {
		return Record{}, errors.New("the record has the form of protocol 2, which no node of this network has signed")
	}
	issued := u48(body[87:])
	if r.Expires > r.Keep || r.Keep > issued+n.MaxLifetime.Milliseconds() || issued > r.Seq+maxLag.Milliseconds() {
		return Record{}, errors.New("the record's times are out of order")
	}
	if body[0] == 2 && !bytes.Equal(body[1:33], body[33:65]) {
		return Record{}, errors.New("the address record is signed by another peer")
	}
	var err error
	r.Addresses, err = addressesIn(body[83], body[head:])
	return r, err
}

// Receipted reports whether signature is the peer's receipt for exactly this record.
func (n Network) Receipted(peer string, signed, signature []byte) bool {
	key := unhex(peer)
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, n.Message("receipt", signed), signature)
}

// Message is what gets signed for a "record" or a "receipt".
func (n Network) Message(kind string, body []byte) []byte {
	return slices.Concat([]byte("lanternway 1 "+kind), n.ID(), body)
}

func u48(b []byte) int64 {
	return int64(binary.BigEndian.Uint16(b))<<32 | int64(binary.BigEndian.Uint32(b[2:]))
}

// unhex lets bad hex through as other bytes, which then match nothing.
func unhex(s string) []byte {
	b, _ := hex.DecodeString(s)
	return b
}
