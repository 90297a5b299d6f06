package record

import "slices"

// MaxValue is the most bytes that a pointer's value may have.
const MaxValue = 768

// Pieces cuts a pointer's value up, to stand in the user's claim in place of addresses. Each piece begins with its
// number. No multiaddr begins with so low a byte, so none is taken for an address or a template.
func Pieces(value string) (pieces [][]byte) {
	for part := range slices.Chunk([]byte(value), maxAddress-1) {
		pieces = append(pieces, append([]byte{byte(len(pieces))}, part...))
	}
	if len(pieces) == 0 {
		return [][]byte{{0}} // A claim without addresses would stand for the owner's.
	}
	return pieces
}

// ValueIn is the inverse of Pieces.
func ValueIn(pieces [][]byte) string {
	var value []byte
	for _, piece := range pieces {
		value = append(value, piece[1:]...)
	}
	return string(value)
}

// Value returns the value of a pointer, or the IPNS record under a name. Any other record has none.
func (r Record) Value() string {
	switch r.Key().Kind {
	case Pointer:
		return r.valueBy(User)
	case Name:
		return r.valueBy(Router)
	}
	return ""
}

func (r Record) valueBy(writer Writer) string {
	for _, c := range r.Claims() {
		if c.Writer == writer {
			return ValueIn(c.Addresses)
		}
	}
	return ""
}
