package lanternway

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A busyKey has what no call that begins from now on may go back from.
type busyKey struct {
	Key
	mu sync.Mutex
	// seen has the highest Seq of each owner's that any caller has been given, or that the reader has saved itself.
	seen map[PeerKey]uint64
	// gone are the owners who are blocked, or whose record the reader has withdrawn itself.
	gone []PeerKey
}

func (k *busyKey) saw(owner PeerKey, seq uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.seen[owner] = max(k.seen[owner], seq)
}

func (k *busyKey) lose(owner PeerKey) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.gone = append(k.gone, owner)
}

// read makes one call, checks it against what was known when it began, and reports whether it was answered.
func (k *busyKey) read(ctx context.Context, t *testing.T, reader *Node, owners []PeerKey, q Query) bool {
	k.mu.Lock()
	began, gone, least := time.Now(), slices.Clone(k.gone), map[PeerKey]uint64{}
	for _, owner := range owners {
		least[owner] = k.seen[owner]
	}
	k.mu.Unlock()
	judge := func(r Record) {
		if r.Seq < least[r.Owner] || slices.Contains(gone, r.Owner) || !r.Expires.After(began) {
			t.Errorf("got number %d after %d, gone: %t, expired: %t",
				r.Seq, least[r.Owner], slices.Contains(gone, r.Owner), !r.Expires.After(began))
		}
		k.saw(r.Owner, r.Seq)
	}
	if q.Early != nil {
		q.Early = judge
	}
	a, err := reader.Find(ctx, k.Key, q)
	for _, r := range slices.Concat(a.Records, Unconfirmed(err)) {
		judge(r)
	}
	if errors.Is(err, ErrNotFound) {
		t.Error("a saved key was not found")
	}
	return err == nil
}

// So many calls are open that they share lookups, and the driver spreads their work over its goroutines.
func TestEveryCallerOfABusyNodeGetsItsMarksItsBlocksAndItsOwnPublishes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 4)))
	net := testnet(t, 9)
	reader, updater, blocked, brief := net.Nodes[0], net.Nodes[1], net.Nodes[2], net.Nodes[3]
	owners := []PeerKey{reader.Key(), updater.Key(), blocked.Key(), brief.Key()}
	var keys []*busyKey
	for i := range 3 {
		k := &busyKey{Key: keyNamed("busy", i), seen: map[PeerKey]uint64{}}
		keys = append(keys, k)
		provide(t, updater, k.Key)
		provide(t, blocked, k.Key)
	}
	// It may run out before it is saved.
	_, _ = brief.Provide(t.Context(), keys[0].Key, Offer{Lifetime: time.Second, Once: true})

	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	var answered atomic.Int64
	queries := []Query{{}, {}, {Limit: 2}, {Online: true}, {Early: func(Record) {}}}
	for i := range 120 {
		callers.Go(func() {
			for n := i; ctx.Err() == nil; n++ {
				// One call in eight is given up at some moment.
				call, stop := context.WithCancel(ctx)
				if n%8 == 0 {
					time.AfterFunc(time.Duration(n%60)*time.Millisecond, stop)
				}
				if keys[n%len(keys)].read(call, t, reader, owners, queries[i%len(queries)]) {
					answered.Add(1)
				}
				stop()
			}
		})
	}
	letCallersOn := func() {
		t.Helper()
		before := answered.Load()
		eventually(t, "calls are answered", func() bool { return answered.Load() > before+200 })
	}
	for round := range 6 {
		k, offer := keys[round%len(keys)], Offer{Lifetime: time.Hour + time.Duration(round)*time.Minute}
		_, err := updater.Provide(ctx, k.Key, offer)
		check(t, err)
		saved, err := reader.Provide(ctx, k.Key, offer)
		check(t, err)
		k.saw(reader.Key(), saved.Record.Seq)
		isOwn := func(r Record) bool { return r.Owner == reader.Key() && r.Seq == saved.Record.Seq }
		var next Answer
		eventually(t, "the node takes a call", func() bool {
			next, err = reader.Find(ctx, k.Key, Query{})
			return !errors.Is(err, ErrBusy) // The other callers may have filled its queue.
		})
		if check(t, err); !slices.ContainsFunc(next.Records, isOwn) {
			t.Error("the node's own publish does not show to its next call")
		}
		letCallersOn()
	}
	check(t, reader.Block(blocked.Key()))
	for _, k := range keys {
		k.lose(blocked.Key())
		_, err := reader.Withdraw(ctx, k.Key)
		check(t, err)
		k.lose(reader.Key())
	}
	letCallersOn()
}
