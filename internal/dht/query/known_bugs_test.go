package query

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestTenReplayersAreNotBelievedOnAFullPageWhenAllHonestHoldersFallSilent(t *testing.T) {
	outdated := 0
	for seed := range uint64(300) {
		_, old := readPast(10, seed, wire.MaxLimit, time.Hour)
		outdated += old
	}
	knownbug.Shows(t, "R2", outdated > 0, "owners came in an older version")
}

// The archive no longer has the mark, as when it is full. The owner renews an earlier edit from a backup.
func TestAMarkThatTheArchiveLacksLetsNoEarlierEditBack(t *testing.T) {
	s := newArchivist()
	owner, lastWeek := s.Add(2), s.Now().Add(-7*24*time.Hour)
	later := []record.Record{renewal(t, owner, lastWeek.Add(time.Hour), 1)}
	s.expect(t, later, later)
	s.overflow()
	s.archived, s.floor = map[uint64]uint64{0: 0}, record.Millis(s.Now())
	s.Advance(time.Minute)
	earlier := renewal(t, owner, lastWeek, 2)
	s.hold(s.nodes, earlier)
	a, _ := s.read(Query{})
	knownbug.Shows(t, "full-archive", among(a.Records, []record.Record{earlier}) > 0, "the reader went back to a lower number")
}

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
