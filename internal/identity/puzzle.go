package identity

import (
	"encoding/binary"
	"math"
	"math/bits"

	"golang.org/x/crypto/argon2"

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

// Free reports whether p is no puzzle at all.
func (p Puzzle) Free() bool { return p.MemoryKiB == 0 }

// Tries returns how many keys a mint is expected to try.
func (p Puzzle) Tries() float64 { return math.Exp2(float64(p.Difficulty)) }

// Try returns the ID that key would have, and whether it is valid.
func (p Puzzle) Try(key Key) (ID, bool) {
	if p.Free() {
		return ID{key, keyspace.Point(binary.BigEndian.Uint64(key[:]))}, true
	}
	out := argon2.IDKey(key[:], p.Salt[:], 1, p.MemoryKiB, 1, 16)
	position, work := binary.BigEndian.Uint64(out), binary.BigEndian.Uint64(out[8:])
	return ID{key, keyspace.Point(position)}, bits.LeadingZeros64(work) >= int(p.Difficulty)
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
