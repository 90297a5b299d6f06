//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// saveAll saves a new version for each intent.
func (n *node) saveAll(intents ...Intent) (records []record.Record) {
	n.w.Helper()
	for _, in := range intents {
		records = append(records, n.save(in))
	}
	return records
}

// findsAny reports whether a lookup gives one of these versions.
func (n *node) findsAny(versions ...record.Record) bool {
	return slices.ContainsFunc(versions, func(r record.Record) bool { return slices.Contains(n.find(r.Key()).Records, r) })
}

func TestAnOwnerChecksOnAListThatItWasGivenAgainOnABackup(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	members, owner := w.nodes[:12:12], w.addBehindNAT()
	const others = 31 // With the list's one key they fill the watch.
	owner.saveAll(archive(others+1, renewed(0))...)
	before, changed := owner.backup(), offerAt(others, elsewhere, 2)
	changed.Lifetime = 24 * time.Hour
	forgotten := owner.save(changed)
	backups := backUp(members)
	w.run(11 * time.Minute) // The version on the disk is then old enough to be signed anew at once.
	owner.restartOn(before)
	owner.handOver(renewed(others))
	w.run(30 * time.Second)
	if owner.workDownTo(0); members[1].findsAny(forgotten) {
		t.Fatal("the list has not replaced the later version")
	}
	restore(backups)
	owner.handOver(archive(others, offerAt(0, elsewhere, 3))...)
	w.run(time.Minute)
	members[2].expect(content(others), owner.recordOf(content(others)))
}

func TestAnOwnerNoticesARestoreThoughItUpdatesItsLatestListAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	members, owner := w.nodes[:12:12], w.addBehindNAT()
	withdrawn := owner.save(renewed(overWatched))
	owner.saveAll(archive(overWatched, renewed(0))...)
	backups := backUp(members)
	owner.save(withdrawal(overWatched))
	owner.saveAll(archive(overWatched, offerAt(0, elsewhere, 2))...)
	members[1].expect(content(overWatched))
	restore(backups)
	owner.handOver(archive(overWatched, offerAt(0, elsewhere, 3))...)
	w.run(2 * time.Minute)
	if members[2].findsAny(withdrawn) {
		t.Error("the lookup returned an offer whose withdrawal was saved")
	}
}

func TestAnOwnerOffersAllItsUpdatesAgainAfterASecondRestore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	members, owner := w.nodes[:12:12], w.addBehindNAT()
	intents := archive(overWatched, renewed(0))
	old := owner.saveAll(intents...)
	backups, copies := backUp(members), backUp(members) // A node writes to the one that it is restarted on.
	updates := owner.saveAll(intents...)
	restore(backups)
	w.run(2 * time.Minute)
	for _, update := range updates {
		members[1].expect(update.Key(), update)
	}
	restore(copies)
	w.run(2 * time.Minute)
	reader := w.addBehindNAT()
	if reader.findsAny(old...) {
		t.Error("a lookup returned the version before the saved one")
	}
}
