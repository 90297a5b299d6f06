package record

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
)

// A Kind says what the records under a key are about.
type Kind uint8

const (
	// Provider records say who has some content. A key has any number of owners.
	Provider Kind = 1
	// Address records say where a peer is. Only that peer may own one.
	Address Kind = 2
	// Pointer records have a value that a peer has set under a label. Only that peer may own one.
	Pointer Kind = 3
	// Name records have an IPNS record as their value. Any peer that has been given a valid one may own one.
	Name Kind = 4
)

// A Key is what records are published and looked up under.
type Key struct {
	Kind Kind
	Hash [32]byte
}

// KeySize is the length of a Key in bytes.
const KeySize = 33

// ProvidersOf returns the key for the providers of the content with the given
// multihash.
func ProvidersOf(multihash []byte) Key { return Key{Provider, sha256.Sum256(multihash)} }

// AddressOf returns the key for a peer's address record.
func AddressOf(peer identity.Key) Key { return Key{Address, peer} }

// PointerOf returns the key for a peer's pointer. It begins with half of the peer's key, so a holder knows
// whose it is without being told the label.
func PointerOf(owner identity.Key, label string) Key {
	sum := sha256.Sum256([]byte(label))
	return Key{Pointer, [32]byte(append(owner[:ownerHalf], sum[:ownerHalf]...))}
}

const ownerHalf = len(identity.Key{}) / 2

// Admits reports whether owner may have a record under k.
func (k Key) Admits(owner identity.Key) bool {
	switch k.Kind {
	case Address:
		return k.Hash == owner
	case Pointer:
		return [ownerHalf]byte(k.Hash[:]) == [ownerHalf]byte(owner[:])
	}
	return k.Kind == Provider || k.Kind == Name
}

// HasOneOwner reports whether k admits no more than that.
func (k Key) HasOneOwner() bool { return k.Kind == Address || k.Kind == Pointer }

// KeyFrom is the inverse of Key.Append.
func KeyFrom(b [KeySize]byte) Key { return Key{Kind(b[0]), [32]byte(b[1:])} }

// Append appends the KeySize bytes of k to b.
func (k Key) Append(b []byte) []byte { return append(append(b, byte(k.Kind)), k.Hash[:]...) }

// A Home is one of the places where a key's records can live. Nearly every key
// uses only home 0.
type Home uint16

// MaxHome is the last: levels of 4, 16, 64 and 256 salted homes follow home 0.
const MaxHome Home = 4 + 16 + 64 + 256

// Point returns where one of k's homes lies. It is a hash, so that nobody can
// choose keys that all land on one peer without paying for the search.
func (k Key) Point(net network.ID, home Home) keyspace.Point {
	b := k.Append(append(make([]byte, 0, len(net)+KeySize+2), net[:]...))
	sum := sha256.Sum256(binary.BigEndian.AppendUint16(b, uint16(home)))
	return keyspace.Point(binary.BigEndian.Uint64(sum[:]))
}

func (k Key) String() string { return hex.EncodeToString(k.Append(nil)) }
