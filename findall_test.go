package lanternway

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestEveryKeyOfAListHasOneRightOutcome(t *testing.T) {
	t.Parallel()
	nodes := testnet(t, 9).Nodes
	var keys []Key
	for i := range 3 * maxListLookups {
		if keys = append(keys, keyNamed(i)); i%10 == 0 {
			provide(t, nodes[0], keys[i])
		}
	}
	seen := map[int]bool{}
	for l := range nodes[8].FindAll(t.Context(), keys, Query{}) {
		found := l.Err == nil && len(l.Records) == 1 && l.Records[0].Provides(keys[l.Index])
		if seen[l.Index] || found != (l.Index%10 == 0) || !found && !errors.Is(l.Err, ErrNotFound) {
			t.Errorf("key %d has %+v, %v", l.Index, l.Records, l.Err)
		}
		seen[l.Index] = true
	}
	if len(seen) != len(keys) {
		t.Errorf("%d of %d keys have an outcome", len(seen), len(keys))
	}

	// A caller who stands still holds up no other list, and what it takes later has not been withdrawn in its sight.
	same, others := []Key{keys[0], keys[0], keys[0]}, 0
	for l := range nodes[8].FindAll(t.Context(), append(same, keys...), Query{}) {
		if others > 0 && l.Index < len(same) && len(l.Records) > 0 {
			t.Errorf("a record came after its withdrawal had been seen")
		}
		if others == 0 {
			_, err := nodes[0].Withdraw(t.Context(), keys[0])
			check(t, err)
			for range nodes[8].FindAll(t.Context(), keys, Query{}) {
				others++
			}
		}
	}
	if others != len(keys) {
		t.Errorf("the other list had %d outcomes", others)
	}

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for l := range nodes[8].FindAll(ctx, keys, Query{}) {
		expect(t, l.Err, context.Canceled)
	}
}

func TestAListThatWaitsForItsCallerKeepsAnOwnerWhoHasRenewed(t *testing.T) {
	t.Parallel()
	nodes, key := testnet(t, 9).Nodes, keyNamed("renewed")
	provide(t, nodes[0], key)
	brief, err := nodes[1].Provide(t.Context(), key, Offer{Lifetime: 5 * time.Second, Once: true})
	check(t, err)
	waited := false
	for l := range nodes[8].FindAll(t.Context(), []Key{key, key, key}, Query{}) {
		if waited && (l.Err != nil || len(l.Records) != 2) {
			t.Errorf("an answer has %d of 2 owners (%v)", len(l.Records), l.Err)
		}
		if !waited {
			eventually(t, "the record expires", func() bool { return nodes[8].Now().After(brief.Expires) })
			provide(t, nodes[1], key)
			waited = true
		}
	}
}
