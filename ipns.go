package lanternway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns"
	"github.com/lanternway/lanternway/internal/record"
)

// laterPagesTime is for how long FindIPNS reads on, if a name's records do not fit on one page.
const laterPagesTime = time.Second

// ErrSuperseded means that the node has seen an IPNS record of the same name with a higher sequence number.
var ErrSuperseded = errors.New("the name has a newer record")

// FindIPNS returns the newest IPNS record of the name that is made of the given Ed25519 key. The record is signed by
// that key and has not expired. Its sequence number is no lower than any that n has seen, across restarts too.
func (n *Node) FindIPNS(ctx context.Context, name [32]byte) ([]byte, error) {
	// Any member may repeat an old version. The node to which the name was given came before them all, and is therefore
	// on the first page, unless the name has moved to another node since.
	answer, err := n.find(ctx, record.NameOf(name), Query{})
	if err != nil {
		return nil, err
	}
	if answer.Next != "" {
		ctx, cancel := context.WithTimeout(ctx, laterPagesTime)
		defer cancel()
		rest, _ := n.find(ctx, record.NameOf(name), Query{Cursor: answer.Next, Limit: MaxLimit})
		answer.Records = append(answer.Records, rest.Records...)
	}

	var newest ipns.Record
	var encoded []byte
	read := map[string]bool{}
	for _, r := range answer.Records {
		if read[r.Value] {
			continue
		}
		read[r.Value] = true
		if version, err := n.readIPNS(name, r.Value); err == nil && version.Compare(newest) > 0 {
			newest, encoded = version, []byte(r.Value)
		}
	}
	if encoded == nil {
		return nil, ErrNotFound
	}
	switch err := n.markIPNS(name, newest); {
	case errors.Is(err, ErrSuperseded):
		return nil, fmt.Errorf("%w: %w", ErrNotFound, err)
	case err != nil:
		return nil, err
	}
	return encoded, nil
}

// AcceptIPNS checks an IPNS record that has come by another way than [Node.FindIPNS], which from then on returns none
// with a lower sequence number. It fails with [ErrInvalid] or [ErrSuperseded]. It does not publish the record.
func (n *Node) AcceptIPNS(name [32]byte, encoded []byte) error {
	version, err := n.readIPNS(name, string(encoded))
	if err != nil {
		return invalid(err)
	}
	return n.markIPNS(name, version)
}

func (n *Node) readIPNS(name identity.Key, encoded string) (ipns.Record, error) {
	version, err := ipns.Read(name, encoded, identity.Verify)
	if err == nil && !n.Now().Before(version.Expires) {
		err = fmt.Errorf("the IPNS record expired at %s", version.Expires.UTC().Format(time.RFC3339))
	}
	return version, err
}

func (n *Node) markIPNS(name identity.Key, version ipns.Record) error {
	if n.closed.Load() {
		return ErrClosed
	}
	switch highest, err := n.sequences.Raise(name.String(), version.Sequence, n.Now()); {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrDisk, err)
	case highest > version.Sequence:
		return fmt.Errorf("%w: its sequence number has reached %d, and this one's is %d",
			ErrSuperseded, highest, version.Sequence)
	}
	return nil
}
