//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
)

func TestAProgramsWordAfterALostDiskIsFoundByThoseWhoSawTheUsersExpiredOffer(t *testing.T) {
	s := newStage(t)
	s.owner.save(forOnce(offerAt(0, elsewhere, 1)))
	s.settles(0, 1)
	s.run(time.Hour)
	s.owner.restartOn(map[Entry]string{})
	s.owner.lease(content(0), record.Tracker, leaseAt(2, time.Hour))
	s.run(time.Minute)
	if !s.owner.hasSaved(content(0)) {
		t.Fatal("the announce is not saved")
	}
	hidden := errors.Is(s.reader.find(content(0)).Err, ErrTimedOut)
	knownbug.Shows(t, "T9", hidden, "the announce is numbered below the reader's mark")
}

func TestALibraryThatIsRestoredBeyondAPartitionKeepsWhatProgramsHaveAnnouncedSince(t *testing.T) {
	s := newStage(t)
	s.owner = s.nodes[5]
	housemate, library := s.nodes[6], archive(600, offerAt(0, elsewhere, 1))
	s.owner.handOver(library...)
	s.owner.workDownTo(0)
	backups := backUp([]*node{s.owner, housemate})
	for _, in := range library {
		s.owner.lease(in.Key, record.Tracker, leaseAt(2, day))
	}
	s.owner.workDownTo(0)
	inHouse := func(n *node) bool { return n == s.owner || n == housemate }
	s.cut(func(a, b *node) bool { return inHouse(a) != inHouse(b) })
	restore(backups)
	s.run(25 * time.Minute)
	s.tap = nil
	s.run(5 * time.Minute)
	lost := 0
	for _, in := range library {
		if slices.Equal(s.reader.ports(in.Key), []byte{1}) {
			lost++
		}
	}
	t.Logf("%d of %d are lost", lost, len(library))
	knownbug.Shows(t, "T10", lost > 0, "repair has displaced more versions than holders remember")
}

func TestAWordThatASlowClockHasDatedOnABackupOutlastsARestart(t *testing.T) {
	s := newStage(t)
	s.owner.save(offerAt(0, elsewhere, 1))
	backup := s.owner.backup()
	s.owner.save(offerAt(0, elsewhere, 2))
	s.isolate(s.owner)
	s.owner.offset = -time.Hour
	s.owner.restartOn(backup)
	s.owner.handOver(offerAt(0, elsewhere, 3))
	s.tap, s.owner.offset = nil, 0
	s.owner.restartOn(s.owner.saved)
	s.run(time.Minute)
	undone := slices.Equal(s.reader.ports(content(0)), []byte{2})
	knownbug.Shows(t, "T11", undone, "the list has lost to the word before it")
}
