package lanternway

import (
	"context"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/record"
)

func TestNamedOwnersAreFoundBeyondThePageWithTheirWithdrawals(t *testing.T) {
	t.Parallel()
	net, key := testnet(t, 45), keyNamed("named owners")
	for _, n := range net.Nodes[1:] {
		provide(t, n, key)
	}
	// The reader itself has no version.
	tags, want := []record.Tag{record.TagOf(net.Nodes[0].Key())}, map[PeerKey]bool{}
	for i, n := range net.Nodes[26:] {
		tags, want[n.Key()] = append(tags, record.TagOf(n.Key())), i%2 == 0
		if want[n.Key()] {
			_, err := n.Withdraw(context.Background(), key)
			check(t, err)
		}
	}
	under, _ := key.providers()
	a, err := net.Nodes[0].FindOwners(context.Background(), under, tags)
	check(t, err)
	all := slices.Concat(a.Records, a.Ended)
	for _, r := range all {
		if withdrawn, named := want[r.Owner]; !named || r.Withdrawn != withdrawn {
			t.Errorf("got %+v", r)
		}
	}
	if len(all) != len(want) {
		t.Fatalf("got %d versions of %d", len(all), len(want))
	}
}

func TestAKeysGenerationChangesWithWhatTheNodeItselfLearns(t *testing.T) {
	t.Parallel()
	net, key := testnet(t, 9), keyNamed("generations")
	gateway, owner := net.Nodes[0], net.Nodes[1]
	under, _ := key.providers()
	changes := func(what string, want bool, do func()) {
		t.Helper()
		before := gateway.Generation([]record.Key{under})
		if do(); (gateway.Generation([]record.Key{under}) != before) != want {
			t.Errorf("%s: want a change: %v", what, want)
		}
	}
	provide(t, owner, key)
	changes("a first lookup", false, func() { find(t, gateway, key, Query{}) })
	changes("its own publish", true, func() { provide(t, gateway, key) })
	changes("a block", true, func() { check(t, gateway.Block(net.Nodes[2].Key())) })
	_, err := owner.Withdraw(context.Background(), key)
	check(t, err)
	changes("a withdrawal that it sees", true, func() { find(t, gateway, key, Query{}) })
}
