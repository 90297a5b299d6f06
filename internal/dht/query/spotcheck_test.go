package query

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAMinorityCannotTakeEverySpotCheck(t *testing.T) {
	s := newScene(24)
	provider, _ := s.versions(1)
	decoys, _ := s.versions(wire.MaxLimit)
	s.hold(s.nodes, provider...)
	s.hold(s.nodes[:8], decoys...)
	tamper(s.nodes[:8], func(get *wire.Get, a *wire.Answer) bool {
		if get.Limit > 0 {
			a.Others, a.More, a.Whole = []record.Version{provider[0].Version()}, true, false
		}
		return true
	})
	for i := range 40 {
		if a, _ := s.read(Query{MaySpotCheck: true}); !slices.Contains(a.Records, provider[0]) {
			t.Fatalf("page %d has %d records, and not the only real provider's (%v)", i, len(a.Records), a.Err)
		}
		s.Advance(500 * time.Millisecond)
	}
}
