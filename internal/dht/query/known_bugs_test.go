package query

import (
	"testing"

	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/wire"
)

// A reader trusts a home of 32. Chance leaves only 9 honest members to be heard in some, and placed IDs fill the rest.
func TestIDsThatFillAHomeDoNotTakeTheSeniorsPlaces(t *testing.T) {
	s := withHomeOf(32)
	_, real := s.versions(wire.MaxLimit)
	_, decoys := s.versions(wire.MaxLimit)
	s.hold(s.nodes, decoys...)
	s.hold(s.nodes[:9], real...)
	a, _ := s.read(Query{})
	if among(real[:1], a.Records) == 0 {
		t.Fatalf("the first provider has no place (%v)", a.Err)
	}
	seniors := real[:wire.MaxLimit/2]
	knownbug.Shows(t, "filled-home", among(seniors, a.Records) < len(seniors), "seniors have lost their places")
}
