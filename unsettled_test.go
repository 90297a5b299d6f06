package lanternway

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"
)

// cutOffHolder returns a member that holds a record of each of two owners, and has started while all others are off.
func cutOffHolder(t *testing.T, key Key) (holder *Node, owners []PeerKey) {
	net, err := StartTestnet(t.Context(), 8)
	check(t, err)
	config := Config{Dir: t.TempDir(), Network: net.Network, Listen: "127.0.0.1:0"}
	holder, err = Start(t.Context(), config)
	check(t, err)
	eventually(t, "it serves", func() bool { return holder.Status().Role == Serving })
	for _, n := range net.Nodes[:2] {
		owners = append(owners, provide(t, n, key).Owner)
	}
	eventually(t, "it holds all", func() bool { return holder.Status().Held >= net.Nodes[0].Status().Held })
	check(t, errors.Join(holder.Close(), net.Close()))
	return start(t, config), owners
}

func TestUnconfirmedRecordsComeByTheCallersDeadlineAndInWatches(t *testing.T) {
	t.Parallel()
	key := keyNamed("saved last night")
	holder, owners := cutOffHolder(t, key)

	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	a, err := holder.Find(ctx, key, Query{Online: true})
	e, ok := errors.AsType[*UnsettledError](err)
	if expect(t, err, ErrTimedOut); !ok || len(e.Unconfirmed) != 2 || e.Reason.Sentence() == "" || len(a.Records) > 0 {
		t.Fatalf("got %d records and %#v", len(a.Records), err)
	}

	next, stop := iter.Pull2(holder.Watch(t.Context(), key, Query{}))
	defer stop()
	if _, err, _ := next(); len(Unconfirmed(err)) != 2 {
		t.Fatalf("the watch begins with %#v", err)
	}
	check(t, holder.Block(owners[0]))
	if _, err, _ := next(); len(Unconfirmed(err)) != 1 || Unconfirmed(err)[0].Owner != owners[1] {
		t.Errorf("after a block, the watch gives %#v", err)
	}
}
