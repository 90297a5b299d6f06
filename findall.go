package lanternway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/keyspace"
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

// A lookup that the node is too busy for is tried again after each busyGap, for at most busyWait.
const busyGap, busyWait = 250 * time.Millisecond, 30 * time.Second

// FindAll looks up any number of keys, and yields each outcome as it settles. It goes as fast as the node's upload cap
// and the caller's loop allow, and waits where [Node.Find] would fail with [ErrBusy]. The keys are taken in an order of
// its own, in which their lookups share datagrams, and other callers' lookups go ahead of them.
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
		// The room for outcomes bounds how far the lookups run ahead of a slow caller.
		room := min(len(list), maxListLookups)
		outcomes, places, left := make(chan Lookup, room), make(chan struct{}, room), make(chan struct{})
		defer close(left)
		go func() {
			for _, i := range n.byPosition(list) {
				select {
				case places <- struct{}{}:
					n.findInTurn(ctx, i, list[i], q, outcomes)
				case <-left:
					return
				}
			}
		}()
		for range list {
			l := <-outcomes
			<-places
			if l.Err == nil && !n.revise(&l.Answer) {
				// It has waited too long for the caller. The new one must not wait behind the others again.
				again := make(chan Lookup, 1)
				n.findInTurn(ctx, l.Index, list[l.Index], q, again)
				l = <-again
			}
			if e, ok := errors.AsType[*UnsettledError](l.Err); ok {
				shown := Answer{Records: e.Unconfirmed}
				n.revise(&shown)
				e.Unconfirmed = shown.Records
			}
			if !yield(l) {
				return
			}
		}
	}
}

// findInTurn returns once the lookup has begun. That gives up its turn as it ends, so a caller who is slow to take
// the outcome holds up no other list.
func (n *Node) findInTurn(ctx context.Context, index int, c Content, q Query, outcomes chan<- Lookup) {
	if q.Cursor != "" || q.Early != nil {
		err := invalid(errors.New("a list of lookups takes no cursor, and has no early records"))
		outcomes <- Lookup{Index: index, Err: err}
		return
	}
	if !n.listTurns.take(ctx) {
		outcomes <- Lookup{Index: index, Err: n.ended(ctx)}
		return
	}
	go func() {
		began := time.Now()
		answer, err := n.findPatiently(driver.InBulk(ctx), c, q)
		took := time.Since(began)
		n.listTurns.giveBack(took)
		outcomes <- Lookup{Index: index, Answer: answer, Err: err, Took: took}
	}()
}

// byPosition returns the indexes of list in the order of its keys' points. Keys that are looked up at the same time
// then have the same holders, and their questions share datagrams.
func (n *Node) byPosition(list []Content) []int {
	order, points := make([]int, len(list)), make([]keyspace.Point, len(list))
	net := n.network.file().ID()
	for i, c := range list {
		order[i] = i
		if len(c.Keys) > 0 {
			key, _ := c.Keys[0].providers() // A bad key fails in its turn.
			points[i] = key.Point(net, 0)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(points[a], points[b]) })
	return order
}

func (n *Node) findPatiently(ctx context.Context, c Content, q Query) (Answer, error) {
	for began := time.Now(); ; {
		answer, err := n.FindContent(ctx, c, q)
		switch {
		case !errors.Is(err, ErrBusy):
			return answer, err
		case time.Since(began) > busyWait:
			return answer, unsettled(fmt.Errorf("%w: %w", ErrTimedOut, err), lookup.Overloaded)
		case !pause(ctx, busyGap):
			return answer, n.ended(ctx)
		}
	}
}

// pause waits for d, and reports whether ctx has lasted so long.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
