package follow

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strings"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/fetch"
	"github.com/lanternway/lanternway/internal/keylist"
)

// A list has at most MaxOwners, in at most MaxBytes. A node follows at most MaxLists.
const MaxOwners, MaxBytes, MaxLists = 10_000, 1 << 20, 8

// inlineMark begins a pointer's value that is itself a list. One key alone would look like the hash of a file.
const inlineMark = "blocked:"

// Inline returns a pointer's value that lists some owners, if they fit in one.
func Inline(owners []lanternway.PeerKey) (value string, fits bool) {
	value = inlineMark
	for _, owner := range owners {
		value += " " + owner.String()
		if len(value) > lanternway.MaxValue {
			return "", false
		}
	}
	return value, true
}

// File returns the text of a file that lists some owners.
func File(owners []lanternway.PeerKey) (text []byte) {
	for _, owner := range owners {
		text = fmt.Appendln(text, owner)
	}
	return text
}

// sumIn returns the hash that a pointer's value has, unless that is itself a list.
func sumIn(value string) (fetch.Sum, bool) {
	if len(strings.Fields(value)) != 1 {
		return fetch.Sum{}, false
	}
	key, _ := lanternway.ParseKey(value) // The zero key has no SHA-256.
	return key.SHA256()
}

func readInline(value string) ([]lanternway.PeerKey, error) {
	keys, isMarked := strings.CutPrefix(strings.TrimSpace(value), inlineMark)
	if !isMarked { // A script that has failed leaves an empty value, which must not lift all blocks.
		return nil, fmt.Errorf("%w: its pointer has neither the hash of a file nor %q and peer keys", errBadList, inlineMark)
	}
	return read(strings.NewReader(strings.Join(strings.Fields(keys), "\n")))
}

// errBadList marks a fault that another try would not mend.
var errBadList = errors.New("the list is not valid")

// read returns a list's owners in order of key. One bad line spoils it, since passing over that could unblock someone.
func read(list io.Reader) (owners []lanternway.PeerKey, err error) {
	likeCatalog, lastName := true, ""
	for e := range keylist.Read(list, func(string) bool { return false }) {
		if errors.Is(e.Err, keylist.ErrComment) {
			continue
		}
		var owner lanternway.PeerKey
		isKey := e.Err == nil && len(e.Keys) > 0
		if isKey {
			owner, isKey = e.Keys[0].SHA256() // A peer key is written as such a hash is.
		}
		if !isKey {
			return nil, fmt.Errorf("%w: line %d has no peer key", errBadList, e.Line)
		}
		owners = append(owners, owner)
		likeCatalog, lastName = likeCatalog && e.Name > lastName, e.Name
	}
	// Keys with remarks in alphabetical order look the same, but half of all hashes can be nobody's key.
	if likeCatalog && slices.ContainsFunc(owners, isOffCurve) {
		return nil, fmt.Errorf("%w: it has the hashes and names of files, as a catalogue does", errBadList)
	}
	slices.SortFunc(owners, func(a, b lanternway.PeerKey) int { return bytes.Compare(a[:], b[:]) })
	owners = slices.Compact(owners)
	if len(owners) > MaxOwners {
		return nil, fmt.Errorf("%w: it has %d owners, and may have %d", errBadList, len(owners), MaxOwners)
	}
	return owners, nil
}

// isOffCurve reports whether some bytes are no Ed25519 key. They give y, and x² = (y²-1)/(dy²+1) must have a root.
func isOffCurve(key lanternway.PeerKey) bool {
	key[31] &= 0x7f // That bit is the sign of x.
	slices.Reverse(key[:])
	one, y := big.NewInt(1), new(big.Int).SetBytes(key[:])
	p := new(big.Int).Sub(new(big.Int).Lsh(one, 255), big.NewInt(19))
	// With d = -121665/121666, this product is a square just if that quotient is.
	yy := y.Mul(y, y)
	product := new(big.Int).Mul(yy, big.NewInt(-121665))
	product.Add(product, big.NewInt(121666)).Mul(product, big.NewInt(121666)).Mul(product, yy.Sub(yy, one))
	return big.Jacobi(product.Mod(product, p), p) < 0
}
