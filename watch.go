package lanternway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/watching"
	"github.com/lanternway/lanternway/internal/record"
)

// MaxWatches is how many keys a node can watch at a time. Any further watch fails with [ErrBusy].
const MaxWatches = watching.MaxWatches

// busyRetry is the longest that a watch waits after the node has refused its lookup, or its disk has failed it.
const busyRetry = 30 * time.Second

// Watch yields the first page of key's providers, and then again whenever a record on it is added, changed or ended.
// Each page is the answer of an ordinary lookup, and has no Records if nobody provides key. A change usually shows
// within two seconds. Changes in quick succession, or while the caller is busy, show as one. That an owner goes
// online or offline is no change.
//
// An error that is [ErrTimedOut] says that lookups are failing. It is an [*UnsettledError], and comes again whenever
// its unconfirmed records change. The watch goes on, and yields the next page that it gets, changed or not.
// Any other error is the last thing that it yields. It ends without one when ctx does.
//
// q must have no Cursor, no Early, and no Limit above [DefaultLimit]. All of a node's watches together cost under
// 1 kB a second while nothing changes.
func (n *Node) Watch(ctx context.Context, key Key, q Query) iter.Seq2[Answer, error] {
	return n.WatchContent(ctx, Content{Keys: []Key{key}}, q)
}

// WatchContent is to [Node.FindContent] as Watch is to Find.
func (n *Node) WatchContent(ctx context.Context, c Content, q Query) iter.Seq2[Answer, error] {
	w := watch{Node: n, subject: fmt.Sprintf("content %q", c.Keys), query: q}
	w.find = func(ctx context.Context, q Query) (Answer, error) { return n.FindContent(ctx, c, q) }
	for _, key := range c.Keys[:min(len(c.Keys), maxContentKeys)] {
		// The first lookup reports what is wrong with c.
		if under, err := key.providers(); err == nil {
			w.keys = append(w.keys, under)
		}
	}
	return w.pages(ctx)
}

// WatchPointer is to [Node.FindPointer] as Watch is to Find.
func (n *Node) WatchPointer(ctx context.Context, owner PeerKey, label string, q Query) iter.Seq2[Answer, error] {
	w := watch{Node: n, subject: fmt.Sprintf("pointer %v/%s", owner, label), query: q}
	w.find = func(ctx context.Context, q Query) (Answer, error) { return n.FindPointer(ctx, owner, label, q) }
	if parsed, err := parseLabel(label); err == nil {
		w.keys = []record.Key{record.PointerOf(owner, parsed)}
	}
	return w.pages(ctx)
}

// WatchPeer is to [Node.FindPeer] as Watch is to Find.
func (n *Node) WatchPeer(ctx context.Context, key PeerKey, q Query) iter.Seq2[Answer, error] {
	w := watch{Node: n, subject: fmt.Sprint("peer ", key), keys: []record.Key{record.AddressOf(key)}, query: q}
	w.find = func(ctx context.Context, q Query) (Answer, error) { return n.FindPeer(ctx, key, q) }
	return w.pages(ctx)
}

// A watch is what one caller waits for.
type watch struct {
	*Node
	// subject is the same for two watches only if their find is.
	subject string
	keys    []record.Key
	query   Query
	find    func(context.Context, Query) (Answer, error)
}

func (w watch) pages(ctx context.Context) iter.Seq2[Answer, error] {
	return func(yield func(Answer, error) bool) {
		if err := w.follow(ctx, yield); err != nil && ctx.Err() == nil {
			yield(Answer{}, err)
		}
	}
}

// follow yields pages and time-outs, and returns any other error.
func (w watch) follow(ctx context.Context, yield func(Answer, error) bool) error {
	onePage := w.query.Limit >= 0 && w.query.Limit <= DefaultLimit
	if !onePage || w.query.Cursor != "" || w.query.Early != nil {
		return invalid(fmt.Errorf("a watch shows a settled first page, so it takes no cursor, "+
			"no limit above %d, and has no early records", DefaultLimit))
	}
	hints, stop := w.driver.Watch(w.keys)
	defer stop()
	// shown is the last page that the caller has had, or warned has the unconfirmed records of its last time-out.
	var shown, warned *Answer
	var retry time.Duration
	for ctx.Err() == nil {
		reblocked := w.reblocked.next()
		page, err := w.look(ctx, hints)
		retry = watching.Retry(retry)
		if errors.Is(err, ErrDisk) || (errors.Is(err, ErrBusy) && retry > busyRetry) {
			retry, err = min(retry, busyRetry), unsettled(fmt.Errorf("%w: %w", ErrTimedOut, err), lookup.Overloaded)
		}
		var refused refusedWatch
		unconfirmed := Answer{Records: slices.Clone(Unconfirmed(err))}
		switch {
		case errors.As(err, &refused), ctx.Err() != nil:
			return err
		case err == nil:
			retry = 0
			if page.ViaGateways {
				retry = gatewayPoll // No holder can tell this node of a change.
			}
			if shown == nil || !samePage(*shown, page) {
				shown, warned = &Answer{Records: slices.Clone(page.Records), Next: page.Next}, nil
				if !yield(page, nil) {
					return nil
				}
			}
		case errors.Is(err, ErrTimedOut) && (warned == nil || !samePage(*warned, unconfirmed)):
			shown, warned = nil, &unconfirmed
			if !yield(page, err) {
				return nil
			}
		case errors.Is(err, ErrTimedOut), errors.Is(err, ErrBusy):
		default:
			return err
		}
		if err := await(ctx, hints, reblocked, retry); err != nil {
			return err
		}
	}
	return nil
}

// A refusedWatch is an error of the watch itself, and not of one lookup.
type refusedWatch struct{ error }

func (e refusedWatch) Unwrap() error { return e.error }

// look returns the page as it is now.
func (w watch) look(ctx context.Context, hints <-chan dht.Result) (Answer, error) {
	if len(hints) > 0 {
		if hint := <-hints; hint.Err != nil {
			return Answer{}, refusedWatch{hint.Err}
		}
	}
	page, err := w.lookTogether(ctx)
	if errors.Is(err, ErrNotFound) {
		return page, nil
	}
	return page, err
}

// await waits for a hint, for a change of who is blocked, or for retry unless that is 0.
func await(ctx context.Context, hints <-chan dht.Result, reblocked <-chan struct{}, retry time.Duration) error {
	var due <-chan time.Time
	if retry > 0 {
		due = time.After(retry)
	}
	select {
	case hint := <-hints:
		return hint.Err
	case <-due:
	case <-reblocked:
	case <-ctx.Done():
	}
	return nil
}

// samePage reports whether two pages have the same versions, in any order, and agree on whether there may be more.
func samePage(a, b Answer) bool {
	gone := func(r Record) bool {
		return !slices.ContainsFunc(b.Records, func(other Record) bool {
			// An offer may run out before its record does.
			return bytes.Equal(r.Signed, other.Signed) && len(r.Addresses) == len(other.Addresses)
		})
	}
	return len(a.Records) == len(b.Records) && (a.Next == "") == (b.Next == "") && !slices.ContainsFunc(a.Records, gone)
}
