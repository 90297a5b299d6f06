package query

import (
	"fmt"
	"testing"

	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// dividedHome returns a first page from a home in which 10 members have one set of owners, and 14 another.
// The next two tests read the very same answers, and differ only in which side is said to be honest.
func dividedHome(t *testing.T) (page, ofTheTen []record.Record) {
	s := newScene(24)
	ofTheRest, _ := s.versions(wire.MaxLimit)
	ofTheTen, _ = s.versions(wire.MaxLimit)
	s.hold(s.nodes, ofTheRest...)
	s.hold(s.nodes[:10], ofTheTen...)
	a, _ := s.read(Query{})
	if a.Err != nil || len(a.Records) != wire.MaxLimit {
		t.Fatalf("%d records came (%v)", len(a.Records), a.Err)
	}
	return a.Records, ofTheTen
}

// The promise is that a full page has the ten oldest owners, also where chance has made Sybils most of a home.
func TestTenHonestHoldersKeepTheirSeniorsOnAPage(t *testing.T) {
	page, real := dividedHome(t)
	if kept := among(real[:wire.MaxLimit/2], page); kept < wire.MaxLimit/2 {
		t.Errorf("%d seniors are on the page", kept)
	}
}

// The promise is one place for each fifth of the home, or part of one. The lab enforces it only up to a quarter of the home.
func TestAMinorityOfLiarsPadsAPageOnlyWithinItsAllowance(t *testing.T) {
	const allowance = 3
	page, decoys := dividedHome(t)
	padding := among(decoys, page)
	knownbug.Shows(t, "N9", padding > allowance, fmt.Sprintf("10 liars of 24 have %d places for records that no honest member holds", padding))
}
