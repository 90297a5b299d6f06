// Package ipnstest makes IPNS records for tests.
package ipnstest

import (
	"encoding/binary"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
)

// Sign returns a record of the name whose secret is given. It has only the signed fields.
func Sign(secret identity.Secret, value string, sequence uint64, expires time.Time) string {
	data := appendBytes([]byte("\xa5\x63TTL\x00\x65Value"), value)
	data = binary.BigEndian.AppendUint64(append(data, "\x68Sequence\x1b"...), sequence)
	data = appendBytes(append(data, "\x68Validity"...), expires.UTC().Format(time.RFC3339Nano))
	data = append(data, "\x6cValidityType\x00"...)

	signature := identity.NewKeyring(secret).Sign(append([]byte("ipns-signature:"), data...))
	envelope := append([]byte("\x42\x40"), signature[:]...)
	return string(append(binary.AppendUvarint(append(envelope, 0x4a), uint64(len(data))), data...))
}

func appendBytes(b []byte, text string) []byte {
	return append(binary.BigEndian.AppendUint16(append(b, 0x59), uint16(len(text))), text...)
}
