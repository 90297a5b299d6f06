//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
)

// restoreBeside has a node start from its backup with one other member, who has been off since that was made.
func (n *node) restoreBeside(sleeper *node, backup map[Entry]string, others []*node) {
	kill(append([]*node{n}, others...))
	n.w.run(time.Hour)
	n.restartOn(backup)
	sleeper.start()
	n.w.run(2 * time.Minute)
}

func TestABackupThatIsRestoredBesideAMemberWhoMissedAnOldValueTakesNoPointerBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	owner, sleeper, others, reader := w.nodes[0], w.nodes[1], w.nodes[2:4], w.addBehindNAT()
	key := owner.pointerAt(0).Key
	owner.offerUnsaved(owner.pointerAt(1), ErrFewHolders)
	backup := owner.backup()
	sleeper.stop()
	w.skip(day)
	owner.offerUnsaved(owner.pointerAt(2), ErrFewHolders)
	w.skip(15 * day)
	if got := reader.valuesOf(key); !slices.Equal(got, []byte{2}) {
		t.Fatalf("before the restore the reader gets %v", got)
	}
	owner.restoreBeside(sleeper, backup, others)
	w.run(3 * time.Minute)
	knownbug.Shows(t, "T12", slices.Contains(reader.valuesOf(key), 1), "the pointer has gone back")
	for _, n := range others {
		n.start()
	}
	if w.run(3 * time.Minute); !slices.Equal(reader.valuesOf(key), []byte{2}) {
		t.Errorf("once all are back the reader gets %v", reader.valuesOf(key))
	}
}

// forgottenUpdate restores a backup that lacks an update of some age, and lets it do something while those who hold that
// update are off. It returns what readers get once they are back and the owner has stopped.
func forgottenUpdate(t *testing.T, age time.Duration, act func(owner *node)) (ports []byte) {
	s := newStage(t)
	s.owner = s.nodes[0]
	sleeper, others, offer := s.nodes[1], s.nodes[2:12], offerAt(0, elsewhere, 1)
	offer.Lifetime = day
	s.owner.save(offer)
	backup := s.owner.backup()
	sleeper.stop()
	offer.Addresses = offerAt(0, elsewhere, 2).Addresses
	s.run(time.Minute)
	s.owner.save(offer)
	s.skip(age)
	s.owner.restoreBeside(sleeper, backup, others)
	act(s.owner)
	s.run(time.Minute)
	s.owner.stop()
	for _, n := range others {
		n.start()
	}
	s.run(3 * time.Minute)
	return s.reader.ports(content(0))
}

func TestARenewalOnABackupLosesToAnUpdateOfThirteenDays(t *testing.T) {
	if got := forgottenUpdate(t, 13*day, func(*node) {}); !slices.Equal(got, []byte{2}) {
		t.Errorf("readers get the ports %v", got)
	}
}

func TestAProgramsWordOnABackupUndoesNoUpdateOfEightDays(t *testing.T) {
	got := forgottenUpdate(t, 8*day, func(owner *node) { owner.lease(content(0), record.Tracker, leaseAt(3, day)) })
	if len(got) == 0 {
		t.Fatal("readers get nothing")
	}
	knownbug.Shows(t, "T13", !slices.Contains(got, 2), "the user's update is undone")
}

func TestARenewalOnABackupLosesToAProgramsRecentWordInASmallCommunity(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	owner, sleeper, others, reader := w.nodes[0], w.nodes[1], w.nodes[2:4], w.addBehindNAT()
	offer := offerAt(0, elsewhere, 1)
	offer.Lifetime = day
	owner.offerUnsaved(offer, ErrFewHolders)
	w.skip(10 * day)
	backup := owner.backup()
	sleeper.stop()
	owner.lease(content(0), record.Tracker, leaseAt(2, day))
	w.run(time.Minute)
	kill(append([]*node{owner}, others...))
	w.run(20 * time.Hour) // A renewal falls due.
	owner.restoreBeside(sleeper, backup, others)
	owner.stop()
	for _, n := range others {
		n.start()
	}
	if w.run(3 * time.Minute); !slices.Equal(reader.ports(content(0)), []byte{1, 2}) {
		t.Errorf("readers get the ports %v", reader.ports(content(0)))
	}
}
