//go:build !race

package dht

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const homeCap = 100_000

// restartedLibrary returns an owner that has saved intents and has just been started again, with the default cap.
func restartedLibrary(t *testing.T, members int, intents []Intent) *node {
	owner := newWorld(t, members).nodes[1]
	owner.handOver(intents...)
	owner.workDownTo(0)
	owner.adjust = func(cfg *Config) { cfg.UploadCap = homeCap }
	owner.restartOn(owner.saved)
	return owner
}

func TestALibraryThatTheCapCarriesDoesNotLapseAfterARestart(t *testing.T) {
	t.Parallel()
	// They fall due together, 70 s before they expire. Half of the cap renews 175 in that time, or 400 among fewer members.
	for _, c := range []struct{ members, keys int }{{30, 165}, {12, 320}} {
		owner := restartedLibrary(t, c.members, archive(c.keys, Intent{Lifetime: 2 * time.Minute, Renew: true}))
		for second := range 180 {
			if owner.w.run(time.Second); owner.publisher.Totals().Lapsed > 0 {
				t.Errorf("after %d s, %d of %d records have expired", second, owner.publisher.Totals().Lapsed, c.keys)
				break
			}
		}
		before := owner.Counters().Sent[wire.ForRenewal].Bytes
		owner.w.run(rpc.CapSpan)
		if rate := float64(owner.Counters().Sent[wire.ForRenewal].Bytes-before) / rpc.CapSpan.Seconds(); rate > homeCap*0.55 {
			t.Errorf("later renewals send %.0f bytes a second", rate)
		}
	}
}

func TestTheFirstRenewalsAfterARestartLeaveRoomForLookups(t *testing.T) {
	t.Parallel()
	owner := restartedLibrary(t, 24, archive(300, Intent{Lifetime: 2 * time.Minute, Renew: true}))
	other := owner.w.nodes[2].save(provide(-1))
	owner.w.run(50 * time.Second)
	for range 40 {
		owner.expectWithin(time.Second, content(-1), other)
		owner.w.run(time.Second)
	}
}

func TestLeasesDoNotHoldBackARenewal(t *testing.T) {
	t.Parallel()
	intents := archive(600, provide(0))
	owner := restartedLibrary(t, 12, append(intents, Intent{Key: content(-1), Lifetime: time.Minute, Renew: true}))
	for _, in := range intents {
		owner.lease(in.Key, record.Tracker, leaseAt(1, time.Hour))
	}
	for second := range 90 {
		if owner.w.run(time.Second); owner.publisher.Totals().Lapsed > 0 {
			t.Fatalf("after %d s the record has expired", second)
		}
	}
}

func TestALibraryThatHasTimeKeepsToHalfOfTheCapAfterARestart(t *testing.T) {
	t.Parallel()
	owner := restartedLibrary(t, 12, archive(3000, Intent{Lifetime: 20 * time.Minute, Renew: true}))
	owner.stop()
	owner.w.run(12 * time.Minute)
	owner.start()
	owner.w.run(rpc.CapSpan)
	before := owner.Counters().Sent[wire.ForRenewal].Bytes
	owner.w.run(rpc.CapSpan)
	if rate := float64(owner.Counters().Sent[wire.ForRenewal].Bytes-before) / rpc.CapSpan.Seconds(); rate > homeCap*0.55 || owner.Queued() == 0 {
		t.Errorf("renewals send %.0f bytes a second, and %d are left", rate, owner.Queued())
	}
}

func TestALibraryThatIsShortOfTimeKeepsToHalfOfTheCapAfterARestart(t *testing.T) {
	t.Parallel()
	owner := restartedLibrary(t, 30, archive(165, Intent{Lifetime: 2 * time.Minute, Renew: true}))
	owner.w.run(50 * time.Second)
	before := owner.Counters().Sent[wire.ForRenewal].Bytes
	owner.w.run(rpc.CapSpan)
	rate := float64(owner.Counters().Sent[wire.ForRenewal].Bytes-before) / rpc.CapSpan.Seconds()
	if t.Logf("renewals send %.0f bytes a second", rate); rate > homeCap*0.55 {
		t.Error("the first renewals take more than half of the cap")
	}
}

func TestALibraryDoesNotLapseAfterARestartWhileItsOwnerLooksUp(t *testing.T) {
	t.Parallel()
	owner := restartedLibrary(t, 22, archive(180, Intent{Lifetime: 2 * time.Minute, Renew: true}))
	other, lapsed := owner.w.nodes[2].save(provide(-1)), 0
	for end := owner.w.now.Add(3 * time.Minute); owner.w.now.Before(end); {
		next := owner.w.now.Add(time.Second / 6)
		owner.expect(content(-1), other)
		owner.w.run(max(next.Sub(owner.w.now), 0))
		lapsed = max(lapsed, owner.publisher.Totals().Lapsed)
	}
	if lapsed > 0 {
		t.Errorf("%d saved records have expired at once", lapsed)
	}
}

func TestAHundredKeysFollowAMoveWithinAMinuteAtTheDefaultCap(t *testing.T) {
	t.Parallel()
	intents := archive(100, offerAt(0, netip.IPv4Unspecified(), 1))
	owner := restartedLibrary(t, 40, intents)
	w := owner.w
	w.run(time.Minute)
	owner.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	for !slices.Contains(owner.nat.Addresses(), owner.contact.Addr) {
		w.step()
	}
	noticed := w.now
	w.run(time.Second)
	if owner.workDownTo(0); w.now.Sub(noticed) > time.Minute {
		t.Errorf("it took %v", w.now.Sub(noticed))
	}
	t.Logf("it took %v", w.now.Sub(noticed))
	for i := range intents {
		w.nodes[2].expectOffer(offerAt(i, owner.contact.Addr.Addr(), 1))
	}
}
