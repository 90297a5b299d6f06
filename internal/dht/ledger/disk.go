package ledger

import (
	"slices"
	"strings"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
)

// A row on disk is the byte format, a byte of flags, the rest of its version's signature if it has one, the length of
// its Shape as a varint, its Shape and its Own. Earlier releases wrote JSON.
const format = 4

// Encode returns r as it is kept on disk.
// attacked says that the key was under attack at its last publish. The row's keeper notes that.
func (r *Row) Encode(attacked bool) string {
	const usual = 256
	key := record.ProvidersOf(r.Label) // Only the version needs one, and this takes no room.
	if !r.Version.IsZero() {
		key = r.Version.Key()
	}
	stored := *r
	stored.Words = slices.Clone(r.Words)
	stored.endLife()
	packed, signed := stored.Pack(key, Packed{make([]byte, usual), make([]byte, usual/4)}), !r.Version.IsZero()
	out := stream{data: append(make([]byte, 0, usual), format)}
	out.flags(&attacked, &signed)
	if signed {
		signature := r.Version.Signature()
		out.raw(signature[checkSize:])
	}
	size := len(packed.Shape)
	number(&out, &size)
	out.raw(packed.Shape)
	out.raw(packed.Own)
	return string(out.data)
}

// Decode is the inverse of Encode. It also takes the rows of earlier releases.
func Decode(stored string) (r Row, attacked bool, err error) {
	r, attacked, _, err = DecodeUnder(record.Key{}, stored)
	return r, attacked, err
}

// DecodeUnder is Decode for the row under key. If the stored bytes have that row packed, it returns those too.
func DecodeUnder(key record.Key, stored string) (r Row, attacked bool, packed Packed, err error) {
	rest, ok := strings.CutPrefix(stored, string(rune(format)))
	if !ok {
		r, attacked, err = decodeJSON(stored)
		return r, attacked, Packed{}, err
	}
	in, signed, size := stream{data: []byte(rest), reading: true}, false, 0
	var signature identity.Signature
	in.flags(&attacked, &signed)
	if signed {
		in.raw(signature[checkSize:])
	}
	number(&in, &size)
	if size <= 0 || size > len(in.data) {
		return r, false, Packed{}, errMalformed
	}
	var packedKey record.Key
	packed = Packed{in.data[:size], in.data[size:]}
	_, err = packed.unpack(&r, &packedKey, signature)
	changed := r.endLife()
	if changed || packedKey != key {
		packed = Packed{}
	}
	return r, attacked, packed, err
}

// endLife clears what holds only for one life of the owner, and reports whether there was any.
func (r *Row) endLife() (changed bool) {
	for i := range r.Words {
		w := &r.Words[i]
		changed = changed || w.insists > 0 || w.undated
		w.insists, w.undated = 0, false
	}
	return changed
}

// Inherit returns what another identity can take over of r: the user's offer, and the user's withdrawal, which the
// first identity may have yet to send if it comes back. An offer for once keeps its end.
func (r *Row) Inherit() Row {
	heir := Row{Label: r.Label}
	if w := r.Word(record.Everyone); w.Edit > 0 {
		heir.Words = append(heir.Words, w)
	}
	if w := r.Word(record.User); len(w.Offers) > 0 && r.isSurelyUsers() {
		heir.Words = append(heir.Words, w)
	}
	heir.Owed = len(heir.Words) > 0
	return heir
}
