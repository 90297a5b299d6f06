package lanternway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns"
	"github.com/lanternway/lanternway/internal/record"
)

// ErrSuperseded means that the node has seen an IPNS record of the same name with a higher sequence number.
var ErrSuperseded = errors.New("the name has a newer record")

// FindIPNS returns the newest IPNS record of the name that is made of the given Ed25519 key. The record is signed by
// that key and has not expired. Its sequence number is no lower than any that n has seen, across restarts too.
// If it finds only lower ones, it fails with [ErrSuperseded]. That comes with [ErrTimedOut] while the newer record may
// be live, and then with [ErrNotFound].
func (n *Node) FindIPNS(ctx context.Context, name [32]byte) ([]byte, error) {
	before := n.sequences.Highest(identity.Key(name).String())
	encoded, err := n.findIPNS(ctx, name)
	if errors.Is(err, ErrSuperseded) && n.sequences.Highest(identity.Key(name).String()).Number > before.Number {
		return n.findIPNS(ctx, name) // The newer record has come during the lookup.
	}
	return encoded, err
}

func (n *Node) findIPNS(ctx context.Context, name identity.Key) ([]byte, error) {
	copies, doubt := n.copiesOf(ctx, name)
	var unconfirmed []Record
	if e, ok := errors.AsType[*UnsettledError](doubt); ok {
		unconfirmed, e.Unconfirmed = e.Unconfirmed, nil
	}
	// If the holders who answer have shown all that they have, one survivor must be enough, as for any other record.
	if doubt != nil && !errors.Is(doubt, dht.ErrUnsure) {
		return nil, doubt
	}
	var newest ipns.Record
	var encoded []byte
	for _, value := range slices.Sorted(maps.Keys(copies)) {
		if version, err := n.readIPNS(name, value); err == nil && version.Compare(newest) > 0 {
			newest, encoded = version, []byte(ipns.Canonical(value))
		}
	}
	// An unconfirmed copy is never returned, but it can show that the newest of the others is out of date.
	isNewer := func(r Record) bool {
		version, err := n.readIPNS(name, r.Value)
		return err == nil && version.Compare(newest) > 0
	}
	if encoded == nil || slices.ContainsFunc(unconfirmed, isNewer) {
		return nil, cmp.Or(doubt, ErrNotFound)
	}
	switch err := n.markIPNS(name, newest, driver.IsGuest(ctx)); {
	case errors.Is(err, ErrSuperseded):
		outcome := ErrTimedOut
		if ends := n.sequences.Highest(name.String()).Expires; !ends.IsZero() && ends.Before(n.Now()) {
			outcome = ErrNotFound
		}
		return nil, cmp.Or(doubt, fmt.Errorf("%w: %w", outcome, err))
	case err != nil:
		return nil, err
	}
	return encoded, nil
}

// copiesOf returns all the different IPNS records that owners carry under a name. Any member may repeat an old version,
// and the newest may be on the last page, so a part of them comes with an error.
func (n *Node) copiesOf(ctx context.Context, name identity.Key) (map[string]bool, error) {
	// The core ends the first page by this deadline itself, and can say why.
	later, cancel := context.WithTimeout(ctx, dht.LookupTime)
	defer cancel()
	copies, q := map[string]bool{}, Query{Limit: MaxLimit}
	for within := ctx; ; within = later {
		answer, err := n.find(within, q, record.NameOf(name))
		if within == later && errors.Is(err, context.DeadlineExceeded) {
			err = fmt.Errorf("%w: the name has more copies than could be read", ErrTimedOut)
		}
		if err != nil {
			return copies, err
		}
		for _, r := range answer.Records {
			copies[r.Value] = true
		}
		if answer.Next == "" {
			return copies, nil
		}
		q.Cursor = answer.Next
	}
}

// AcceptIPNS checks an IPNS record that has come by another way than [Node.FindIPNS], which from then on returns none
// with a lower sequence number. It fails with [ErrInvalid] or [ErrSuperseded]. It does not publish the record.
func (n *Node) AcceptIPNS(name [32]byte, encoded []byte) error {
	version, err := n.readIPNS(name, string(encoded))
	if err != nil {
		return invalid(err)
	}
	return n.markIPNS(name, version, false)
}

// CheckIPNS fails as [Node.AcceptIPNS] would, and notes nothing. It is for a record that is yet to be published.
func (n *Node) CheckIPNS(name [32]byte, encoded []byte) error {
	version, err := n.readIPNS(name, string(encoded))
	if err != nil {
		return invalid(err)
	}
	return checkSequence(version, n.sequences.Highest(identity.Key(name).String()))
}

func (n *Node) readIPNS(name identity.Key, encoded string) (ipns.Record, error) {
	version, err := ipns.Read(name, encoded, identity.Verify)
	if err == nil && !n.Now().Before(version.Expires) {
		err = fmt.Errorf("the IPNS record expired at %s", version.Expires.UTC().Format(time.RFC3339))
	}
	return version, err
}

func (n *Node) markIPNS(name identity.Key, version ipns.Record, forGuest bool) error {
	if n.closed.Load() {
		return ErrClosed
	}
	if forGuest && !n.sequences.HasRoomForGuest(name.String()) {
		return nil
	}
	seen := files.Sequence{Number: version.Sequence, Expires: version.Expires}
	highest, err := n.sequences.Raise(name.String(), seen, n.Now())
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	return checkSequence(version, highest)
}

func checkSequence(version ipns.Record, highest files.Sequence) error {
	if highest.Number > version.Sequence {
		return fmt.Errorf("%w: its sequence number has reached %d, and this one's is %d",
			ErrSuperseded, highest.Number, version.Sequence)
	}
	return nil
}
