package lanternway

import (
	"errors"
	"fmt"
	"sync"

	"github.com/lanternway/lanternway/internal/files"
)

// Block leaves an owner's records out of all that n returns from now on, across restarts too. It returns once that is
// on disk. No peer is told, and n still holds the owner's records for the rest of the network.
func (n *Node) Block(owner PeerKey) error {
	if owner == n.key {
		return invalid(errors.New("that is this node's own key"))
	}
	return n.setBlocked(owner, true)
}

// Unblock undoes [Node.Block]. It does nothing if the owner is not blocked.
func (n *Node) Unblock(owner PeerKey) error { return n.setBlocked(owner, false) }

// Blocked returns the owners that are blocked, in order of key.
func (n *Node) Blocked() []PeerKey { return n.blocked.All() }

func (n *Node) setBlocked(owner PeerKey, blocked bool) error {
	if n.closed.Load() {
		return ErrClosed
	}
	switch err := n.blocked.Set(owner, blocked); {
	case errors.Is(err, files.ErrTooManyBlocked):
		return invalid(err)
	case err != nil:
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	n.reblocked.ring()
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
