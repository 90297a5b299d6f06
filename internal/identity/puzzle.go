package identity

import (
	"encoding/binary"
	"math/bits"

	"github.com/lanternway/lanternway/internal/keyspace"
)

// A Puzzle prices identities. One Argon2id hash of a key decides both whether
// the key is valid and where it stands, so minting means trying keys until one
// is valid, and every try at a chosen position costs a whole mint.
//
// The zero Puzzle is no puzzle: every peer stands where it says. That is for
// laboratories, whose attackers are granted their positions for free.
type Puzzle struct {
	// MemoryKiB is the memory that one try fills.
	MemoryKiB uint32
	// Difficulty is how many zero bits make a key valid. Each doubles the work.
	Difficulty uint8
	// Salt ties the work to one network.
	Salt [32]byte
}

// A Stamp is further work for a key that exists already: a number that is hashed together with it.
// It lets a peer meet a raised difficulty and keep its key and position. Stamp 0 stands for the key alone.
type Stamp uint64

// StampSize is how many bytes a Stamp has. The highest difficulty uses one 256th of those numbers.
const StampSize = 6

const hashSize = 16

// Free reports whether p is no puzzle at all.
func (p Puzzle) Free() bool { return p.MemoryKiB == 0 }

// Try returns the ID that key would have, and whether it is valid.
func (p Puzzle) Try(key Key) (ID, bool) {
	if p.Free() {
		return ID{key, keyspace.Point(binary.BigEndian.Uint64(key[:]))}, true
	}
	out := p.hash(key[:])
	return ID{key, keyspace.Point(binary.BigEndian.Uint64(out[:]))}, workIn(out) >= p.Difficulty
}

// Check reports whether id has done its work and stands where it claims to.
// It costs as much as one try.
func (p Puzzle) Check(id ID) bool {
	if p.Free() {
		return true
	}
	minted, ok := p.Try(id.Key)
	return ok && minted == id
}

// Work returns the highest difficulty that key meets with stamp. It costs as much as one try.
func (p Puzzle) Work(key Key, stamp Stamp) uint8 {
	if p.Free() {
		return 0
	}
	return workIn(p.hash(stamp.password(key)))
}

func workIn(hash [hashSize]byte) uint8 {
	return uint8(bits.LeadingZeros64(binary.BigEndian.Uint64(hash[8:])))
}

func (s Stamp) password(key Key) []byte {
	if s == 0 {
		return key[:]
	}
	return binary.BigEndian.AppendUint64(key[:], uint64(s))
}
