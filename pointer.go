package lanternway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/record"
)

// The most bytes that a pointer's label and its value may have. A record fits in one datagram.
const (
	MaxLabel = 255
	MaxValue = record.MaxValue
)

// A Pointer is a short text that a node publishes under its own key and a label, such as the hash of a community's
// latest release list. Its record is like any other: signed, saved with receipts, renewed, and never rolled back.
type Pointer struct {
	// Label is one line of text. No peer is told it, so a reader has to know it, though anyone can test a guess.
	Label string
	// Value is any UTF-8 text. The peers that hold it can read it.
	Value string
	// Lifetime and Once are as in an [Offer].
	Lifetime time.Duration
	Once     bool
}

// SetPointer publishes p, in place of the value that its label had. It ends as [Node.Provide] does.
func (n *Node) SetPointer(ctx context.Context, p Pointer) (Saved, error) {
	switch {
	case len(p.Value) > MaxValue:
		return Saved{}, invalid(fmt.Errorf("a pointer's value may have %d bytes, and this one has %d; "+
			"put it in a file, and point to the file's hash", MaxValue, len(p.Value)))
	case !utf8.ValidString(p.Value):
		return Saved{}, invalid(errors.New("a pointer's value must be UTF-8 text"))
	}
	in := dht.Intent{Addresses: record.Pieces(p.Value), Lifetime: n.lifetime(p.Lifetime), Renew: !p.Once}
	return n.point(ctx, p.Label, in)
}

// WithdrawPointer ends this node's pointer with the given label.
func (n *Node) WithdrawPointer(ctx context.Context, label string) (Saved, error) {
	return n.point(ctx, label, dht.Intent{Withdraw: true})
}

// FindPointer is like [Node.Find] for the one record that has the Value of an owner's pointer.
func (n *Node) FindPointer(ctx context.Context, owner PeerKey, label string, q Query) (Answer, error) {
	label, err := parseLabel(label)
	if err != nil {
		return Answer{}, err
	}
	return n.find(ctx, q, record.PointerOf(owner, label))
}

// IsPointer reports whether r is a version of its owner's pointer with the given label.
func (r Record) IsPointer(label string) bool {
	signed, err := record.Parse(string(r.Signed))
	return err == nil && signed.Key() == record.PointerOf(signed.Owner(), norm.NFC.String(label))
}

// An OwnPointer is a pointer that a node has set. Its other fields are as in a [Publication].
type OwnPointer struct {
	Pointer
	Record Record
	Saved  bool
	Err    error
}

// Pointers returns those that n publishes, in order of label.
func (n *Node) Pointers() (pointers []OwnPointer) {
	now := n.Now()
	var owned []dht.Owned
	n.driver.Inspect(func(p *dht.Peer, _ time.Time) { owned = p.Pointers() })
	for _, o := range owned {
		if !o.Stands(now) {
			continue
		}
		o = o.At(now)
		p := OwnPointer{Saved: o.Saved, Err: o.Err}
		p.Pointer = Pointer{string(o.Label), record.ValueIn(o.Addresses), o.Lifetime, !o.Renew}
		if !o.Record.IsZero() {
			p.Record = recordFrom(o.Record)
		}
		pointers = append(pointers, p)
	}
	slices.SortFunc(pointers, func(a, b OwnPointer) int { return cmp.Compare(a.Label, b.Label) })
	return pointers
}

func (n *Node) point(ctx context.Context, label string, in dht.Intent) (Saved, error) {
	label, err := parseLabel(label)
	if err != nil {
		return Saved{}, err
	}
	in.Key, in.Label = record.PointerOf(n.key, label), []byte(label)
	return n.say(ctx, in)
}

// CheckLabel says why a text cannot be a pointer's label, if it cannot.
func CheckLabel(label string) error {
	_, err := parseLabel(label)
	return err
}

// parseLabel returns a label in its normal form, since keyboards differ in how they write an accent.
func parseLabel(label string) (string, error) {
	label = norm.NFC.String(label)
	switch {
	case label == "" || len(label) > MaxLabel:
		return "", invalid(fmt.Errorf("a pointer's label must have between 1 and %d bytes", MaxLabel))
	case !utf8.ValidString(label) || strings.ContainsFunc(label, unicode.IsControl):
		return "", invalid(errors.New("a pointer's label must be one line of UTF-8 text"))
	case strings.TrimSpace(label) != label:
		return "", invalid(errors.New("a pointer's label cannot begin or end with a space"))
	case slices.ContainsFunc(strings.Split(label, "/"), isNoName):
		return "", invalid(errors.New(`no part of a pointer's label, between slashes, may be empty, "." or ".."`))
	}
	return label, nil
}

// isNoName reports whether programs would tidy part out of a URL's path.
func isNoName(part string) bool { return part == "" || part == "." || part == ".." }
