package ipns

import (
	"encoding/binary"
	"math"
)

// A record is a protobuf message, the envelope. These are the numbers of its fields.
const (
	valueField = 1 + iota
	oldSignatureField
	validityTypeField
	validityField
	sequenceField
	ttlField
	keyField
	signatureField
	dataField
)

// signedFields are the keys of the CBOR map in dataField, with the numbers of their copies in the envelope.
var signedFields = map[string]int{
	"Value": valueField, "ValidityType": validityTypeField, "Validity": validityField,
	"Sequence": sequenceField, "TTL": ttlField,
}

// fields go by number. One that is missing is zero.
type fields [dataField + 1]field

type field struct {
	number uint64
	text   string
}

func isNumeric(number int) bool {
	return number == validityTypeField || number == sequenceField || number == ttlField
}

// Protobuf's wire types, and its highest field number.
const wireNumber, wireText, maxField = 0, 2, 1<<29 - 1

func readEnvelope(encoded string) (all fields, ok bool) {
	in := reader{rest: encoded}
	for in.rest != "" {
		tag := in.varint()
		var f field
		switch tag & 7 {
		case wireNumber:
			f.number = in.varint()
		case wireText:
			f.text = in.take(in.varint())
		default:
			return all, false
		}
		switch number := tag >> 3; {
		case number == 0 || number > maxField:
			return all, false
		case number > dataField: // A later version may add some.
		case isNumeric(int(number)) != (tag&7 == wireNumber):
			return all, false
		default:
			all[number] = f
		}
	}
	return all, !in.bad
}

// CBOR's major types.
const cborNumber, cborBytes, cborText, cborList, cborMap, cborTag = 0, 2, 3, 4, 5, 6

func readData(data string) (all fields, ok bool) {
	in, found := reader{rest: data}, map[int]bool{}
	kind, entries := in.head()
	if kind != cborMap {
		return all, false
	}
	for ; entries > 0 && !in.bad; entries-- {
		kind, length := in.head()
		if kind != cborText {
			return all, false
		}
		number, known := signedFields[in.take(length)]
		if !known {
			in.skipItem()
			continue
		}
		switch kind, n := in.head(); {
		case found[number]:
			return all, false
		case kind == cborNumber && isNumeric(number) && n <= math.MaxInt64:
			all[number].number = n
		case kind == cborBytes && !isNumeric(number):
			all[number].text = in.take(n)
		default:
			return all, false
		}
		found[number] = true
	}
	return all, !in.bad && in.rest == "" && len(found) == len(signedFields)
}

// A reader goes on harmlessly after an error, and remembers.
type reader struct {
	rest string
	bad  bool
}

func (in *reader) fail() { in.rest, in.bad = "", true }

func (in *reader) take(n uint64) (taken string) {
	if n > uint64(len(in.rest)) {
		in.fail()
		return ""
	}
	taken, in.rest = in.rest[:n], in.rest[n:]
	return taken
}

func (in *reader) varint() uint64 {
	n, size := binary.Uvarint([]byte(in.rest[:min(len(in.rest), binary.MaxVarintLen64)]))
	if size <= 0 {
		in.fail()
		return 0
	}
	in.rest = in.rest[size:]
	return n
}

// head reads the start of a CBOR item: its major type, and its value or length.
func (in *reader) head() (kind byte, n uint64) {
	const oneByte, eightBytes = 24, 27
	first := in.take(1)
	if first == "" || first[0]&31 > eightBytes {
		in.fail()
		return 0, 0
	}
	kind, short := first[0]>>5, first[0]&31
	if short < oneByte {
		return kind, uint64(short)
	}
	for _, b := range []byte(in.take(1 << (short - oneByte))) {
		n = n<<8 | uint64(b)
	}
	return kind, n
}

// skipItem passes over a CBOR item and all that is in it.
func (in *reader) skipItem() {
	for left := uint64(1); left > 0 && !in.bad; left-- {
		switch kind, n := in.head(); kind {
		case cborBytes, cborText:
			in.take(n)
		case cborList:
			left += min(n, MaxSize)
		case cborMap:
			left += 2 * min(n, MaxSize)
		case cborTag:
			left++
		}
	}
}
