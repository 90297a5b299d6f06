package presence

import (
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestMergingInTheOwnersWhoAreOnlineLeavesTheSettledPageAsItWas(t *testing.T) {
	var all []record.Record
	states := States{}
	for i, owner := range rpctest.New(1).Scatter(2*wire.MaxLimit, rpctest.Anywhere) {
		all, states[owner.Key] = append(all, owner.Sign(record.ProvidersOf(nil), 0)), Gone
		if i >= wire.MaxLimit {
			states[owner.Key] = Online
		}
	}
	for limit := 1; limit <= wire.MaxLimit; limit++ {
		for length := range limit + 1 {
			s := &Search{query: query.Query{Limit: limit}, states: states, further: all[wire.MaxLimit:]}
			s.page.Records = slices.Clip(slices.Clone(all[:length]))
			merged := s.merged()
			if !slices.Equal(s.page.Records, all[:length]) {
				t.Fatalf("with a limit of %d, a page of %d has been changed", limit, length)
			}
			online := max(limit/4, 1)
			if want := slices.Concat(all[:min(length, limit-online)], s.further[:online]); !slices.Equal(merged, want) {
				t.Fatalf("with a limit of %d, a page of %d has not become the right %d", limit, length, len(want))
			}
		}
	}
}
