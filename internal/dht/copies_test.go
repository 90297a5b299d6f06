//go:build !race

package dht

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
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
	if slices.Contains(reader.valuesOf(key), 1) {
		t.Error("the pointer has gone back for a reader that had seen the later value")
	}
	for range 5 {
		if w.run(time.Hour); slices.Contains(sleeper.valuesOf(key), 1) {
			t.Fatal("the pointer has gone back")
		}
	}
	if s := owner.Status(w.now); s.Waiting != 1 {
		t.Errorf("its owner says that %d records wait", s.Waiting)
	}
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
	if !slices.Contains(got, 2) {
		t.Errorf("the user's update is undone: readers get the ports %v", got)
	}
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

// oldWords has an owner among a few members give an offer and a pointer, and renew them for twenty days.
func oldWords(t *testing.T, members int) (s stage, offer, pointer Intent) {
	t.Parallel()
	w := newWorld(t, members)
	s, offer = stage{w, w.nodes[0], w.addBehindNAT()}, offerAt(0, elsewhere, 1)
	pointer = s.owner.pointerAt(1)
	s.owner.handOver(offer, pointer)
	s.run(time.Minute)
	s.skip(20 * day)
	return s, offer, pointer
}

// finds reports whether the reader gets each of the intents as it was given.
func (s stage) finds(intents ...Intent) bool {
	return !slices.ContainsFunc(intents, func(in Intent) bool {
		return !slices.Equal(s.reader.valuesOf(in.Key), in.Addresses[0])
	})
}

func TestAHolidayEndsNoPointerThoughTheOtherMembersHaveLeftForGood(t *testing.T) {
	s, offer, pointer := oldWords(t, 2)
	s.nodes[1].stop()
	s.skip(15 * day)
	if !s.finds(offer, pointer) {
		t.Error("a running owner's records are not found")
	}
}

func TestAMovedFolderGoesOnPublishing(t *testing.T) {
	for _, c := range []struct {
		members, gone int
		off           time.Duration
	}{
		{1, 0, time.Hour}, {1, 0, 30 * day}, {4, 2, time.Hour}, {4, 2, 10 * day}, {4, 0, 30 * day}, {8, 0, 30 * day},
		{14, 4, 3 * day}, {14, 4, 30 * day},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s, offer, pointer := oldWords(t, c.members)
			kill(s.nodes[1 : 1+c.gone])
			s.owner.stop()
			moved := s.owner.backup()
			s.skip(c.off)
			s.owner.restartOn(moved)
			for range 4 {
				if s.run(8 * time.Minute); !s.finds(offer, pointer) {
					t.Fatalf("its records are not found: %+v", s.owner.Status(s.now))
				}
			}
		})
	}
}

func TestACopyWaitsForAbsentMembersAcrossRestartsAndNoLongerThanALifetime(t *testing.T) {
	s, offer, pointer := oldWords(t, 3)
	s.nodes[2].stop()
	s.owner.stop()
	moved := s.owner.backup()
	s.skip(20 * day)
	s.owner.restartOn(moved)
	s.run(5 * time.Minute)
	s.skip(day)
	if status := s.owner.Status(s.now); status.Waiting != 2 || s.finds(offer) || s.finds(pointer) {
		t.Fatalf("%d records wait", status.Waiting)
	}
	if s.owner.offerUnsaved(offer, ErrFewHolders); !s.finds(offer) {
		t.Error("the user's word waits too")
	}
	if s.skip(day); !s.finds(offer, pointer) {
		t.Error("the wait has not ended")
	}
}

func TestABackupBringsBackNothingThatWasEndedAndForgottenWhileItsOwnerRanOn(t *testing.T) {
	for _, c := range []struct{ members, keys int }{{4, 3}, {12, 3}, {12, 200}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			w := newPublicWorld(t, c.members, func(_ int, n *node) { n.w.rules.MaxLifetime = 30 * time.Minute })
			s, library := stage{w, w.nodes[1], w.nodes[2]}, archive(c.keys, offerAt(0, elsewhere, 1))
			pointer, brief := s.owner.pointerAt(1), forOnce(offerAt(1, elsewhere, 2))
			s.owner.handOver(append(library, pointer)...)
			s.run(time.Minute)
			backup := s.owner.backup()
			s.owner.handOver(withdrawal(0), brief, Intent{Key: pointer.Key, Withdraw: true})
			s.run(90 * time.Minute)
			s.owner.kill()
			s.run(5 * time.Minute)
			s.owner.restartOn(backup)
			for range 2 {
				s.run(3 * time.Minute)
				for _, key := range []record.Key{content(0), content(1), pointer.Key} {
					w.nodes[3].expect(key)
				}
				if status := s.owner.Status(s.now); status.Missing != 3 || !s.finds(library[2:]...) {
					t.Fatalf("%d records are set aside, or the others are not found", status.Missing)
				}
				s.skip(time.Hour)
			}
			s.owner.handOver(library[0])
			if s.run(time.Minute); !s.finds(library[0]) {
				t.Error("an offer that is given again is not found")
			}
		})
	}
}

func TestABackupBringsBackOffersThatHaveOnlyRunOut(t *testing.T) {
	for off := 5 * time.Minute; off <= 50*time.Minute; off += 5 * time.Minute {
		t.Run(off.String(), func(t *testing.T) {
			t.Parallel()
			w := newPublicWorld(t, 9, func(_ int, n *node) { n.w.rules.MaxLifetime = 30 * time.Minute })
			s, library := stage{w, w.nodes[1], w.nodes[2]}, archive(12, offerAt(0, elsewhere, 1))
			for i := range library {
				library[i].Lifetime = time.Duration(8+2*i) * time.Minute
			}
			s.owner.handOver(library...)
			s.run(time.Minute)
			backup := s.owner.backup()
			s.run(50 * time.Minute)
			s.owner.kill()
			s.run(off)
			s.owner.restartOn(backup)
			if s.run(2 * time.Minute); !s.finds(library...) {
				t.Errorf("%d records are set aside", s.owner.Status(s.now).Missing)
			}
		})
	}
}

// movedAfterAHoliday has a club of four off for 16 days. The owner then starts on a copy from before, with the first of the
// other three. If updates is set, its original has meanwhile run with the last of them alone, and has changed the offer.
func movedAfterAHoliday(t *testing.T, updates bool) (s stage, offer Intent, others []*node) {
	w := newWorld(t, 4)
	s, offer, others = stage{w, w.nodes[0], w.addBehindNAT()}, lasting(0, 1), w.nodes[1:4:4]
	s.owner.offerUnsaved(offer, ErrFewHolders)
	s.run(time.Minute)
	backup := s.owner.backup()
	kill(others[:2])
	if updates {
		s.run(time.Hour)
		s.owner.offerUnsaved(lasting(0, 2), ErrFewHolders)
	} else {
		kill([]*node{s.owner, others[2]})
	}
	s.skip(16 * day)
	s.owner.restoreBeside(others[0], backup, others[2:])
	return s, offer, others
}

// evening has the owner and some others start again after a night.
func (s stage) evening(on ...*node) {
	club{s.world, nil, s.nodes[:1]}.switchTo(append([]*node{s.owner, s.reader}, on...), 9*time.Hour)
}

func TestACopyPublishesOnceItHasHeardEveryMemberThoughNeverAllAtOnce(t *testing.T) {
	t.Parallel()
	s, offer, others := movedAfterAHoliday(t, false)
	if s.evening(others[1]); s.finds(offer) {
		t.Fatal("it has not waited for the last member")
	}
	if s.evening(others[2]); !s.finds(offer) {
		t.Errorf("its record is not found: %+v", s.owner.Status(s.now))
	}
}

// docs/limits.md has a row for this. To publish in the one history is to undo an update for good in the other.
func TestAFolderThatIsMovedAfterAHolidayLooksLikeABackupWhoseUpdateIsWithTheMissingMember(t *testing.T) {
	t.Parallel()
	for _, updates := range []bool{false, true} {
		s, offer, others := movedAfterAHoliday(t, updates)
		s.evening(others[:2]...)
		if s.finds(offer) || s.owner.Status(s.now).Waiting != 1 {
			t.Fatalf("if there is an update (%t), the copy does not wait", updates)
		}
		if updates {
			offer = lasting(0, 2)
		}
		if s.evening(others[2]); !s.finds(offer) {
			t.Errorf("if there is an update (%t), readers then get the ports %v", updates, s.reader.ports(content(0)))
		}
	}
}

func TestACopyIsNotClearedByAMemberThatHasPassedTheUpdateOnAndLostItsDisk(t *testing.T) {
	t.Parallel()
	s, _, others := movedAfterAHoliday(t, true)
	early := others[2].backup()
	for e := range early {
		if e.Shelf == disk.Held {
			delete(early, e)
		}
	}
	s.evening(others[:2]...)
	club{s.world, nil, others}.switchTo(others[1:], time.Hour)
	others[2].stop()
	others[2].saved = early
	s.evening(others[0], others[2])
	if ports := s.reader.valuesOf(content(0)); len(ports) > 0 || s.owner.Status(s.now).Waiting != 1 {
		t.Fatalf("while the only holder is off, the copy does not wait. Readers get %v", ports)
	}
	if s.evening(others...); !s.finds(lasting(0, 2)) {
		t.Errorf("once it is back, readers get the ports %v", s.reader.ports(content(0)))
	}
}
