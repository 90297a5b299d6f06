// Package record defines what the network stores, the signed record, and the
// receipt that a holder gives for one.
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

// MaxSize leaves room in a datagram for a record and a few contacts.
const MaxSize = 768

// Where the fields of a record start. The addresses, each after a byte that
// gives its length, run up to the signature.
const (
	ownerAt     = KeySize
	seqAt       = ownerAt + len(identity.Key{})
	expiresAt   = seqAt + 6
	keepAt      = expiresAt + 6
	withdrawnAt = keepAt + 6
	addressesAt = withdrawnAt + 1
	minSize     = addressesAt + len(identity.Signature{})
)

// A Record is one version of what an owner says about a key. It is nothing but
// the bytes that the owner signed, so it is immutable and comparable, and
// cannot drift from its signature. The zero Record is no record.
type Record struct{ signed string }

// A Draft is a record before it is signed.
type Draft struct {
	Key   Key
	Owner identity.Key
	// Seq orders an owner's versions. It is the time of signing in Unix
	// milliseconds, or just above the previous version if that is greater, so
	// an owner who has lost its disk still counts upwards.
	Seq     uint64
	Expires time.Time
	// Keep is when this version and all before it have expired. Until then
	// holders keep it, live or not, to contradict anyone who serves an older one.
	Keep time.Time
	// Withdrawn marks a version that only says the earlier ones are over.
	Withdrawn bool
	// Addresses are multiaddrs in binary form.
	Addresses [][]byte
}

// The ways in which a record can be bad.
var (
	ErrMalformed = errors.New("malformed record")
	ErrTooLarge  = fmt.Errorf("record is over %d bytes", MaxSize)
	ErrForged    = errors.New("record is not signed by its owner")
	ErrFuture    = errors.New("record is dated in the future")
	ErrLifetime  = errors.New("record lives longer than the network allows")
)

// Check reports whether d's addresses fit in a record.
func (d Draft) Check() error {
	size := minSize
	for _, a := range d.Addresses {
		if len(a) == 0 || len(a) > 255 {
			return ErrMalformed
		}
		size += 1 + len(a)
	}
	if size > MaxSize {
		return ErrTooLarge
	}
	return nil
}

// Sign turns d into a record of the given network. keys must be d.Owner's.
func (d Draft) Sign(net network.ID, keys identity.Keyring) (Record, error) {
	if err := d.Check(); err != nil {
		return Record{}, err
	}
	b := append(d.Key.Append(make([]byte, 0, MaxSize)), d.Owner[:]...)
	for _, n := range []uint64{d.Seq, SeqAt(d.Expires), SeqAt(d.Keep)} {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, uint16(n>>32)), uint32(n))
	}
	b = append(b, 0)
	if d.Withdrawn {
		b[withdrawnAt] = 1
	}
	for _, a := range d.Addresses {
		b = append(append(b, byte(len(a))), a...)
	}
	signature := keys.Sign(signable("record", net, string(b)))
	return Parse(string(append(b, signature[:]...)))
}

// SeqAt returns the lowest sequence number for a record signed at t.
func SeqAt(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }

// Parse checks the form of a signed record. Believing it takes Verify.
func Parse(signed string) (Record, error) {
	if len(signed) > MaxSize {
		return Record{}, ErrTooLarge
	}
	if len(signed) < minSize || signed[withdrawnAt] > 1 {
		return Record{}, ErrMalformed
	}
	r := Record{signed}
	key := r.Key()
	if key.Kind != Provider && key != AddressOf(r.Owner()) || r.number(keepAt) < r.number(expiresAt) {
		return Record{}, ErrMalformed
	}
	for rest := r.body()[addressesAt:]; rest != ""; rest = rest[1+int(rest[0]):] {
		if rest[0] == 0 || int(rest[0]) >= len(rest) {
			return Record{}, ErrMalformed
		}
	}
	return r, nil
}

// Verify checks r's dates and signature. An expired record passes, since it
// still proves that older versions are over.
func (r Record) Verify(now time.Time, net network.ID, maxLifetime time.Duration, keys identity.Keyring) error {
	switch body := r.body(); {
	case r.Keep().After(r.Issued().Add(maxLifetime)):
		return ErrLifetime
	case !keys.Verify(r.Owner(), signable("record", net, body), identity.Signature([]byte(r.signed[len(body):]))):
		return ErrForged
	case r.Issued().After(now.Add(network.Skew)):
		return ErrFuture // This comes last, since it is taken for an honest mistake.
	}
	return nil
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

// Seq returns r's sequence number. See Draft.Seq.
func (r Record) Seq() uint64 { return r.number(seqAt) }

// Issued returns r's sequence number as the time that it stands for.
func (r Record) Issued() time.Time { return time.UnixMilli(int64(r.Seq())) }

// Expires returns the first moment at which r must not be returned.
func (r Record) Expires() time.Time { return time.UnixMilli(int64(r.number(expiresAt))) }

// Keep returns when holders may forget r. See Draft.Keep.
func (r Record) Keep() time.Time { return time.UnixMilli(int64(r.number(keepAt))) }

// Withdrawn reports whether r is a withdrawal.
func (r Record) Withdrawn() bool { return r.signed[withdrawnAt] == 1 }

// Live reports whether r is neither withdrawn nor expired.
func (r Record) Live(now time.Time) bool { return !r.Withdrawn() && SeqAt(now) < r.number(expiresAt) }

// Addresses returns r's multiaddrs in binary form. They are the owner's word
// and need not be well formed.
func (r Record) Addresses() (addresses [][]byte) {
	for rest := r.body()[addressesAt:]; rest != ""; rest = rest[1+int(rest[0]):] {
		addresses = append(addresses, []byte(rest[1:1+int(rest[0])]))
	}
	return addresses
}

// Supersedes reports whether r replaces old, a version by the same owner or
// no record. If an owner signs one number twice, every peer picks the same winner.
func (r Record) Supersedes(old Record) bool {
	return old.IsZero() || cmp.Or(cmp.Compare(r.Seq(), old.Seq()), cmp.Compare(r.signed, old.signed)) > 0
}

// Digest returns 64 bits that tell r from any other record, at no cost: a
// signature is as good as a hash.
func (r Record) Digest() uint64 {
	return binary.BigEndian.Uint64([]byte(r.signed[len(r.body()):][:8]))
}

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

func (r Record) body() string { return r.signed[:len(r.signed)-len(identity.Signature{})] }

func (r Record) number(at int) (n uint64) {
	for _, b := range []byte(r.signed[at : at+6]) {
		n = n<<8 | uint64(b)
	}
	return n
}

// signable puts the purpose and the network in front of what is signed, so
// that no signature can be made to serve another.
func signable(purpose string, net network.ID, content string) []byte {
	const prefix = "lanternway 1 "
	b := make([]byte, 0, len(prefix)+len(purpose)+len(net)+len(content))
	return append(append(append(append(b, prefix...), purpose...), net[:]...), content...)
}
