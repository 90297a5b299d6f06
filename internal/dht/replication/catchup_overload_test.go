package replication

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Each record has one holder left. Once half have come, the member's own lookups fill its window for two minutes.
func TestAMemberWhoseLookupsHoldUpItsSessionsDoesNotServeWithoutThem(t *testing.T) {
	t.Parallel()
	s := newScene(22)
	others, h := s.settle(s.nodes[1:]), s.start(s.nodes[0])
	var records []record.Record
	for i, r := range s.shelve(len(others), h, nil) {
		others[i].give(r)
		records = append(records, r)
	}
	h.Review()
	s.Until(time.Minute, func() bool { return missing([]holder{h}, records) < len(records)/2 })

	gone, lookups := s.Scatter(1, rpctest.Anywhere)[0], &rpc.Job{Purpose: wire.ForLookup}
	gone.Serve = rpctest.Silent
	var ask func(*wire.Packet)
	ask = func(*wire.Packet) { h.ep.Call(lookups, gone.Contact, &wire.Find{}, 0, ask) }
	for range 500 {
		ask(nil)
	}
	s.After(2*time.Minute, func() { lookups.Over = true })
	if n := s.lacksOnServing(t, h, records); n > 0 {
		t.Errorf("it serves without %d of %d records", n, len(records))
	}
}
