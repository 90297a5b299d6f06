// Package identity says who a peer is: an Ed25519 key, a position that cost
// work to mint, and the cryptography that proves both.
package identity

import (
	"encoding/binary"
	"encoding/hex"
	"errors"

	"github.com/lanternway/lanternway/internal/keyspace"
)

// A Key is a peer key: an Ed25519 public key.
type Key [32]byte

// A Secret is the Ed25519 seed behind a Key.
type Secret [32]byte

// A Signature is an Ed25519 signature.
type Signature [64]byte

// An ID is a peer's key and the position that it claims. The claim is worth
// nothing until Puzzle.Check has passed it.
type ID struct {
	Key      Key
	Position keyspace.Point
}

// Overhead is how much longer a box is than the message sealed in it.
const Overhead = 16

// A Keyring does all the cryptography of one peer. It is an interface so that
// a simulation of two million peers can afford a stand-in.
type Keyring interface {
	// Sign signs message as this peer.
	Sign(message []byte) Signature
	// Verify reports whether signer signed message.
	Verify(signer Key, message []byte, signature Signature) bool
	// Seal appends to dst a box that only to can open, and only together with
	// header. No header may be used twice.
	Seal(dst, message, header []byte, to Key) ([]byte, error)
	// Open appends to dst the message that from sealed. It opens a box once.
	Open(dst, box, header []byte, from Key) ([]byte, error)
}

// The ways in which a box can fail to be sealed or opened.
var (
	ErrBadKey   = errors.New("unusable peer key")
	ErrForged   = errors.New("failed authentication")
	ErrReplayed = errors.New("replayed")
)

// ParseKey reads a key in the form that String gives.
func ParseKey(s string) (Key, error) {
	b, err := hex.DecodeString(s)
	if err != nil || len(b) != len(Key{}) {
		return Key{}, errors.New("a peer key is 64 hex digits")
	}
	return Key(b), nil
}

// Prefix returns the first 64 bits of k, which tell peers apart wherever a collision does no harm.
func (k Key) Prefix() uint64 { return binary.BigEndian.Uint64(k[:]) }

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) (err error) {
	*k, err = ParseKey(string(text))
	return err
}
