package lanternway

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"
	"time"
)

// A Lookup is the outcome of one of the lookups in a list.
type Lookup struct {
	// Index is its place in the list.
	Index int
	// Answer and Err are as from [Node.Find].
	Answer
	Err error
	// Took does not count the wait for its turn.
	Took time.Duration
}

const (
	// lookupCost is about what one lookup is charged, in bytes. A node runs as many of a list's at a time as its upload
	// cap carries in a second, within these bounds. More would only wait in line, ahead of the node's other callers.
	lookupCost                     = 12_500
	minListLookups, maxListLookups = 2, 64
	// A lookup that the node is too busy for is tried again after each busyGap, for at most busyWait.
	busyGap, busyWait = 250 * time.Millisecond, 30 * time.Second
)

// listLookups returns how many lookups a node runs at a time for all lists together.
func listLookups(uploadCap int) int {
	if uploadCap <= 0 {
		return maxListLookups
	}
	return min(max(uploadCap/lookupCost, minListLookups), maxListLookups)
}

// FindAll looks up any number of keys, and yields each outcome as it settles. It goes as fast as the node's upload cap
// and the caller's loop allow, and waits where [Node.Find] would fail with [ErrBusy].
//
// q applies to each key, and must have no Cursor and no Early. Unless the caller leaves the loop, every key has exactly
// one outcome. If ctx ends, the rest have its error.
func (n *Node) FindAll(ctx context.Context, keys []Key, q Query) iter.Seq[Lookup] {
	list := make([]Content, len(keys))
	for i := range keys {
		list[i].Keys = keys[i : i+1]
	}
	return n.FindAllContent(ctx, list, q)
}

// FindAllContent is to [Node.FindContent] as FindAll is to Find.
func (n *Node) FindAllContent(ctx context.Context, list []Content, q Query) iter.Seq[Lookup] {
	return func(yield func(Lookup) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var taken atomic.Int64
		outcomes, left := make(chan Lookup), make(chan struct{})
		defer close(left)
		for range min(len(list), cap(n.listTurns)) {
			go func() {
				for i := int(taken.Add(1)) - 1; i < len(list); i = int(taken.Add(1)) - 1 {
					l := n.findInTurn(ctx, list[i], q)
					l.Index = i
					select {
					case outcomes <- l:
					case <-left:
						return
					}
				}
			}()
		}
		for range list {
			l := <-outcomes
			if l.Err == nil {
				l.Err = n.revise(&l.Answer) // It may have waited long for the caller.
			}
			if !yield(l) {
				return
			}
		}
	}
}

// findInTurn gives up its turn before it returns, so a caller who is slow to take the outcome holds up no other list.
func (n *Node) findInTurn(ctx context.Context, c Content, q Query) Lookup {
	if q.Cursor != "" || q.Early != nil {
		return Lookup{Err: invalid(errors.New("a list of lookups takes no cursor, and has no early records"))}
	}
	select {
	case n.listTurns <- struct{}{}:
		defer func() { <-n.listTurns }()
	case <-ctx.Done():
		return Lookup{Err: n.ended(ctx)}
	}
	began := time.Now()
	answer, err := n.findPatiently(ctx, c, q)
	return Lookup{Answer: answer, Err: err, Took: time.Since(began)}
}

func (n *Node) findPatiently(ctx context.Context, c Content, q Query) (Answer, error) {
	for began := time.Now(); ; {
		answer, err := n.FindContent(ctx, c, q)
		switch {
		case !errors.Is(err, ErrBusy):
			return answer, err
		case time.Since(began) > busyWait:
			return answer, fmt.Errorf("%w: %w", ErrTimedOut, err)
		case !pause(ctx, busyGap):
			return answer, n.ended(ctx)
		}
	}
}
