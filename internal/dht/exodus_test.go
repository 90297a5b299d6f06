//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"
)

func TestABriefRecordIsSavedInAHomeThatHasMostlyLeft(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60)
	owner := w.farthest(content(0))[0]
	kill(w.closest(content(0))[:20])
	w.run(time.Minute)
	r := owner.await(owner.Publish(owner.clock(), once(0, 10*time.Second)))
	if r.Err != nil {
		t.Fatalf("the call ended with %v and %d receipts", r.Err, len(r.Receipts))
	}
}

// The 34 who are left are the fewest that save.
func TestARestartedOwnerConfirmsALibraryThoughTwoFifthsOfTheMembersHaveLeft(t *testing.T) {
	t.Parallel()
	confirmLibrary(t, 34, 0)
}

// Its keys were saved before. The owner's own address is signed anew, and 28 cannot save that.
func TestARestartedOwnerConfirmsALibraryThoughHalfOfTheMembersHaveLeft(t *testing.T) {
	t.Parallel()
	confirmLibrary(t, 28, 1)
}

// confirmLibrary leaves so many of 56 members, and allows so many unsaved records.
func confirmLibrary(t *testing.T, left, allowed int) {
	const keys = 1000
	w := newWorld(t, 56)
	owner := w.nodes[1]
	var intents []Intent
	for i := range keys {
		intents = append(intents, Intent{Key: content(i), Lifetime: 24 * time.Hour, Renew: true})
	}
	owner.await(owner.Entrust(owner.clock(), intents))
	w.run(time.Minute)
	kill(w.nodes[left:])
	owner.stop()
	owner.adjust = func(cfg *Config) { cfg.UploadCap = 100_000 }
	owner.start()
	w.run(12 * time.Minute)
	if unsaved := owner.publisher.Totals().Unsaved; unsaved > allowed {
		t.Errorf("%d of %d keys are not confirmed", unsaved, keys)
	}
}

func TestMembersWhoWereWaitedOutAreWaitedForAgainOnceOneIsBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 90)
	owner, home := w.farthest(content(0))[0], w.closest(content(0))[:16]
	w.cut(func(a, b *node) bool { return a == owner && slices.Contains(home, b) })
	owner.save(provide(0))
	w.intercept(home[1:], func(x *exchange) { x.wait = 8 * time.Second })
	if r := owner.await(owner.Publish(owner.clock(), provide(0))); r.Err != nil || !w.signedByTheClosest(r) {
		t.Errorf("the call ended with %v, or passed over the slow", r.Err)
	}
}

// Such an owner counts as strained for good.
func TestAnOwnerOnASlowLineKeepsItsLibraryLive(t *testing.T) {
	t.Parallel()
	const keys = 500
	w := newWorld(t, 26)
	owner := w.addBehindNAT()
	var intents []Intent
	for i := range keys {
		intents = append(intents, Intent{Key: content(i), Lifetime: 10 * time.Minute, Renew: true})
	}
	owner.handOver(intents...)
	w.run(time.Minute)
	owner.delay = 600 * time.Millisecond
	for range 120 {
		if w.run(10 * time.Second); owner.publisher.Totals().Lapsed > 0 {
			t.Fatalf("%d of %d records have expired", owner.publisher.Totals().Lapsed, keys)
		}
	}
}
