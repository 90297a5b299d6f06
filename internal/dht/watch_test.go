//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/record"
)

// overWatched is more keys than an owner watches.
const overWatched = 60

func (n *node) restartWithClock(offset time.Duration) {
	n.offset = offset
	n.restartOn(n.saved)
	n.w.run(30 * time.Second)
}

func (n *node) makeFindable(intents ...Intent) (records []record.Record) {
	n.w.Helper()
	for _, in := range intents {
		records = append(records, n.offerUnsaved(in, publish.ErrFewHolders))
	}
	return records
}

func TestAnOwnerOutlivesDisowningAVersionThatItWatches(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7)
	owner := w.addBehindNAT()
	owner.restartWithClock(8 * time.Minute)
	owner.makeFindable(archive(overWatched, renewed(0))...)
	owner.restartWithClock(-8 * time.Minute)
	w.add().start()
	w.run(15 * time.Minute)
	for i := range overWatched {
		if !owner.hasSaved(content(i)) {
			t.Fatalf("key %d is not saved", i)
		}
	}
}

func TestWhatAFastClockHasSignedDoesNotKeepLaterWithdrawalsFromBeingWatched(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w := newWorld(t, 12)
		members, owner := w.nodes[:12:12], w.addBehindNAT()
		for range 2 {
			for i := range overWatched {
				owner.save(renewed(i))
			}
			if owner.offset == 0 {
				owner.save(renewed(overWatched))
				owner.restartWithClock(5 * time.Minute)
			}
		}
		owner.restartWithClock(0)
		owner.workDownTo(0)
		backups := backUp(members)
		if owner.save(withdrawal(overWatched)); restarts {
			owner.restartWithClock(0)
			owner.workDownTo(0)
		}
		restore(backups)
		w.run(time.Minute)
		members[1].expect(content(overWatched))
	}
}

func TestUpdatesDoNotKeepASmallCommunitysNewKeysFromBeingWatched(t *testing.T) {
	t.Parallel()
	intents := archive(overWatched+26, renewed(0))
	library, added, last := intents[:overWatched], intents[overWatched:overWatched+25], intents[overWatched+25]
	for name, before := range map[string]func(owner *node){
		"a list that is given again": func(owner *node) {
			owner.w.run(11 * time.Minute)
			owner.restartWithClock(0)
			owner.handOver(library...)
		},
		"real updates": func(owner *node) { owner.makeFindable(library...) },
		"keys from a fast clock": func(owner *node) {
			owner.restartWithClock(5 * time.Minute)
			owner.makeFindable(library...)
			owner.restartWithClock(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1)
			members, owner, reader := w.nodes[:1:1], w.addBehindNAT(), w.addBehindNAT()
			owner.makeFindable(library...)
			before(owner)
			owner.workDownTo(0)
			backups := backUp(members)
			records := owner.makeFindable(added...)
			restore(backups)
			owner.handOver(last)
			w.run(5 * time.Minute)
			for _, r := range records {
				reader.expect(r.Key(), r)
			}
		})
	}
}

// The later ones take all the places before the next check, and the holders have those.
func TestAnOwnerNoticesARestoreThoughItSignsManyVersionsRightAfterIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	members, owner := w.nodes[:12:12], w.addBehindNAT()
	for i := range overWatched + 1 {
		owner.save(renewed(i))
	}
	backups := backUp(members)
	owner.save(withdrawal(overWatched))
	restore(backups)
	owner.handOver(archive(overWatched, Intent{Withdraw: true})...)
	w.run(2 * time.Minute)
	members[1].expect(content(overWatched))
}

func TestAnOwnerNoticesASmallCommunitysRestoreThoughItAddsManyKeysRightAfterIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	members, owner, reader := w.nodes[:1:1], w.addBehindNAT(), w.addBehindNAT()
	backups := backUp(members)
	lost := owner.makeFindable(renewed(overWatched))
	restore(backups)
	owner.handOver(archive(overWatched, renewed(0))...)
	w.run(5 * time.Minute)
	reader.expect(content(overWatched), lost...)
}
