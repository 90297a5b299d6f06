//go:build !race

package dht

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// monthOldBackup has the owner offer a library and a pointer with port 1, and ten days later with port 2. It returns
// the disk from in between, twenty more days later.
func (s stage) monthOldBackup(keys int) map[Entry]string {
	say := func(port byte) {
		in := offerAt(0, elsewhere, port)
		in.Lifetime = day
		s.owner.handOver(append(archive(keys, in), s.owner.pointerAt(port))...)
		s.owner.workDownTo(0)
	}
	say(1)
	backup := s.owner.backup()
	s.skip(10 * day)
	say(2)
	s.skip(20 * day)
	s.owner.workDownTo(0)
	return backup
}

// expectPort checks what readers get under the keys of a library.
func (s stage) expectPort(keys int, port byte) {
	s.Helper()
	for i := range keys {
		if got := s.reader.ports(content(i)); !slices.Equal(got, []byte{port}) {
			s.Fatalf("readers get the ports %v under key %d", got, i)
		}
	}
}

func TestAMonthOldBackupWaitsForMoreThanAHousemate(t *testing.T) {
	const keys = 300
	s := newStage(t)
	s.owner = s.nodes[5]
	backup := s.monthOldBackup(keys)
	housemate := s.nodes[6]
	inHouse := func(n *node) bool { return n == s.owner || n == housemate }
	s.intercept([]*node{housemate}, knowNothing)
	lie := s.tap
	s.tap = func(from *node, d Datagram) bool { return inHouse(from) == inHouse(s.at(d.To)) && lie(from, d) }
	s.owner.restartOn(backup)
	restored := s.now
	s.run(10 * time.Minute)
	for _, o := range s.owner.Owned(0) {
		if o.Key.Kind != record.Address && o.Record.Issued().After(restored) && !bytes.HasSuffix(o.Record.Addresses()[0], []byte{2}) {
			t.Fatal("it has signed the backup's word anew")
		}
	}
	s.tap = nil
	s.run(5 * time.Minute)
	s.expectPort(keys, 2)
	if status := s.owner.Status(s.now); status.Unsaved > 0 {
		t.Errorf("%d keys are not saved", status.Unsaved)
	}
}

// knowNothing is the lie of a holder that has no later version than it is asked about.
func knowNothing(x *exchange) {
	switch x.reply.Body.(type) {
	case *wire.Audited:
		x.reply.Body = &wire.Audited{}
	case *wire.Answer:
		x.reply.Body = &wire.Answer{Replica: true, Whole: true}
	}
}

func TestAMonthOldLibraryComesBackUnderTheCapThoughAFifthOfItsHoldersLie(t *testing.T) {
	t.Parallel()
	const keys = 1500
	w := newWorld(t, 40)
	s := stage{w, w.addBehindNAT(), w.nodes[2]}
	backup := s.monthOldBackup(keys)
	s.intercept(w.nodes[30:38], knowNothing)
	s.owner.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	s.owner.restartOn(backup)
	s.owner.SetUploadCap(100_000)
	s.run(3 * time.Minute)
	if status := s.owner.Status(s.now); status.Unsaved > 0 {
		t.Errorf("%d keys are not saved", status.Unsaved)
	}
	s.expectPort(keys, 2)
}

func TestOneHolderDoesNotConfirmARowWhileTheOthersAreSilent(t *testing.T) {
	s := newStage(t)
	s.owner.save(offerAt(0, elsewhere, 1))
	backup, liar := s.owner.backup(), s.nodes[0]
	s.owner.save(offerAt(0, elsewhere, 2))
	s.intercept(s.nodes[:12], func(x *exchange) {
		if _, isAudit := x.request.(*wire.Audit); isAudit && x.liar == liar {
			knowNothing(x)
		} else if isAudit {
			x.wait = time.Hour
		}
	})
	s.owner.restartOn(backup)
	for restored := s.now; s.now.Sub(restored) < time.Minute; s.step() {
		if o, _ := s.owner.Owns(content(0)); o.Saved && !bytes.HasSuffix(o.Addresses[0], []byte{2}) {
			t.Fatal("an offer that has been replaced is called saved")
		}
	}
}

func TestAMonthOldBackupSignsNothingBeforeItHasHeardOfLaterWords(t *testing.T) {
	const keys = 300
	s := newStage(t)
	s.owner.restartOn(s.monthOldBackup(keys))
	restored := s.now
	for range 600 {
		s.run(100 * time.Millisecond)
		for _, in := range append(archive(keys, Intent{}), s.owner.pointerAt(0)) {
			o, _ := s.owner.publisher.Glance(in.Key)
			if a := o.Record.Addresses()[0]; o.Record.Issued().After(restored) && a[len(a)-1] != 2 {
				t.Fatal("it has signed the backup's word anew")
			}
		}
	}
	if status := s.owner.Status(s.now); status.Unsaved > 0 {
		t.Errorf("%d keys are not saved", status.Unsaved)
	}
	s.settles(0, 2)
}

func TestARestoredLibraryKeepsWhatProgramsHaveAnnouncedSince(t *testing.T) {
	t.Parallel()
	const keys = 600
	// On an empty disk the user gives the list again.
	for _, emptyDisk := range []bool{false, true} {
		w := newWorld(t, 9)
		owner, library := w.nodes[1], archive(keys, offerAt(0, elsewhere, 1))
		owner.handOver(library...)
		owner.workDownTo(0)
		backup := owner.backup()
		for _, in := range library {
			owner.lease(in.Key, record.Tracker, leaseAt(2, time.Hour))
		}
		w.run(7 * time.Minute)
		if emptyDisk {
			clear(backup)
		}
		owner.restartOn(backup)
		if emptyDisk {
			owner.handOver(library...)
		}
		w.run(4 * time.Minute)
		for _, in := range library {
			if got := w.nodes[2].ports(in.Key); !slices.Equal(got, []byte{1, 2}) {
				t.Fatalf("readers get the ports %v (the disk was empty: %t)", got, emptyDisk)
			}
		}
	}
}

func TestHoldersRememberAnUpdateForABackupLongAfterItHasExpired(t *testing.T) {
	s := newStage(t)
	s.owner.save(offerAt(0, elsewhere, 1))
	backup := s.owner.backup()
	s.owner.save(offerAt(0, elsewhere, 2))
	s.settles(0, 2)
	s.owner.kill()
	s.run(time.Hour)
	s.owner.restartOn(backup)
	s.settles(time.Minute, 2)
}

func TestALibrarysLostWithdrawalsAreAllSentAgainWithinMinutes(t *testing.T) {
	t.Parallel()
	const keys = 5000
	w := newWorld(t, 8)
	members, owner := w.nodes[:8:8], w.addBehindNAT()
	owner.handOver(archive(keys, renewed(0))...)
	owner.workDownTo(0)
	backups := backUp(members)
	owner.handOver(archive(keys, withdrawal(0))...)
	owner.workDownTo(0)
	restore(backups)
	w.run(3 * time.Minute)
	for i := 0; i < keys; i += 25 {
		members[3].expect(content(i))
	}
}

func TestKeysThatABackupLacksDoNotKeepItsOwnFromBeingConfirmed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9)
	owner, library := w.nodes[1], archive(8000, renewed(0))
	owner.handOver(library[:6000]...)
	owner.workDownTo(0)
	w.run(time.Second)
	backup := owner.backup()
	owner.handOver(library[6000:]...)
	owner.workDownTo(0)
	owner.restartOn(backup)
	w.run(time.Minute)
	if s := owner.Status(w.now); s.Unsaved > 0 {
		t.Errorf("%d keys are not shown as saved", s.Unsaved)
	}
}

func TestAFailedCallForOnceLeavesAnOfferThatTheDiskLacks(t *testing.T) {
	t.Parallel()
	for _, fail := range []func(*world, *node){(*world).isolate, (*world).loseReceipts} {
		w := newWorld(t, 12)
		s := stage{w, w.addBehindNAT(), w.nodes[2]}
		backup := s.owner.backup()
		s.owner.save(offerAt(0, elsewhere, 1))
		s.owner.restartOn(backup)
		s.run(30 * time.Second)
		fail(w, s.owner)
		if s.owner.await(s.owner.Publish(s.now, forOnce(offerAt(0, elsewhere, 2)))).Err == nil {
			t.Fatal("the call has not failed")
		}
		s.tap = nil
		s.settles(time.Minute, 1)
	}
}

func TestOverlappingCallsForOnceAfterARestartAreAllSaved(t *testing.T) {
	s := newStage(t)
	s.owner.restartOn(s.owner.saved)
	s.run(30 * time.Second)
	slow := true
	s.intercept(s.nodes[:12], func(x *exchange) {
		if slow {
			x.wait = time.Second
		}
	})
	first := s.owner.Publish(s.now, forOnce(offerAt(0, elsewhere, 1)))
	s.owner.drain()
	s.run(2 * oneWay)
	slow = false
	s.owner.save(forOnce(offerAt(0, elsewhere, 2)))
	if err := s.owner.await(first).Err; err != nil {
		t.Error(err)
	}
	s.settles(0, 2)
}

func TestTheLastMemberGoesOnRenewingAfterARestart(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{0, 30 * day} {
		w := newWorld(t, 2)
		s, in := stage{w, w.nodes[0], w.addBehindNAT()}, offerAt(0, elsewhere, 1)
		in.Lifetime = 3 * time.Minute
		s.owner.offerUnsaved(in, ErrFewHolders)
		s.skip(age)
		w.nodes[1].stop()
		s.owner.stop()
		s.owner.startWith(w.nodes[1].contact)
		for range 40 {
			s.run(15 * time.Second)
			s.reader.find(in.Key)
			if !s.owner.recordOf(in.Key).Live(s.now) {
				t.Fatalf("its offer of %v ago has expired", age)
			}
		}
	}
}

func TestAFailedCallForOnceBeyondAPartitionDoesNotLiftABackupsRenewedOffer(t *testing.T) {
	s := newStage(t)
	s.owner = s.nodes[5]
	housemate := s.nodes[6]
	s.owner.save(offerAt(0, elsewhere, 1))
	backups := backUp([]*node{s.owner, housemate})
	s.owner.save(offerAt(0, elsewhere, 2))
	inHouse := func(n *node) bool { return n == s.owner || n == housemate }
	s.cut(func(a, b *node) bool { return inHouse(a) != inHouse(b) })
	restore(backups)
	s.run(8 * time.Minute)
	if s.owner.await(s.owner.Publish(s.now, forOnce(offerAt(0, elsewhere, 3)))).Err == nil {
		t.Fatal("the call has not failed")
	}
	s.tap = nil
	s.settles(3*time.Minute, 2)
}

func TestAListThatIsGivenAgainAfterALostDiskIsSoonSavedWithItsProgramsWords(t *testing.T) {
	t.Parallel()
	const keys = 900
	w := newWorld(t, 10)
	owner := w.nodes[1]
	owner.handOver(archive(keys, offerAt(0, elsewhere, 1))...)
	for i := range keys {
		owner.lease(content(i), record.Tracker, leaseAt(2, time.Hour))
	}
	owner.workDownTo(0)
	owner.restartOn(map[Entry]string{})
	owner.SetUploadCap(100_000)
	owner.handOver(append(archive(keys, offerAt(0, elsewhere, 3)), owner.pointerAt(1))...)
	w.run(2 * time.Minute)
	if s := owner.Status(w.now); s.Unsaved > 0 {
		t.Fatalf("%d keys are not saved", s.Unsaved)
	}
	for i := range keys {
		if got := w.nodes[2].ports(content(i)); !slices.Equal(got, []byte{3, 2}) {
			t.Fatalf("readers get the ports %v", got)
		}
	}
}

func TestAFailedCallForOnceAtTheLastOfAFewMembersLeavesALaterUpdate(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	s, others := stage{w, w.nodes[0], w.addBehindNAT()}, w.nodes[1:3]
	s.owner.offerUnsaved(offerAt(0, elsewhere, 1), ErrFewHolders)
	backup := s.owner.backup()
	s.owner.offerUnsaved(offerAt(0, elsewhere, 2), ErrFewHolders)
	s.run(time.Second)
	kill(others)
	s.owner.restartOn(backup)
	s.run(30 * time.Second)
	call := s.owner.Publish(s.now, forOnce(offerAt(0, elsewhere, 3)))
	for s.owner.drain(); len(s.owner.results[call]) == 0; s.run(time.Second) {
		s.reader.find(content(1))
	}
	if err := s.owner.results[call][0].Err; err == nil || errors.Is(err, ErrFewHolders) {
		t.Fatalf("the call has ended with %v", err)
	}
	for _, n := range others {
		n.start()
	}
	s.settles(3*time.Minute, 2)
}

func TestARestartedSurvivorLeavesOffersForOnceWithAllOfEight(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 22)
	owner := w.nodes[1]
	owner.restartOn(owner.saved)
	w.run(time.Minute)
	kill(w.nodes[8:])
	w.run(2 * time.Minute)
	for i := range 12 {
		r := owner.leaveFindable(provide(i))
		if slices.ContainsFunc(w.nodes[:8], func(n *node) bool { return !n.has(r) }) {
			t.Errorf("one of the eight lacks offer %d", i)
		}
	}
}
