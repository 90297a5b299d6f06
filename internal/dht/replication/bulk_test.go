//go:build !race

package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about what moving many copies costs.

// bytesPerCopy is the most that repair in bulk may send, both ways and with IP headers, for each copy that it makes.
const bytesPerCopy = 250

// libraries gives n records of so many owners to the holders who should have them.
func (s *scene) libraries(n, owners int, holders []holder) (records []record.Record) {
	signers := s.Scatter(owners, rpctest.Anywhere)
	for i := range n {
		r := signers[i%owners].Sign(keyOf(i), time.Duration(s.Rand.Int64N(int64(10*time.Minute))))
		records = append(records, r)
		for _, h := range holders {
			if h.Ball().Has(r.Key().Point(h.env.Network, 0)) {
				h.give(r)
			}
		}
	}
	return records
}

// repairCost returns the bytes that holders have sent for repair, and the copies that they have taken.
func repairCost(holders []holder) (bytes, copies int) {
	for _, h := range holders {
		bytes += int(h.ep.Counters.Sent[wire.ForRepair].Bytes)
		copies += h.server.Changes()
	}
	return bytes, copies
}

func TestANewcomerIsSentEachCopyOnce(t *testing.T) {
	t.Parallel()
	for _, owners := range []int{4, 4000} {
		s := newCappedScene(24)
		holders := s.settle(s.nodes[1:])
		records := s.libraries(8000, owners, holders)
		h := s.start(s.nodes[0])
		h.Review()
		took := s.Until(time.Minute, func() bool { return h.server.Changes() == len(records) })
		bytes, _ := repairCost(append(holders, h))
		t.Logf("%d owners: %v, %d bytes a copy", owners, took, bytes/len(records))
		if took > 10*time.Second || bytes > bytesPerCopy*len(records) {
			t.Errorf("the records of %d owners took %v, and %d bytes a copy", owners, took, bytes/len(records))
		}
	}
}

func TestDoublingCostsLittleMoreThanTheCopiesThatItMoves(t *testing.T) {
	t.Parallel()
	s := newCappedScene(48)
	nodes := env.Draw(s.Rand, slices.Clone(s.nodes), len(s.nodes))
	s.grid = membershiptest.NewGrid(nodes[:24])
	holders := s.settle(nodes[:24])
	records := s.libraries(16_000, 6, holders)
	_, before := repairCost(holders)
	for i := 24; i < len(nodes); i++ {
		for _, h := range holders {
			h.list(t, nodes[i])
		}
		s.grid = membershiptest.NewGrid(nodes[:i+1])
		holders = append(holders, s.start(nodes[i]))
		holders[i].Review()
		s.Advance(30 * time.Second / 24)
	}
	s.Advance(2 * time.Minute)
	bytes, copies := repairCost(holders)
	t.Logf("%d bytes a copy", bytes/(copies-before))
	if n := homeless(holders, records[:2000], keyspace.K); n > 0 || bytes > bytesPerCopy*(copies-before) {
		t.Errorf("%d records lack holders, and a copy took %d bytes", n, bytes/(copies-before))
	}
}
