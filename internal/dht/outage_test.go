//go:build !race

package dht

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// restoredInAnOutage saves an offer for an hour, and after a backup perhaps withdraws it. So much later it restores the backup,
// while the owner is cut off from all who hold the key. It returns the owner and a reader, with the network still apart.
func restoredInAnOutage(t *testing.T, withdraws bool, after time.Duration) (owner, reader *node) {
	w := newWorld(t, 60)
	side := w.farthest(content(0))[:12]
	owner = side[0]
	owner.save(Intent{Key: content(0), Lifetime: time.Hour, Renew: true})
	backup := owner.backup()
	if withdraws {
		owner.save(withdrawal(0))
	}
	owner.stop()
	w.run(after)
	w.cut(func(a, b *node) bool { return slices.Contains(side, a) != slices.Contains(side, b) })
	owner.saved = backup
	owner.startWith(side[1].contact, side[2].contact)
	w.run(2 * time.Minute)
	if o, _ := owner.Owns(content(0)); o.Saved || !errors.Is(o.Err, ErrFewHolders) {
		t.Fatalf("its own side, which is a fifth of the members, has not signed for the offer or has saved it: %v", o.Err)
	}
	return owner, side[1]
}

func (w *world) healFor(d time.Duration) {
	w.cut(func(_, _ *node) bool { return false })
	w.run(d)
}

func TestARestoreWhileTheHoldersAreAwayDoesNotUndoAWithdrawal(t *testing.T) {
	t.Parallel()
	owner, reader := restoredInAnOutage(t, true, 0)
	owner.w.healFor(35 * time.Minute)
	reader.expect(content(0))
	if o, _ := owner.Owns(content(0)); !o.Withdraw {
		t.Error("its owner has not learned of the withdrawal")
	}
}

func TestAListThatIsGivenAgainAfterARestoreInAnOutageTakesEffect(t *testing.T) {
	t.Parallel()
	owner, reader := restoredInAnOutage(t, true, 0)
	owner.w.healFor(2 * time.Minute)
	owner.handOver(Intent{Key: content(0), Lifetime: time.Hour, Renew: true})
	owner.w.run(time.Minute)
	reader.expect(content(0), owner.publisher.Latest(content(0)))
}

// outlivesALowWithdrawal reports whether readers get an offer that a fast clock has numbered, once its owner has
// lost its disk and has withdrawn it while all its holders were off.
func outlivesALowWithdrawal(t *testing.T, ownerLeaves bool) bool {
	w := newWorld(t, 50)
	reader := w.farthest(content(0))[0]
	owner := w.addBehindNAT()
	owner.stop()
	owner.offset = 5 * time.Minute
	owner.start()
	owner.save(renewed(0))
	w.run(5 * time.Second)
	away := w.holders(content(0))
	owner.stop()
	kill(away)
	owner.offset, owner.saved = 0, map[Entry]string{}
	owner.startWith(reader.contact)
	w.run(40 * time.Second)
	owner.leaveFindable(withdrawal(0))
	if ownerLeaves {
		owner.stop()
	}
	for _, n := range away {
		n.startWith(reader.contact)
	}
	w.run(time.Minute)
	r := reader.find(content(0))
	if r.Err != nil && !errors.Is(r.Err, ErrNotFound) {
		t.Fatal(r.Err)
	}
	return len(r.Records) > 0
}

func TestAWithdrawalAfterAFastClockStandsThoughTheHoldersWereAway(t *testing.T) {
	t.Parallel()
	if outlivesALowWithdrawal(t, false) {
		t.Error("the offer is back")
	}
}

func TestAWithdrawalAfterAFastClockStandsThoughItsOwnerHasGone(t *testing.T) {
	t.Parallel()
	if outlivesALowWithdrawal(t, true) {
		t.Error("the offer is back")
	}
}

// The owner's disk, and all that it hears, are the same in this test and the next.
func TestAnOwnerThatStartsWhileTheHoldersAreAwayRenewsItsOffer(t *testing.T) {
	t.Parallel()
	owner, reader := restoredInAnOutage(t, false, 61*time.Minute)
	reader.w.judgeHoldersAlone()
	reader.expect(content(0), owner.publisher.Latest(content(0)))
}

func TestARenewalThatIsDueWhileTheHoldersAreAwayDoesNotUndoAWithdrawal(t *testing.T) {
	t.Parallel()
	owner, reader := restoredInAnOutage(t, true, 61*time.Minute)
	owner.w.healFor(2 * time.Minute)
	if len(reader.find(content(0)).Records) > 0 {
		t.Error("a withdrawn offer is back")
	}
}

// The owner does not stay, so it cannot mend anything when the holders are back.
func TestAListThatIsGivenAgainWhileTheHoldersAreAwayOutranksAForgottenWithdrawal(t *testing.T) {
	t.Parallel()
	owner, reader := restoredInAnOutage(t, true, 0)
	owner.handOver(Intent{Key: content(0), Lifetime: time.Hour, Renew: true})
	owner.w.run(time.Minute)
	o, _ := owner.Owns(content(0))
	if o.Owed || !errors.Is(o.Err, ErrFewHolders) {
		t.Fatalf("its own side has not signed for it: %v", o.Err)
	}
	owner.stop()
	owner.w.healFor(2 * time.Minute)
	reader.expect(content(0), o.Record)
}

// reinstalledOnTheOtherSide has an owner whose clock is fast leave an offer in one half of a network. It comes back in
// the other half with the right time and without its disk, and says then. It returns the owner, with the network still apart.
// ran is how long the owner had been up with that clock.
func reinstalledOnTheOtherSide(t *testing.T, ran time.Duration, then Intent) *node {
	return backOnTheOtherSide(t, ran, then, false)
}

func backOnTheOtherSide(t *testing.T, ran time.Duration, then Intent, fromBackup bool) *node {
	w := newWorld(t, 32)
	owner, first := w.addBehindNAT(), slices.Clone(w.nodes[16:])
	owner.stop()
	disk := map[Entry]string{}
	if fromBackup {
		disk = maps.Clone(owner.saved)
	}
	owner.offset = 5 * time.Minute
	owner.start()
	w.run(ran)
	w.cut(func(a, b *node) bool { return slices.Contains(first, a) != slices.Contains(first, b) })
	owner.leaveFindable(offerAt(0, elsewhere, 1))
	owner.kill()
	first = slices.DeleteFunc(first, func(n *node) bool { return n == owner })
	owner.offset, owner.saved = 0, disk
	owner.start()
	w.run(20 * time.Second)
	owner.leaveFindable(then)
	return owner
}

func TestAWithdrawalAfterAFastClockStandsInHalfOfANetwork(t *testing.T) {
	t.Parallel()
	w := reinstalledOnTheOtherSide(t, time.Minute, withdrawal(0)).w
	w.healFor(time.Minute)
	w.nodes[2].expect(content(0))
}

func TestAWithdrawalAfterAFastClockStandsOnABackup(t *testing.T) {
	t.Parallel()
	w := backOnTheOtherSide(t, time.Minute, withdrawal(0), true).w
	w.healFor(time.Minute)
	if len(w.nodes[2].find(content(0)).Records) > 0 {
		t.Error("the offer is back")
	}
}

// keepsItsLastWord reports whether readers get a reinstalled owner's offer, and not its earlier one, if it restarts before it hears of that.
func keepsItsLastWord(t *testing.T, ran time.Duration) bool {
	last := offerAt(0, elsewhere, 2)
	owner := reinstalledOnTheOtherSide(t, ran, last)
	owner.stop()
	owner.start()
	owner.w.run(30 * time.Second)
	owner.w.healFor(time.Minute)
	r := owner.w.nodes[2].find(content(0))
	if len(r.Records) != 1 {
		t.Fatalf("the lookup gave %d records and %v", len(r.Records), r.Err)
	}
	return slices.EqualFunc(r.Records[0].Addresses(), last.Addresses, bytes.Equal)
}

func TestARestartDoesNotMakeAnOwnerGoByWhatAFastClockSignedEarlier(t *testing.T) {
	t.Parallel()
	if !keepsItsLastWord(t, 10*time.Minute) {
		t.Error("the earlier offer is back")
	}
}

func TestARestartDoesNotMakeAnOwnerGoByWhatAFastClockSignedJustAfterAStart(t *testing.T) {
	t.Parallel()
	if !keepsItsLastWord(t, time.Minute) {
		t.Error("the earlier offer is back")
	}
}

// The edit of the forgotten offer is in the future, as it is if the owner's peers shared its fast clock.
func TestAWordThatWasNumberedTooLowIsSignedAgainOnceTheHoldersAreBack(t *testing.T) {
	t.Parallel()
	for _, last := range []Intent{withdrawal(0), offerAt(0, elsewhere, 2)} {
		w := newWorld(t, 20)
		away, owner := slices.Clone(w.nodes[10:]), w.addBehindNAT()
		w.cut(func(a, b *node) bool { return slices.Contains(away, a) != slices.Contains(away, b) })
		forgotten := owner.signAt(w.now.Add(5*time.Minute), offerAt(0, elsewhere, 1))
		for _, n := range away {
			n.server.Hold(&wire.Store{Record: forgotten}, w.pointOf(content(0)), wire.Contact{})
		}
		w.run(time.Minute)
		if owner.leaveFindable(last).Supersedes(forgotten) {
			t.Fatal("it has heard of the earlier offer")
		}
		if w.healFor(time.Minute); last.Withdraw {
			w.nodes[2].expect(content(0))
		} else {
			w.nodes[2].expectOffer(last)
		}
	}
}

func TestAListThatIsGivenAgainOutranksAWithdrawalWhoseHoldersAreNoLongerListed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	day, night, owner := w.nodes[10:20:20], w.nodes[:10:10], w.addBehindNAT()
	owner.save(renewed(0))
	backup := owner.backup()
	w.cut(func(a, b *node) bool { return slices.Contains(night, a) != slices.Contains(night, b) })
	owner.leaveFindable(withdrawal(0))
	owner.kill()
	w.run(time.Hour)
	w.cut(func(a, b *node) bool { return slices.Contains(day, a) != slices.Contains(day, b) })
	owner.restartOn(backup)
	owner.handOver(renewed(0))
	w.run(2 * time.Minute)
	o, _ := owner.Owns(content(0))
	if o.Saved || !errors.Is(o.Err, ErrFewHolders) {
		t.Fatalf("half of the members have not signed for it, or have saved it: %v", o.Err)
	}
	owner.stop()
	w.healFor(10 * time.Minute)
	day[0].expect(content(0), o.Record)
}
