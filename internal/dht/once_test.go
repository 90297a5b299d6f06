//go:build !race

package dht

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestASavedOfferForOnceStandsThoughAShorterOneHasFailed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.nodes[1]
	owner.save(Intent{Key: content(0), Lifetime: time.Hour})
	w.cut(func(a, _ *node) bool { return a == owner })
	for range 2 {
		owner.await(owner.Publish(owner.clock(), Intent{Key: content(0), Lifetime: 20 * time.Second}))
		w.run(time.Minute)
		if o, _ := owner.Owns(content(0)); !o.Stands(w.now) || o.Lifetime != time.Hour {
			t.Fatalf("its owner has an offer for %v, and lists it: %t", o.Lifetime, o.Stands(w.now))
		}
	}
}

// The failed call's version is the later one, and a member's own copy of it spreads by repair.
func TestAFailedCallDoesNotEndTheOfferForOnceThatWasSavedBeforeIt(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts ", restarts), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 12)
			owner, earlier, later := w.nodes[1], offerAt(0, netip.IPv4Unspecified(), 1), offerAt(0, elsewhere, 2)
			earlier.Renew, earlier.Lifetime, later.Renew, later.Lifetime = false, time.Hour, false, 20*time.Second
			saved := owner.save(earlier)
			w.cut(func(a, _ *node) bool { return a == owner })
			if owner.await(owner.Publish(owner.clock(), later)).Err == nil {
				t.Fatal("the call has not failed")
			}
			if owner.contact.Addr = netip.MustParseAddrPort("10.9.9.7:7500"); restarts {
				owner.stop()
				owner.start()
			}
			w.cut(func(_, _ *node) bool { return false })
			w.run(5 * time.Minute)
			r := w.nodes[2].find(content(0))
			if len(r.Records) != 1 || !r.Records[0].Expires().Equal(saved.Expires()) || fmt.Sprint(r.Records[0].Addresses()) != fmt.Sprint(offerAt(0, owner.contact.Addr.Addr(), 1).Addresses) {
				t.Fatalf("the lookup gave %d records and %v, and not the offer as it was saved", len(r.Records), r.Err)
			}
			if o, _ := owner.Owns(content(0)); !o.Saved {
				t.Errorf("its owner does not call it saved: %v", o.Err)
			}
			w.run(time.Hour)
			w.nodes[2].expect(content(0))
		})
	}
}

func TestAFailedOfferForOnceIsNotMadeAfterARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.addBehindNAT()
	w.cut(func(a, _ *node) bool { return a == owner })
	owner.await(owner.Publish(owner.clock(), once(0, time.Hour)))
	owner.stop()
	w.cut(func(_, _ *node) bool { return false })
	owner.start()
	w.run(5 * time.Minute)
	w.nodes[2].expect(content(0))
}

func TestAFailedCallAfterARestoreDoesNotBringBackAWithdrawnOffer(t *testing.T) {
	t.Parallel()
	for _, first := range []Intent{provide(0), renewed(0)} {
		w := newWorld(t, 12)
		owner := w.addBehindNAT()
		owner.save(first)
		backup := owner.backup()
		owner.save(withdrawal(0))
		// The key's turn has not come when the line drops.
		w.tap = func(from *node, d Datagram) bool { return from != owner || d.Purpose != wire.ForRenewal }
		owner.restartOn(backup)
		w.run(20 * time.Second)
		w.cut(func(a, _ *node) bool { return a == owner })
		if owner.await(owner.Publish(owner.clock(), once(0, 20*time.Second))).Err == nil {
			t.Fatal("the call has not failed")
		}
		w.tap = nil
		w.run(5 * time.Minute)
		w.nodes[2].expect(content(0))
	}
}

// standsAfterRestore replaces a renewed offer with a briefer one, restores a backup from before that after a time,
// and reports whether readers get an offer when the briefer one is long over.
func standsAfterRestore(t *testing.T, renew bool, after time.Duration) bool {
	w := newWorld(t, 12)
	owner := w.addBehindNAT()
	owner.save(Intent{Key: content(0), Lifetime: 10 * time.Minute, Renew: true})
	backup := owner.backup()
	owner.save(Intent{Key: content(0), Lifetime: time.Minute, Renew: renew})
	w.run(after)
	owner.restartOn(backup)
	w.run(15 * time.Minute)
	return len(w.nodes[2].find(content(0)).Records) > 0
}

func TestARestoreDoesNotBringBackAnOfferForOnceThatHasExpired(t *testing.T) {
	t.Parallel()
	if standsAfterRestore(t, false, 2*time.Minute) {
		t.Error("it is renewed")
	}
}

func TestARestoreKeepsRenewingAnOfferThatWasMadeBriefer(t *testing.T) {
	t.Parallel()
	if !standsAfterRestore(t, true, 0) {
		t.Error("it has expired")
	}
}

func TestARestoreDoesNotRenewAnOfferForOnceThatIsStillLive(t *testing.T) {
	t.Parallel()
	if standsAfterRestore(t, false, 0) {
		t.Error("it is renewed")
	}
}

func TestARestoreRenewsAnOfferThatWasMadeBrieferAndHasExpired(t *testing.T) {
	t.Parallel()
	if !standsAfterRestore(t, true, 2*time.Minute) {
		t.Error("it has ended")
	}
}

func TestARestoreRenewsAChangedOfferThatHasExpiredUnlessItWasForOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.addBehindNAT()
	offer := func(i int, port byte, renew bool) Intent {
		in := offerAt(i, elsewhere, port)
		in.Lifetime, in.Renew = time.Minute, renew
		return in
	}
	owner.save(offer(0, 1, true))
	owner.save(offer(1, 1, true))
	backup := owner.backup()
	changed := owner.save(offer(0, 2, true))
	owner.save(offer(1, 2, false))
	owner.stop()
	w.run(2 * time.Minute)
	owner.restartOn(backup)
	w.run(5 * time.Minute)
	if r := w.nodes[2].find(content(0)); len(r.Records) != 1 || fmt.Sprint(r.Records[0].Addresses()) != fmt.Sprint(changed.Addresses()) {
		t.Errorf("the lookup gave %d records and %v, and not the offer as it was changed", len(r.Records), r.Err)
	}
	w.nodes[2].expect(content(1))
}

func TestAnOfferForOnceLastsAsLongAsItWasSavedForAfterARestore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.addBehindNAT()
	owner.save(Intent{Key: content(0), Lifetime: 10 * time.Minute, Renew: true})
	backup := owner.backup()
	saved := owner.save(once(0, 10*time.Minute))
	for range 2 {
		owner.restartOn(backup)
		w.run(4 * time.Minute)
		w.nodes[2].expect(content(0), saved)
	}
	w.run(3 * time.Minute)
	w.nodes[2].expect(content(0))
}

// The numbers are still ahead of the clock, so they say nothing of how long a version was to live.
func TestARestoreAfterAFastClockWasCorrectedTellsRenewedOffersFromThoseForOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.addBehindNAT()
	brief := func(i int, renew bool) Intent {
		return Intent{Key: content(i), Lifetime: 20 * time.Second, Renew: renew}
	}
	owner.stop()
	owner.offset = 3 * time.Minute
	owner.start()
	owner.save(brief(0, true))
	owner.save(brief(1, true))
	backup := owner.backup()
	owner.stop()
	owner.offset = 0
	owner.start()
	owner.save(brief(0, true))
	owner.save(brief(1, false))
	owner.stop()
	w.run(25 * time.Second)
	owner.restartOn(backup)
	w.run(5 * time.Minute)
	for i, want := range []int{1, 0} {
		if r := w.nodes[2].find(content(i)); len(r.Records) != want {
			t.Errorf("key %d has %d records, and the lookup gave %v", i, len(r.Records), r.Err)
		}
	}
}

func saysRenewed(r record.Record) bool { return r.Claims()[0].Lifetime > 0 }

func TestQuickOffersForOnceDoNotRunAheadOfTheClock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner, until := w.nodes[1], w.now.Add(time.Hour)
	for range 50 {
		if r := owner.save(once(0, until.Sub(w.now))); saysRenewed(r) || r.Issued().After(owner.clock()) || r.Expires().Before(until) {
			t.Fatalf("at %v it has signed one from %v to %v, for once: %t", owner.clock(), r.Issued(), r.Expires(), !saysRenewed(r))
		}
	}
}

func TestOverlappingOffersDoNotRunAheadOfTheClock(t *testing.T) {
	t.Parallel()
	for _, longest := range []bool{false, true} {
		w := newWorld(t, 12)
		owner, lifetime := w.nodes[1], time.Hour
		if longest {
			lifetime = w.rules.MaxLifetime
		}
		var last record.Record
		for range 20 {
			began := owner.clock()
			var calls []Call
			for i := range 4 {
				calls = append(calls, owner.Publish(began, Intent{Key: content(0), Lifetime: lifetime, Renew: i >= 2}))
			}
			for i, call := range calls {
				result := owner.await(call)
				if result.Err != nil {
					t.Fatal(result.Err)
				}
				r := result.Records[0]
				if r.Issued().After(began.Add(20*time.Millisecond)) || !r.Supersedes(last) {
					t.Fatalf("at %v it has signed one that is dated %v", began, r.Issued())
				}
				if late := r.Expires().UnixMilli() - began.Add(lifetime).UnixMilli(); late < 0 || late > 20 {
					t.Fatalf("it expires %d ms later than was asked", late)
				}
				if last = r; saysRenewed(r) != (i >= 2) {
					t.Fatalf("call %d does not say whether it is for once", i)
				}
			}
		}
		w.nodes[2].expect(content(0), last)
	}
}
