package lanternway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/record"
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

func (n *Node) isBlocked(r Record) bool { return n.blocked.Has(r.Owner) }

// findUnblocked is find without the owners who are blocked. Their places go to those on later pages, or a few
// blocked owners could fill the only page that most callers read.
func (n *Node) findUnblocked(ctx context.Context, key record.Key, q Query) (Answer, error) {
	if early := q.Early; early != nil {
		q.Early = func(r Record) {
			if !n.isBlocked(r) {
				early(r)
			}
		}
	}
	deadline := time.Now().Add(dht.LookupTime)
	a, err := n.find(ctx, key, q)
	if err != nil || !slices.ContainsFunc(a.Records, n.isBlocked) {
		return a, err
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err = n.refill(ctx, key, q, &a)
	if err := n.revise(&a); err != nil {
		return a, err
	}
	switch {
	case len(a.Records) > 0 || q.Cursor != "":
		return a, nil
	case err != nil:
		return a, err
	}
	return a, ErrNotFound
}

// refill takes the blocked owners out of a, and reads on until it is full, there are no more, or a page fails. Records
// that have ended in the meantime take no place. If all have, they stay, so that the caller's revise fails.
func (n *Node) refill(ctx context.Context, key record.Key, q Query, a *Answer) error {
	limit := cmp.Or(q.Limit, DefaultLimit)
	for {
		a.Records = slices.DeleteFunc(a.Records, n.isBlocked)
		revised := *a
		if n.revise(&revised) == nil {
			*a = revised
		}
		if a.Next == "" || len(revised.Records) >= limit {
			return nil
		}
		q.Cursor, q.Limit = a.Next, limit-len(revised.Records)
		page, err := n.find(ctx, key, q)
		a.addEffort(page)
		if err != nil {
			return err
		}
		a.Records, a.Next = append(a.Records, page.Records...), page.Next
	}
}
