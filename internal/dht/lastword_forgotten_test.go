//go:build !race

package dht

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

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
	s.settles(0, 2)
}

func TestALibraryThatIsRestoredBeyondAPartitionKeepsWhatProgramsHaveAnnouncedSince(t *testing.T) {
	t.Run("the owner stays on", func(t *testing.T) {
		restoreBeyondAPartition(t, func(s stage) {
			s.tap = nil
			s.run(5 * time.Minute)
		})
	})
	t.Run("the holders restart first", func(t *testing.T) { restoreBeyondAPartition(t, stage.healWithoutOwner) })
}

// healWithoutOwner lets repair spread what the owner has signed, and restarts all holders before the owner hears them.
func (s stage) healWithoutOwner() {
	s.owner.stop()
	s.tap = nil
	s.run(5 * time.Minute)
	s.skip(time.Second)
	s.owner.start()
	s.run(2 * time.Minute)
}

func restoreBeyondAPartition(t *testing.T, heal func(stage)) {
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
	heal(s)
	for _, in := range library {
		if got := s.reader.ports(in.Key); !slices.Equal(got, []byte{1, 2}) {
			t.Fatalf("readers get the ports %v", got)
		}
	}
}

// A list that is given offline has only its own clock's date. In both histories the holders have port 2, and the owner
// starts on a disk with port 3, which is dated before that and of which no peer has ever heard.
func TestAnUnsentWordFromTheDiskLosesToASavedOneWithALaterDate(t *testing.T) {
	offline := func(s stage, backup map[Entry]string, offset time.Duration) map[Entry]string {
		s.isolate(s.owner)
		s.owner.offset = offset
		s.owner.restartOn(maps.Clone(backup))
		s.owner.handOver(offerAt(0, elsewhere, 3))
		s.owner.kill()
		s.tap, s.owner.offset = nil, 0
		return maps.Clone(s.owner.saved)
	}
	for _, listIsLater := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			s := newStage(t)
			s.owner.save(offerAt(0, elsewhere, 1))
			backup, withList := s.owner.backup(), map[Entry]string{}
			if !listIsLater {
				withList = offline(s, backup, 0)
			}
			s.owner.restartOn(maps.Clone(backup))
			s.run(time.Minute)
			s.owner.save(offerAt(0, elsewhere, 2))
			if listIsLater {
				withList = offline(s, backup, -time.Hour)
			}
			s.owner.restartOn(withList)
			s.settles(time.Minute, 2)
		})
	}
}

func TestAMonthOldBackupThatWasRenewedWhileTheOtherMembersWereOffIsMended(t *testing.T) {
	t.Parallel()
	const keys = 400
	w := newWorld(t, 4)
	s, others := stage{w, w.nodes[0], w.addBehindNAT()}, w.nodes[2:4]
	say := func(port byte) {
		in := offerAt(0, elsewhere, port)
		in.Lifetime = day
		s.owner.handOver(archive(keys, in)...)
		s.run(time.Minute)
	}
	say(1)
	backups := backUp(w.nodes[:2])
	s.skip(10 * day)
	say(2)
	s.skip(20 * day)
	kill(others)
	restore(backups)
	s.run(5 * time.Minute)
	s.owner.stop()
	for _, n := range others {
		n.start()
	}
	s.run(5 * time.Minute)
	s.skip(time.Second)
	s.owner.start()
	s.run(3 * time.Minute)
	s.expectPort(keys, 2)
}

func TestPointersOutlastAStartUnderAnotherIdentity(t *testing.T) {
	s := newStage(t)
	pointer, stranger := s.owner.pointerAt(1), s.add()
	s.owner.save(pointer)
	s.owner.kill()
	stranger.restartOn(maps.Clone(s.owner.saved))
	s.run(time.Minute)
	compacted := map[Entry]string{}
	for e := range stranger.Snapshot(AtOnce) {
		compacted[Entry{Shelf: e.Shelf, Key: e.Key}] = e.Value
	}
	stranger.stop()
	for _, saved := range []map[Entry]string{stranger.saved, compacted} {
		s.owner.restartOn(saved)
		s.run(2 * pointer.Lifetime)
		if got := s.reader.ports(pointer.Key); !slices.Equal(got, []byte{1}) {
			t.Fatalf("readers get %v", got)
		}
	}
}

func TestAnOfferForOnceOutlastsAStartUnderAnotherIdentity(t *testing.T) {
	s := newStage(t)
	offer, stranger := forOnce(offerAt(0, netip.IPv4Unspecified(), 1)), s.add()
	offer.Lifetime = 10 * time.Minute
	ends := s.owner.save(offer).Expires()
	s.owner.kill()
	stranger.restartOn(maps.Clone(s.owner.saved))
	s.run(time.Minute)
	stranger.stop()
	s.owner.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	s.owner.restartOn(stranger.saved)
	s.run(2 * time.Minute)
	if !s.owner.hasSaved(offer.Key) {
		t.Error("its owner does not list it as saved")
	}
	follows := func(r record.Record) bool {
		return r.Owner() == s.owner.contact.Key && r.IsAt(record.IPs{s.owner.contact.Addr}) && r.Expires().Equal(ends)
	}
	if !slices.ContainsFunc(s.reader.find(offer.Key).Records, follows) {
		t.Error("it has not followed its owner to a new address")
	}
	s.settles(8 * time.Minute)
}

func TestAFailedCallForOnceAmongThreeWhoMissedAnUpdateLeavesThat(t *testing.T) {
	s := newStage(t)
	s.owner = s.nodes[0]
	sleepers, others := s.nodes[9:12], s.nodes[1:9]
	s.owner.save(offerAt(0, elsewhere, 1))
	s.run(time.Second)
	backup := s.owner.backup()
	kill(sleepers)
	s.owner.save(offerAt(0, elsewhere, 2))
	kill(s.nodes[:9])
	for _, n := range sleepers {
		n.start()
	}
	s.owner.restartOn(backup)
	s.run(2 * time.Minute)
	if s.owner.await(s.owner.Publish(s.now, forOnce(offerAt(0, elsewhere, 3)))).Err == nil {
		t.Fatal("the call has not failed")
	}
	for _, n := range others {
		n.start()
	}
	s.settles(3*time.Minute, 2)
}

func TestAMonthOldBackupDoesNotTakeAPointerBackWhileTheOtherMembersAreOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	owner, others, reader := w.nodes[0], w.nodes[1:4], w.addBehindNAT()
	read := func() []byte { return reader.valuesOf(owner.pointerAt(0).Key) }
	owner.offerUnsaved(owner.pointerAt(1), ErrFewHolders)
	backup := owner.backup()
	w.skip(day)
	owner.offerUnsaved(owner.pointerAt(2), ErrFewHolders)
	w.skip(20 * day)
	kill(w.nodes[:4])
	w.run(time.Hour)
	owner.start()
	for range 20 {
		w.run(15 * time.Second)
		read()
	}
	if got := read(); !slices.Equal(got, []byte{2}) {
		t.Fatalf("after an ordinary restart the reader gets %v", got)
	}
	owner.restartOn(backup)
	for range 20 {
		if w.run(15 * time.Second); slices.Contains(read(), 1) {
			t.Fatal("the pointer has gone back")
		}
	}
	for _, n := range others {
		n.start()
	}
	if w.run(3 * time.Minute); !slices.Equal(read(), []byte{2}) {
		t.Errorf("once all are back the reader gets %v", read())
	}
}

// valuesOf is ports for a lookup that may fail.
func (n *node) valuesOf(key record.Key) (values []byte) {
	for _, r := range n.find(key).Records {
		values = append(values, r.Addresses()[0]...)
	}
	return values
}

func TestARestoreBesideOneMemberWhoMissedAWordDoesNotOutrankIt(t *testing.T) {
	for _, missed := range []record.Writer{record.User, record.Tracker} {
		t.Run("", func(t *testing.T) {
			s := newStage(t)
			s.owner = s.nodes[0]
			sleeper, others, offer := s.nodes[1], s.nodes[2:12], offerAt(0, elsewhere, 1)
			announce := func() { s.owner.lease(content(0), record.Tracker, leaseAt(2, day)) }
			if missed == record.Tracker {
				s.owner.save(offer)
				s.skip(10 * day)
			}
			backup := s.owner.backup()
			sleeper.stop()
			if offer.Lifetime = day; missed == record.User {
				s.owner.save(offer)
			} else {
				announce()
			}
			s.run(time.Minute)
			kill(append([]*node{s.owner}, others...))
			s.run(time.Hour)
			s.owner.restartOn(backup)
			sleeper.start()
			if s.run(20 * time.Second); missed == record.User {
				announce()
			}
			s.run(time.Minute)
			s.owner.stop()
			for _, n := range others {
				n.start()
			}
			s.run(3 * time.Minute)
			want := map[record.Writer]byte{record.User: 1, record.Tracker: 2}[missed]
			if got := s.reader.ports(content(0)); !slices.Contains(got, want) {
				t.Errorf("readers get the ports %v", got)
			}
		})
	}
}
