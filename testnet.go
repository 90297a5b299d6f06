package lanternway

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// A Testnet is a whole private network inside this process, on loopback.
type Testnet struct {
	// Network names the first node as its bootstrap peer, so more nodes can join.
	Network *Network
	Nodes   []*Node

	dir string
}

// StartTestnet starts a network of at least 8 nodes, in a temporary folder, and
// returns once they are ready to save records.
func StartTestnet(ctx context.Context, nodes int) (_ *Testnet, err error) {
	if nodes < record.Quorum {
		return nil, invalid(fmt.Errorf("it takes %d nodes to save a record", record.Quorum))
	}
	t := &Testnet{Network: NewDevnet()}
	if t.dir, err = os.MkdirTemp("", "lanternway"); err != nil {
		return nil, err
	}
	defer closeOnError(&err, t.Close)

	for i := range nodes {
		n, err := Start(ctx, Config{Dir: filepath.Join(t.dir, strconv.Itoa(i)), Network: t.Network, Listen: "127.0.0.1:0"})
		if err != nil {
			return nil, err
		}
		if t.Nodes = append(t.Nodes, n); i == 0 {
			t.Network.Bootstrap = []Contact{n.Contact()}
		}
	}
	for _, n := range t.Nodes {
		for !ready(n.Status(), nodes) {
			select {
			case <-ctx.Done():
				return nil, fmt.Errorf("waiting for the nodes to find each other: %w", ctx.Err())
			case <-time.After(10 * time.Millisecond):
			}
		}
	}
	return t, nil
}

// ready reports whether a node knows its neighbours and can be found itself.
func ready(s Status, nodes int) bool {
	return s.Role == Serving && s.Contacts >= min(nodes-1, keyspace.K) && s.Published > 0 && s.Unsaved == 0
}

// Close closes the nodes and removes their data.
func (t *Testnet) Close() (err error) {
	for _, n := range t.Nodes {
		err = errors.Join(err, n.Close())
	}
	return errors.Join(err, os.RemoveAll(t.dir))
}
