// Package record defines what the network stores, the signed record, and the
// receipt that a holder gives for one. docs/protocol/records.md specifies the bytes.
package record

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
)

// MaxSize is what fits in a datagram beside a receipt, and LongSize what hardly any record exceeds.
const MaxSize, LongSize = 1024, 768

// Where the fields of a record start. The owner's IPs and then the claims run up to the signature.
const (
	ownerAt   = KeySize
	editAt    = ownerAt + len(identity.Key{})
	expiresAt = editAt + timeSize
	keepAt    = expiresAt + timeSize
	flagsAt   = keepAt + timeSize
	renewalAt = flagsAt + 1
	issuedAt  = renewalAt + 3
	ipsAt     = issuedAt + timeSize

	timeSize      = 6
	signatureSize = len(identity.Signature{})
)

// The bits at flagsAt.
const (
	isWithdrawn = 1 << iota
	// hasClaims is missing only from a plain record. See plain.go.
	hasClaims
	hasIPv4
	hasIPv6

	knownFlags = 1<<iota - 1
)

// A Record is one version of what an owner says about a key. It is nothing but
// the bytes that the owner signed, so it is immutable and comparable, and
// cannot drift from its signature. The zero Record is no record.
type Record struct{ signed string }

// The ways in which a record can be bad.
var (
	ErrMalformed = errors.New("malformed record")
	ErrTooLarge  = fmt.Errorf("record is over %d bytes", MaxSize)
	ErrForged    = errors.New("record is not signed by its owner")
	ErrFuture    = errors.New("record is dated in the future")
	ErrLifetime  = errors.New("record lives longer than the network allows")
)

// Parse checks the form of a signed record. Believing it takes Verify.
func Parse(signed string) (Record, error) {
	if len(signed) > MaxSize {
		return Record{}, ErrTooLarge
	}
	r := Record{signed}
	if len(signed) < renewalAt+signatureSize || !r.wellFormed() {
		return Record{}, ErrMalformed
	}
	return r, nil
}

func (r Record) wellFormed() bool {
	switch {
	case !r.Key().Admits(r.Owner()), r.Keep().Before(r.Expires()):
		return false
	case r.IsPlain():
		return r.Key().Kind < Pointer && r.wellFormedPlain()
	case r.signed[flagsAt]&^knownFlags != 0, len(r.body()) < r.claimsAt():
		return false
	}
	return r.Edit() <= maxEdit && r.Renewal() <= maxRenewal && wellFormedClaims(r.body()[r.claimsAt():])
}

// Verify checks r's dates and signature. An expired record passes, since it
// still proves that older versions are over.
func (r Record) Verify(now time.Time, net network.ID, maxLifetime time.Duration, keys identity.Keyring) error {
	body, latest := r.body(), now.Add(maxLifetime+network.Skew)
	switch {
	case r.Keep().After(r.Issued().Add(maxLifetime)), r.Issued().After(TimeOf(r.Seq()).Add(MaxLag)):
		return ErrLifetime
	case !keys.Verify(r.Owner(), signable("record", net, body), identity.Signature([]byte(r.signed[len(body):]))):
		return ErrForged
	}
	if err := r.verifyName(keys); err != nil {
		return err
	}
	// A version that a fast clock has dated ahead is good, unless it would be live for longer than a new one could.
	if r.Expires().After(latest) || r.Issued().After(latest) {
		return ErrFuture // This comes last, since it is taken for an honest mistake.
	}
	return nil
}

// IsSigned reports whether r's owner has signed it in a network, whatever its dates.
func (r Record) IsSigned(net network.ID, verify func(identity.Key, []byte, identity.Signature) bool) bool {
	return verify(r.Owner(), signable("record", net, r.body()), r.Signature())
}

// IsZero reports whether r is no record.
func (r Record) IsZero() bool { return r.signed == "" }

// Signed returns r as its owner signed it.
func (r Record) Signed() string { return r.signed }

// Key returns the key that r is published under.
func (r Record) Key() Key {
	var b [KeySize]byte
	copy(b[:], r.signed)
	return KeyFrom(b)
}

// Owner returns the peer that signed r.
func (r Record) Owner() (owner identity.Key) {
	copy(owner[:], r.signed[ownerAt:])
	return owner
}

// Issued returns when r was signed, by its owner's clock.
func (r Record) Issued() time.Time {
	if r.IsPlain() {
		return r.time(editAt)
	}
	return r.time(issuedAt)
}

// Expires returns the first moment at which r must not be returned.
func (r Record) Expires() time.Time { return r.time(expiresAt) }

// Keep returns when holders may forget r. See Draft.Keep.
func (r Record) Keep() time.Time { return r.time(keepAt) }

// Withdrawn reports whether r offers nothing, and only ends the versions before it.
func (r Record) Withdrawn() bool { return r.has(isWithdrawn) }

// Live reports whether r is neither withdrawn nor expired.
func (r Record) Live(now time.Time) bool {
	return !r.Withdrawn() && Millis(now) < number(r.signed[expiresAt:keepAt])
}

// Supersedes reports whether r replaces old, a version by the same owner or
// no record. If an owner signs one number twice, every peer picks the same winner.
func (r Record) Supersedes(old Record) bool {
	return old.IsZero() || cmp.Or(cmp.Compare(r.Seq(), old.Seq()), cmp.Compare(r.signed, old.signed)) > 0
}

// Digest returns 64 bits that tell r from any other record, at no cost: a
// signature is as good as a hash.
func (r Record) Digest() uint64 { return number(r.signed[len(r.body()):][:8]) }

// Check returns 16 bits that tell apart two versions which an owner has given the same number.
func (r Record) Check() uint16 { return uint16(r.Digest() >> 48) }

// Stamp returns what stands for r among its owner's versions in fingerprints. Holders can keep it without the record.
func (r Record) Stamp() uint64 { return StampOf(r.Seq(), r.Check()) }

// StampOf returns the Stamp of a version with the given number and Check.
func StampOf(seq uint64, check uint16) uint64 { return seq ^ uint64(check)<<48 }

// A Tag is the start of an owner's key: short enough to list by the dozen, and
// too long to match on purpose.
type Tag uint64

// TagOf returns owner's tag.
func TagOf(owner identity.Key) Tag { return Tag(binary.BigEndian.Uint64(owner[:])) }

// A Version names a record among those of one key.
type Version struct {
	Owner Tag
	Seq   uint64
}

// Version returns r's name among the records of its key.
func (r Record) Version() Version { return Version{TagOf(r.Owner()), r.Seq()} }

// Millis returns t as records and messages have it.
func Millis(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }

func (r Record) has(flag byte) bool { return r.signed[flagsAt]&flag != 0 }

func (r Record) body() string { return r.signed[:len(r.signed)-signatureSize] }

func (r Record) time(at int) time.Time {
	return time.UnixMilli(int64(number(r.signed[at:][:timeSize])))
}

// number reads a big-endian integer.
func number(bytes string) (n uint64) {
	for i := range len(bytes) {
		n = n<<8 | uint64(bytes[i])
	}
	return n
}

// appendNumber appends the lowest size bytes of n.
func appendNumber(b []byte, n uint64, size int) []byte {
	return binary.BigEndian.AppendUint64(b, n<<(64-8*size))[:len(b)+size]
}

// signable puts the purpose and the network in front of what is signed, so
// that no signature can be made to serve another.
func signable(purpose string, net network.ID, content string) []byte {
	const prefix = "lanternway 1 "
	b := make([]byte, 0, len(prefix)+len(purpose)+len(net)+len(content))
	return append(append(append(append(b, prefix...), purpose...), net[:]...), content...)
}
