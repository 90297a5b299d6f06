package query

import (
	"fmt"
	"testing"

	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/wire"
)

// The promise is one place for each fifth of the home, or part of one. The lab enforces it only up to a quarter of the home.
func TestAMinorityOfLiarsPadsAPageOnlyWithinItsAllowance(t *testing.T) {
	const home, liars, allowance = 24, 10, 3
	s := newScene(home)
	real, _ := s.versions(wire.MaxLimit)
	decoys, _ := s.versions(wire.MaxLimit)
	s.hold(s.nodes, real...)
	s.hold(s.nodes[:liars], decoys...)
	a, _ := s.read(Query{})
	if a.Err != nil || len(a.Records) != wire.MaxLimit {
		t.Fatalf("%d records came (%v)", len(a.Records), a.Err)
	}
	padding := among(decoys, a.Records)
	knownbug.Shows(t, "N9", padding > allowance, fmt.Sprintf("%d liars of %d have %d places for records that no honest member holds", liars, home, padding))
}
