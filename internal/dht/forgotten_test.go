//go:build !race

package dht

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// forgottenOffer returns a network in which a day's offer is known only to two members who are down. All others have lost their disks, its owner too.
func forgottenOffer(t *testing.T) (w *world, owner *node, away []*node) {
	w = newWorld(t, 12)
	owner, away = w.nodes[1], w.nodes[10:]
	owner.save(Intent{Key: content(0), Lifetime: 24 * time.Hour})
	kill(w.nodes)
	for _, n := range w.nodes[:10] {
		n.saved = map[Entry]string{}
		n.start()
	}
	w.run(time.Minute)
	return w, owner, away
}

// expectNothingShown fails if a lookup has any record, settled or not.
func (n *node) expectNothingShown(key record.Key) {
	n.w.Helper()
	if r := n.find(key); len(r.Records)+len(r.Unconfirmed) > 0 {
		n.w.Fatalf("a lookup gave %d records and %d unconfirmed ones", len(r.Records), len(r.Unconfirmed))
	}
}

// expectOfferGone is for that network. The word of one earlier member does not end its founder's loss.
func (w *world) expectOfferGone() {
	w.Helper()
	w.nodes[2].expectNothingShown(content(0))
	w.nodes[0].forget(w.nodes[0])
	w.run(time.Minute)
	w.nodes[2].expect(content(0))
}

func TestAWithdrawalOutlastsAnOfferThatItsOwnerHasForgotten(t *testing.T) {
	t.Parallel()
	w, owner, away := forgottenOffer(t)
	owner.save(withdrawal(0))
	w.run(time.Hour)
	away[0].start()
	w.run(2 * time.Minute)
	w.expectOfferGone()
}

func TestAShortUpdateOutlastsAForgottenOfferOnceItsHoldersHaveSeenThat(t *testing.T) {
	t.Parallel()
	w, owner, away := forgottenOffer(t)
	owner.save(once(0, time.Minute))
	owner.kill()
	w.run(2 * time.Minute)
	away[0].start()
	w.run(time.Hour)
	w.expectOfferGone()
}

func TestAShortUpdateOutlastsAForgottenOfferWhoseHoldersStayAway(t *testing.T) {
	t.Parallel()
	w, owner, away := forgottenOffer(t)
	owner.save(once(0, time.Minute))
	w.run(20 * time.Minute)
	away[0].start()
	w.run(2 * time.Minute)
	// The ten have only now learned of the other member, who is listed and may have more.
	w.nodes[2].expectNothingShown(content(0))
	w.run(15 * time.Minute)
	w.expectOfferGone()
}

// The backup knows of a short offer, and not of the long one after it.
func TestAShortUpdateOutlastsAnOfferThatItsOwnersBackupLacks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner, away := w.nodes[1], w.nodes[10:]
	owner.save(once(0, time.Minute))
	backups := backUp(w.nodes[:10])
	owner.save(once(0, w.rules.MaxLifetime))
	kill(away)
	restore(backups)
	w.run(time.Minute)
	owner.save(once(0, time.Minute))
	w.run(20 * time.Minute)
	away[0].start()
	w.run(2 * time.Minute)
	// The other member that held the long offer is still listed, and may have more.
	if r := w.nodes[2].find(content(0)); len(r.Records)+len(r.Unconfirmed) > 0 {
		t.Error("the long offer is shown")
	}
	w.run(15 * time.Minute)
	w.nodes[2].expect(content(0))
}

// Its holders keep it beyond its own keep once they have seen the longer offer. Others must take it from them all the same.
func TestAnUpdateThatAnEarlierReleaseKeptTooBrieflyIsStillRepaired(t *testing.T) {
	t.Parallel()
	w, owner, away := forgottenOffer(t)
	brief := owner.signAt(w.now, once(0, time.Minute))
	owner.request(w.nodes[2].contact, &wire.Store{Record: brief})
	w.run(2 * time.Minute)
	away[0].start()
	w.run(30 * time.Minute)
	newcomer := w.add().start()
	away[1].start()
	if w.run(2 * time.Minute); !away[1].has(brief) || !newcomer.has(brief) {
		t.Errorf("the member that returned has it: %t, the newcomer: %t", away[1].has(brief), newcomer.has(brief))
	}
}

type backup struct {
	*node
	entries map[Entry]string
}

func backUp(nodes []*node) (backups []backup) {
	for _, n := range nodes {
		backups = append(backups, backup{n, n.backup()})
	}
	return backups
}

// restore restarts nodes on their backups, too quickly for anyone to miss them.
func restore(backups []backup) {
	for _, b := range backups {
		b.restartOn(b.entries)
	}
}

func TestAnOwnerNoticesThatAllHoldersOfItsUpdateAreBackOnOldDisks(t *testing.T) {
	t.Parallel()
	// The larger number is more than an owner watches.
	for _, keys := range []int{1, 50} {
		w := newWorld(t, 12)
		members, owner := w.nodes[:12:12], w.addBehindNAT()
		for i := range keys {
			owner.save(renewed(i))
		}
		backups := backUp(members)
		var updates []record.Record
		for i := range keys {
			updates = append(updates, owner.save(renewed(i)))
		}
		restore(backups)
		w.run(time.Minute)
		for i, update := range updates {
			members[1].expect(content(i), update)
		}
	}
}

func TestAnOwnerOffersAgainWhatTheFewMembersOfASmallCommunityHaveLost(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		for _, onlyNew := range []bool{false, true} {
			w := newWorld(t, size)
			members, owner, reader := w.nodes[:size:size], w.addBehindNAT(), w.addBehindNAT()
			say := func(in Intent) record.Record { return owner.offerUnsaved(in, publish.ErrFewHolders) }
			changed := say(renewed(0))
			withdrawn := []record.Record{say(renewed(1))}
			backups := backUp(members)
			if !onlyNew {
				changed, withdrawn = say(renewed(0)), nil
				say(withdrawal(1))
			}
			added := say(renewed(2))
			restore(backups)
			w.run(2 * time.Minute)
			reader.expect(content(0), changed)
			reader.expect(content(2), added)
			if size == 1 && !onlyNew {
				// Its backup knows no other member, so it may be from before they came.
				if r := reader.find(content(1)); !errors.Is(r.Err, ErrTimedOut) || len(r.Unconfirmed) > 0 {
					t.Errorf("a withdrawn key gave %v, with %d unconfirmed records", r.Err, len(r.Unconfirmed))
				}
				members[0].forget(members[0])
			}
			reader.expect(content(1), withdrawn...)
			if o, _ := owner.Owns(content(2)); o.Saved {
				t.Error("it is called saved")
			}
		}
	}
}

func TestAnOwnerThatHasRestartedStillWatchesItsLatestKey(t *testing.T) {
	t.Parallel()
	const keys = 100 // More than an owner watches.
	w := newWorld(t, 1)
	members, owner, reader := w.nodes[:1:1], w.addBehindNAT(), w.addBehindNAT()
	// The last to be signed is the first to be offered again after a start.
	intents := archive(keys, renewed(0))
	slices.SortFunc(intents, func(a, b Intent) int { return cmp.Compare(w.pointOf(a.Key), w.pointOf(b.Key)) })
	for _, in := range intents[1:] {
		owner.offerUnsaved(in, publish.ErrFewHolders)
	}
	backups := backUp(members)
	added := owner.offerUnsaved(intents[0], publish.ErrFewHolders)
	owner.stop()
	owner.start()
	w.run(2 * time.Minute)
	restore(backups)
	w.run(2 * time.Minute)
	reader.expect(added.Key(), added)
}

func TestAnOwnerBringsItsUpdatesToAMemberWhoIsOnOnlyOnceTheOthersAreOff(t *testing.T) {
	t.Parallel()
	const keys = 50 // More than an owner watches.
	for _, size := range []int{2, 4} {
		for _, wait := range []time.Duration{10 * time.Second, time.Hour} {
			w := newWorld(t, size)
			late, others, owner, reader := w.nodes[0], w.nodes[1:size:size], w.addBehindNAT(), w.addBehindNAT()
			for i := range keys {
				owner.offerUnsaved(renewed(i), publish.ErrFewHolders)
			}
			late.stop()
			w.run(wait)
			for i := range keys {
				owner.await(owner.Publish(owner.clock(), withdrawal(i)))
			}
			owner.await(owner.Publish(owner.clock(), renewed(keys)))
			kill(others)
			w.run(wait)
			late.start()
			w.run(time.Minute)
			for i := range keys {
				reader.expectNothingShown(content(i))
			}
			reader.expect(content(keys), owner.publisher.Latest(content(keys)))
			if wait == time.Hour {
				late.forget(others...) // They may have saved other owners' records.
			}
			for i := range keys {
				reader.expect(content(i))
			}
		}
	}
}

func TestAMembersOffersAreFindableAgainOnceTheOtherMembersAreBack(t *testing.T) {
	t.Parallel()
	const keys = 20
	w := newWorld(t, 3)
	first, second, owner, reader := w.nodes[0], w.nodes[1], w.nodes[2], w.addBehindNAT()
	second.stop()
	w.run(10 * time.Second)
	for i := range keys {
		owner.await(owner.Publish(owner.clock(), renewed(i)))
	}
	first.stop()
	for range 20 {
		reader.find(content(0))
		w.run(3 * time.Second)
	}
	first.startWith(owner.contact)
	second.startWith(owner.contact)
	w.run(2 * time.Minute)
	for i := range keys {
		if o, _ := owner.Owns(content(i)); !errors.Is(o.Err, publish.ErrFewHolders) {
			t.Fatalf("of key %d it says: %v", i, o.Err)
		}
	}
}

func TestAnOwnerOnAnEmptyDiskSignsAboveWhatItHasLookedUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.addBehindNAT()
	backups := backUp(w.nodes[:12])
	seen := owner.save(provide(1))
	owner.offset = -5 * time.Minute
	owner.restartOn(map[Entry]string{})
	w.run(30 * time.Second)
	owner.expect(seen.Key(), seen)
	restore(backups)
	w.run(time.Minute)
	if next := owner.save(provide(1)); next.Seq() <= seen.Seq() {
		t.Errorf("it signed number %d after it had returned %d", next.Seq(), seen.Seq())
	}
}

func TestAnOfferThatWasDatedByAFastClockGivesWayToALaterWithdrawal(t *testing.T) {
	t.Parallel()
	for _, ownersClock := range []bool{true, false} {
		w := newWorld(t, 2)
		owner, fast := w.nodes[1], w.nodes[0]
		if ownersClock {
			fast = owner
		}
		fast.offset = 72 * time.Hour
		fast.restartOn(fast.saved)
		w.run(time.Minute)
		owner.handOver(renewed(0))
		fast.offset = 0
		fast.restartOn(fast.saved)
		w.run(10 * time.Minute)
		if r := w.nodes[0].find(content(0)); len(r.Records) != 1 {
			t.Fatalf("the offer was not made: %v", r.Err)
		}
		before := owner.backup()
		owner.handOver(withdrawal(0))
		w.run(time.Minute)
		owner.restartOn(before)
		if w.run(5 * time.Minute); len(w.nodes[0].find(content(0)).Records) > 0 {
			t.Errorf("the offer is back (the fast clock was the owner's: %t)", ownersClock)
		}
	}
}

func TestAnOwnerChecksOnEveryVersionThatEndsAnother(t *testing.T) {
	t.Parallel()
	for name, update := range map[string]func(owner *node) (want []record.Record){
		"an offer after a withdrawal": func(owner *node) []record.Record {
			owner.save(withdrawal(0))
			return []record.Record{owner.save(provide(0))}
		},
		"a withdrawal from an empty disk": func(owner *node) []record.Record {
			owner.restartOn(map[Entry]string{})
			owner.w.run(30 * time.Second)
			owner.save(withdrawal(0))
			return nil
		},
		"a short offer that has expired": func(owner *node) []record.Record {
			owner.save(once(0, time.Minute))
			owner.w.run(2 * time.Minute)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 12)
			members, owner := w.nodes[:12:12], w.addBehindNAT()
			owner.save(provide(0))
			backups := backUp(members)
			want := update(owner)
			restore(backups)
			w.run(time.Minute)
			members[1].expect(content(0), want...)
		})
	}
}

func TestABackupThatIsMadeDuringACallDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	// The disk may as well fail at that moment, since the call needs no further write.
	for _, diskFails := range []bool{false, true} {
		w := newWorld(t, 12)
		owner, later := w.nodes[1], offerAt(0, elsewhere, 2)
		owner.save(offerAt(0, elsewhere, 1))
		later.Renew = false
		call := owner.Publish(w.now, later)
		for owner.drain(); len(owner.unsynced) > 0; {
			w.step()
		}
		image := owner.backup()
		if owner.full = diskFails; owner.await(call).Err != nil {
			t.Fatal("the call has failed")
		}
		owner.full = false
		owner.restartOn(image)
		w.run(time.Minute)
		w.nodes[2].expectOffer(later)
	}
}

func TestAnOwnerThatHasRestartedStillChecksOnAnUpdateThatHasExpired(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	members, owner := w.nodes[:12:12], w.addBehindNAT()
	owner.save(provide(0))
	backups := backUp(members)
	owner.save(once(0, time.Minute))
	w.run(2 * time.Minute)
	owner.restartOn(owner.saved)
	w.run(time.Minute)
	restore(backups)
	w.run(time.Minute)
	members[1].expect(content(0))
}

func TestAnOwnerOnAnEmptyDiskChecksOnAnOfferThatEndsAForgottenOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	members, owner := w.nodes[:12:12], w.addBehindNAT()
	old := owner.save(provide(0))
	backups := backUp(members)
	owner.restartOn(map[Entry]string{})
	w.run(30 * time.Second)
	owner.save(provide(0))
	restore(backups)
	w.run(time.Minute)
	if slices.Contains(members[1].find(content(0)).Records, old) {
		t.Error("the lookup returned the version before the saved one")
	}
}
