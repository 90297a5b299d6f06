// Package ipns reads IPNS records whose names are Ed25519 keys, as https://specs.ipfs.tech/ipns/ipns-record/ defines
// them. Holders and readers must agree on what is valid, so both use this package.
package ipns

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
)

// MaxSize is the longest record that the specification allows.
const MaxSize = 10 << 10

// The ways in which a record can be bad.
var (
	ErrMalformed = errors.New("malformed IPNS record")
	ErrForged    = errors.New("the IPNS record is not signed by its name's key")
)

// A Record is a version of what a name stands for.
type Record struct {
	// Value is a path, such as /ipfs/CID.
	Value    string
	Sequence uint64
	Expires  time.Time
	// TTL is for how long a reader may cache it.
	TTL time.Duration

	signature, data string
}

// A Verifier is [identity.Verify], or a Keyring's.
type Verifier func(identity.Key, []byte, identity.Signature) bool

// Read returns the record in encoded, if name has signed it. It may have expired.
func Read(name identity.Key, encoded string, verify Verifier) (Record, error) {
	outer, ok := readEnvelope(encoded)
	r := Record{signature: outer[signatureField].text, data: outer[dataField].text}
	if !ok || len(encoded) > MaxSize || len(r.signature) != len(identity.Signature{}) {
		return Record{}, ErrMalformed
	}
	if !verify(name, []byte("ipns-signature:"+r.data), identity.Signature([]byte(r.signature))) {
		return Record{}, ErrForged
	}
	signed, ok := readData(r.data)
	if !ok || signed[validityTypeField].number != 0 || !outer.agreesWith(signed, name) {
		return Record{}, ErrMalformed
	}
	expires, err := time.Parse(time.RFC3339Nano, signed[validityField].text)
	if err != nil {
		return Record{}, ErrMalformed
	}
	r.Value, r.Sequence, r.Expires = signed[valueField].text, signed[sequenceField].number, expires
	r.TTL = time.Duration(signed[ttlField].number)
	return r, nil
}

// Reread is Read for a record whose signature is known to be good. It returns the zero Record if there is none.
func Reread(name identity.Key, encoded string) Record {
	r, _ := Read(name, encoded, func(identity.Key, []byte, identity.Signature) bool { return true })
	return r
}

// ed25519Key is the start of a libp2p public key of that kind.
const ed25519Key = "\x08\x01\x12\x20"

// agreesWith reports whether the unsigned fields of an envelope say what the signed ones do. Clients refuse a record in
// which they do not, so a stranger could otherwise spoil a copy of the newest version, and have that chosen.
func (outer fields) agreesWith(signed fields, name identity.Key) bool {
	if key := outer[keyField].text; key != "" && key != ed25519Key+string(name[:]) {
		return false
	}
	if outer[valueField].text == "" && outer[oldSignatureField].text == "" {
		return true
	}
	for _, number := range signedFields {
		if outer[number] != signed[number] {
			return false
		}
	}
	return true
}

// Compare orders two versions of one name as IPNS does. The greater is the newer.
func (r Record) Compare(other Record) int {
	return cmp.Or(cmp.Compare(r.Sequence, other.Sequence), r.Expires.Compare(other.Expires))
}

// Compact encodes r with only what is signed. The rest is copies for old clients.
func (r Record) Compact() string {
	return string(appendText(appendText(nil, signatureField, r.signature), dataField, r.data))
}

// Canonical encodes a record that Read has accepted as the usual programs do. Validators differ over unsigned fields
// that are empty, missing, repeated or unknown, and anyone can change those. So it has the copies for old clients
// whole or not at all, and nothing else. A record that such a program has written stays as it is.
func Canonical(encoded string) string {
	outer, _ := readEnvelope(encoded)
	forOldClients := outer[oldSignatureField].text != ""
	var b []byte
	for number := byte(valueField); number <= dataField; number++ {
		switch f := outer[number]; {
		case number < keyField && !forOldClients, number == keyField && f.text == "":
		case isNumeric(int(number)):
			b = binary.AppendUvarint(append(b, number<<3|wireNumber), f.number)
		default:
			b = appendText(b, number, f.text)
		}
	}
	return string(b)
}

func appendText(b []byte, number byte, text string) []byte {
	b = append(b, number<<3|wireText)
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}
