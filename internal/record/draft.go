package record

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
)

// A Draft is a record before it is signed.
type Draft struct {
	Key   Key
	Owner identity.Key
	// Seq orders an owner's versions. See SeqOf.
	Seq uint64
	// Issued is the time of signing. Zero stands for the time of the edit.
	Issued  time.Time
	Expires time.Time
	// Keep is when this version and all before it have expired. Until then
	// holders keep it, live or not, to contradict anyone who serves an older one.
	Keep time.Time
	// Withdrawn marks a version that only says the earlier ones are over.
	Withdrawn bool
	// Claims are in order of writer, and IPs are what is filled into their addresses.
	Claims []Claim
	IPs    IPs
	// Addresses are for a Draft without Claims, which is the user's offer of these until Expires, or its withdrawal.
	Addresses [][]byte
}

// fixedSize is all of a record but its claims, at the most.
const fixedSize = ipsAt + 4 + portSize + 16 + portSize + signatureSize

// Check reports whether d's claims fit in a record, wherever its owner is and whoever else has had a say.
func (d Draft) Check() error {
	const endedSize = 1 + timeSize
	return d.checkWithSpare((Writers - len(d.claims())) * endedSize)
}

// checkWithSpare reports whether d's claims fit in a record and leave so many bytes free.
func (d Draft) checkWithSpare(spare int) error {
	claims, expanded := d.claims(), 0
	size := fixedSize + spare
	for _, c := range claims {
		for _, a := range c.Addresses {
			if len(a) == 0 || len(a) > maxAddress {
				return fmt.Errorf("%w: an address must have between 1 and %d bytes", ErrMalformed, maxAddress)
			}
			expanded += len(a)
		}
		if len(c.Addresses) > math.MaxUint8 {
			return ErrTooLarge
		}
		size += len(appendClaim(make([]byte, 0, MaxSize), c))
	}
	if size > MaxSize || expanded > maxExpanded {
		return ErrTooLarge
	}
	return nil
}

// Sign turns d into a record of the given network. keys must be d.Owner's.
func (d Draft) Sign(net network.ID, keys identity.Keyring) (Record, error) {
	if err := d.checkWithSpare(0); err != nil {
		return Record{}, err
	}
	b := d.appendBody(make([]byte, 0, MaxSize))
	signature := keys.Sign(signable("record", net, string(b)))
	return Parse(string(append(b, signature[:]...)))
}

// WithSignature turns d into a record with a signature that was made before.
func (d Draft) WithSignature(signature identity.Signature) (Record, error) {
	return Parse(string(append(d.appendBody(make([]byte, 0, MaxSize)), signature[:]...)))
}

// Draft returns what r was made of, unless r is plain.
func (r Record) Draft() Draft {
	return Draft{
		Key: r.Key(), Owner: r.Owner(), Seq: r.Seq(), Issued: r.Issued(), Expires: r.Expires(), Keep: r.Keep(),
		Withdrawn: r.Withdrawn(), Claims: r.Claims(), IPs: r.IPs(),
	}
}

// Signature returns r's.
func (r Record) Signature() (signature identity.Signature) {
	copy(signature[:], r.signed[len(r.body()):])
	return signature
}

// SignedAgain returns r with the signature that its owner's keys make. That is the same each time.
func (r Record) SignedAgain(net network.ID, keys identity.Keyring) Record {
	signature := keys.Sign(signable("record", net, r.body()))
	return Record{r.body() + string(signature[:])}
}

// appendBody appends all of d's record but the signature to an empty b.
func (d Draft) appendBody(b []byte) []byte {
	b = append(d.Key.Append(b), d.Owner[:]...)
	for _, n := range []uint64{EditOf(d.Seq), Millis(d.Expires), Millis(d.Keep)} {
		b = appendNumber(b, n, timeSize)
	}
	b = appendNumber(append(b, hasClaims), d.Seq&maxRenewal, issuedAt-renewalAt)
	b = appendNumber(b, Millis(cmp.Or(d.Issued, TimeOf(d.Seq))), timeSize)
	if d.Withdrawn {
		b[flagsAt] |= isWithdrawn
	}
	claims := d.claims()
	for v, a := range d.IPs.usedBy(claims) {
		if a.IsValid() {
			b[flagsAt] |= ipFlags[v]
			b = binary.BigEndian.AppendUint16(append(b, a.Addr().AsSlice()...), a.Port())
		}
	}
	for _, c := range claims {
		b = appendClaim(b, c)
	}
	return b
}

func (d Draft) claims() []Claim {
	switch {
	case len(d.Claims) > 0:
		return d.Claims
	case d.Withdrawn:
		return []Claim{{Writer: Everyone, Edit: EditOf(d.Seq)}}
	}
	until := time.UnixMilli(max(d.Expires.UnixMilli(), 1))
	return []Claim{{Writer: User, Edit: EditOf(d.Seq), Until: until, Addresses: d.Addresses}}
}
