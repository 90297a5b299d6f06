package query

import (
	"testing"

	"github.com/lanternway/lanternway/internal/wire"
)

// Two histories bring a reader the same answers: in a home that is no denser than most, 10 members have one set of
// owners, and 14 another. In one the 10 are honest, and their ten oldest owners are owed their places. In the other
// they lie, and are allowed three. Such a key is kept nowhere else, so there is nobody else to ask. The page has both
// sides' seniors: that moves some honest latecomers to the next page, where the other choice would hide real seniors.
func TestBothSidesOfADividedHomeKeepTheirSeniorsOnAPage(t *testing.T) {
	s := newScene(24)
	ofTheRest, _ := s.versions(wire.MaxLimit)
	ofTheTen, _ := s.versions(wire.MaxLimit)
	s.hold(s.nodes, ofTheRest...)
	s.hold(s.nodes[:10], ofTheTen...)
	a, _ := s.read(Query{})
	if a.Err != nil || len(a.Records) != wire.MaxLimit || a.Next == (Cursor{}) {
		t.Fatalf("%d records came, and the cursor is %v (%v)", len(a.Records), a.Next, a.Err)
	}
	const seniors = wire.MaxLimit / 2
	if ten, rest := among(ofTheTen[:seniors], a.Records), among(ofTheRest[:seniors], a.Records); ten+rest < 2*seniors {
		t.Errorf("the page has %d seniors of the 10, and %d of the 14", ten, rest)
	}
}
