package lanternway

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lanternway/lanternway/internal/files"
)

// Block leaves the owners' records out of all that n returns from now on, across restarts too. It returns once that is
// on disk, which takes one write for any number of them. If it fails, none is blocked.
// No peer is told, and n still holds their records for the rest of the network.
func (n *Node) Block(owners ...PeerKey) error {
	if slices.Contains(owners, n.key) {
		return invalid(fmt.Errorf("that is this node's own key: %.8v", n.key))
	}
	return n.setBlocked(owners, true)
}

// Unblock undoes [Node.Block]. It passes over owners that are not blocked.
func (n *Node) Unblock(owners ...PeerKey) error { return n.setBlocked(owners, false) }

// Blocked returns the owners that are blocked, in order of key.
func (n *Node) Blocked() []PeerKey { return n.blocked.All() }

// BlockListed replaces the owners that n leaves out because other people's lists name them. They are apart from n's
// own blocks, and last until it stops. The lanternway command keeps them in step with the lists that it follows.
func (n *Node) BlockListed(owners []PeerKey) {
	listed := make(map[PeerKey]bool, len(owners))
	for _, owner := range owners {
		listed[owner] = true
	}
	delete(listed, n.key)
	n.listed.Store(&listed)
	n.reblock()
}

// IsListed reports whether an owner is among those of [Node.BlockListed].
func (n *Node) IsListed(owner PeerKey) bool { return n.listedOwners()[owner] }

// DespiteLists returns q for a lookup that leaves out only the owners of [Node.Block]. It is for reading the lists.
func (q Query) DespiteLists() Query {
	q.despiteLists = true
	return q
}

func (n *Node) listedOwners() map[PeerKey]bool {
	if listed := n.listed.Load(); listed != nil {
		return *listed
	}
	return nil
}

// leavesOut reports whether an owner is blocked in either way.
func (n *Node) leavesOut(owner PeerKey) bool { return n.blocked.Has(owner) || n.IsListed(owner) }

// reblock outdates the answers that are being kept or watched.
func (n *Node) reblock() {
	n.generations.ofAll.Add(1)
	n.reblocked.ring()
}

func (n *Node) setBlocked(owners []PeerKey, blocked bool) error {
	if n.closed.Load() {
		return ErrClosed
	}
	switch err := n.blocked.Set(owners, blocked); {
	case errors.Is(err, files.ErrTooManyBlocked):
		return invalid(err)
	case err != nil:
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	n.reblock()
	return nil
}

// A bell wakes all who wait for its next ring. The zero value is ready for use.
type bell struct {
	mu   sync.Mutex
	rung chan struct{}
}

// next returns a channel that the next ring closes.
func (b *bell) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung == nil {
		b.rung = make(chan struct{})
	}
	return b.rung
}

func (b *bell) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung != nil {
		close(b.rung)
		b.rung = nil
	}
}
