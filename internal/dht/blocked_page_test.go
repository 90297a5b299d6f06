//go:build !race

package dht

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
)

// Over a full uplink a first page with records takes no roll call, and has a cursor. The search has to follow that.
func TestAKeyWhoseOnlyOwnerIsBlockedIsNotFoundJustAfterAFullUplink(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 70)
	saved, reader := w.nodes[1].save(provide(0)), w.addBehindNAT()
	w.run(2 * time.Minute)
	reader.delay = 200 * time.Millisecond
	for i := 1; reader.ep.Overload() != rpc.Link; i++ {
		if i == 500 {
			t.Fatal("the reader has seen no queue")
		}
		reader.Lookup(reader.clock(), Query{Key: content(i)})
		reader.drain()
		w.run(10 * time.Millisecond)
	}
	reader.delay = 0
	w.run(2 * time.Second)

	search := Search{Keys: []record.Key{saved.Key()}, Limit: 20}
	if reader.await(reader.Find(reader.clock(), search)).Cursor == "" {
		t.Fatal("the reader has called the roll for a page with records")
	}
	search.Blocked = func(k identity.Key) bool { return k == saved.Owner() }
	if r := reader.await(reader.Find(reader.clock(), search)); !errors.Is(r.Err, ErrNotFound) {
		t.Errorf("got %d records and %v", len(r.Records), r.Err)
	}
}
