package paging

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/record"
)

// A position is what a caller's cursor says. With one key it is written as that key's cursor. With several it has each
// one's, and then the providers that were seen, with dots between them.
type position struct {
	cursors []cursor
	// seen has the providers that the caller has had, and that some cursor has yet to meet.
	seen []provider
}

// A provider is an owner and the hash of the addresses that it names.
type provider struct {
	owner     record.Tag
	addresses uint32
}

const (
	// finished stands for the cursor of a key that has no more pages. No real cursor has this character.
	finished = "~"
	// seenMark begins the providers. Earlier releases wrote hashes there that cannot be told apart by rank.
	seenMark     = "~"
	providerSize = tagSize + 4
	// maxSeen is how many providers a position remembers, so that it fits in a URL.
	maxSeen = 340
)

var errBadCursor = errors.New("the cursor is not one that a lookup of this content returned")

// CursorAt returns the Request.Cursor for where a page of one key begins.
func CursorAt(from query.Cursor) string {
	if from.After == 0 {
		return ""
	}
	return (&cursor{from: from}).String()
}

func providerOf(r record.Record, now time.Time) provider {
	var b []byte
	for _, address := range r.AddressesLeft(r.IPs(), now) {
		b = append(append(b, byte(len(address))), address...)
	}
	sum := sha256.Sum256(b)
	return provider{tagOf(r), binary.BigEndian.Uint32(sum[:])}
}

func parsePosition(s string, keys int) (p position, err error) {
	p.cursors = make([]cursor, keys)
	if s == "" || keys == 1 {
		p.cursors[0], err = parseCursor(s)
		return p, err
	}
	parts := strings.Split(s, ".")
	text, hasOwners := strings.CutPrefix(parts[len(parts)-1], seenMark)
	seen, err := base64.RawURLEncoding.DecodeString(text)
	if !hasOwners {
		seen = nil
	}
	fits := len(seen)%providerSize == 0 && len(seen) <= maxSeen*providerSize
	if err != nil || len(parts) != keys+1 || !fits {
		return p, errBadCursor
	}
	for b := range slices.Chunk(seen, providerSize) {
		p.seen = append(p.seen, provider{record.Tag(binary.BigEndian.Uint64(b)), binary.BigEndian.Uint32(b[tagSize:])})
	}
	for i, part := range parts[:keys] {
		if part == finished {
			p.cursors[i] = cursor{from: query.Cursor{After: math.MaxUint64}, done: true}
			continue
		}
		p.cursors[i], err = parseCursor(part)
		if err != nil {
			return p, err
		}
	}
	return p, nil
}

func (p *position) String() string {
	switch {
	case p.done():
		return ""
	case len(p.cursors) == 1:
		return p.cursors[0].String()
	}
	var parts []string
	for _, c := range p.cursors {
		if c.done {
			parts = append(parts, finished)
		} else {
			parts = append(parts, c.String())
		}
	}
	var seen []byte
	for _, each := range p.seen {
		seen = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(seen, uint64(each.owner)), each.addresses)
	}
	return strings.Join(parts, ".") + "." + seenMark + base64.RawURLEncoding.EncodeToString(seen)
}

func (p *position) done() bool {
	return !slices.ContainsFunc(p.cursors, func(c cursor) bool { return !c.done })
}

// shareSalt gives the cursors that have not begun the salt of one that has, or else the given one.
func (p *position) shareSalt(salt uint32) {
	for _, c := range p.cursors {
		if c.from.After != 0 && !c.done {
			salt = c.from.Salt
		}
	}
	for i := range p.cursors {
		if from := &p.cursors[i].from; from.After == 0 {
			from.Salt = salt
		}
	}
}

// mayMeet reports whether some cursor has yet to come to a provider's owner.
func (p *position) mayMeet(who provider) bool {
	return slices.ContainsFunc(p.cursors, func(c cursor) bool {
		return rankOf(c.from, who.owner) > c.from.After && !slices.Contains(c.skip, who.owner)
	})
}

// remember sets p.seen, from an earlier position's and the records that have been returned since.
func (p *position) remember(earlier []provider, returned []record.Record, now time.Time) {
	p.seen = slices.Clone(earlier)
	for _, r := range returned {
		p.seen = append(p.seen, providerOf(r, now))
	}
	p.seen = slices.DeleteFunc(p.seen, func(who provider) bool { return !p.mayMeet(who) })
	p.seen = p.seen[:min(len(p.seen), maxSeen)]
}
