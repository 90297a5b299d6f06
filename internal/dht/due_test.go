//go:build !race

package dht

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

func once(i int, lifetime time.Duration) Intent { return Intent{Key: content(i), Lifetime: lifetime} }

func TestRenewalsGoOnAsSoonAsAnOutageEnds(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner, intents := w.nodes[1], archive(20, Intent{Lifetime: 20 * time.Minute, Renew: true})
	owner.handOver(intents...)
	owner.workDownTo(0)
	w.cut(func(a, _ *node) bool { return a == owner })
	w.run(28 * time.Minute)
	w.tap = nil
	w.run(time.Minute)
	for _, in := range intents {
		if !owner.hasSaved(in.Key) || !w.nodes[2].has(owner.recordOf(in.Key)) {
			t.Fatal("a minute later a record is still not renewed")
		}
	}
}

func TestARecordThatExpiresInTheQueueIsNotCalledSaved(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	n := w.capped(func(Datagram, wire.Header) {})
	intents := archive(3800, Intent{Lifetime: time.Minute, Renew: true})
	n.handOver(intents...)
	// That is twice what the cap can carry.
	behind, renewals := false, map[int]int{}
	for range 15 {
		w.run(time.Minute)
		saved := 0
		for i, in := range intents {
			o, _ := n.Owns(in.Key)
			if o.Saved && !o.Record.Live(w.now) {
				t.Fatal("an expired record is called saved")
			} else if o.Saved {
				saved++
				renewals[i]++
			}
		}
		s := n.Status(w.now)
		if behind = s.Lapsed > 0; s.Owned-s.Unsaved > saved+1 {
			t.Fatalf("the status calls %d saved, and %d are", s.Owned-s.Unsaved, saved)
		}
	}
	if !behind || len(renewals) < len(intents)*9/10 {
		t.Errorf("%d of %d keys have had a turn, and the status says that renewals are behind: %t", len(renewals), len(intents), behind)
	}
}

func TestAmongFewMembersRecordsAreRenewedByTheirLifetimes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	owner, reader := w.nodes[1], w.nodes[2]
	owner.offerUnsaved(Intent{Key: content(0), Lifetime: 30 * time.Second, Renew: true}, ErrFewHolders)
	lasting := owner.offerUnsaved(renewed(1), ErrFewHolders)
	for range 60 {
		if w.run(10 * time.Second); reader.find(content(0)).Err != nil {
			t.Fatal("a renewed record has lapsed")
		}
	}
	reader.expect(content(1), lasting)
}

func TestWhenMostMembersAreOffAListIsPublishedWithinHalfOfTheCap(t *testing.T) {
	t.Parallel()
	const limit = 5 * rpc.MinCap
	for _, off := range []int{6, 8} {
		w := newWorld(t, 10)
		owner, reader := w.nodes[9], w.nodes[0]
		owner.adjust = func(cfg *Config) { cfg.UploadCap = limit }
		owner.restartOn(owner.saved)
		w.run(time.Minute)
		for _, n := range w.nodes[1 : 1+off] {
			n.kill()
		}
		w.run(40 * time.Second)
		intents := archive(200, renewed(0))
		owner.handOver(intents...)
		for range 6 {
			before := owner.Counters().Sent[wire.ForRenewal].Bytes
			w.run(rpc.CapSpan)
			rate := float64(owner.Counters().Sent[wire.ForRenewal].Bytes-before) / rpc.CapSpan.Seconds()
			if rate > limit*0.55 {
				t.Errorf("with %d off, the backlog sends %.0f bytes a second", off, rate)
			}
		}
		for _, in := range intents {
			if !reader.Holds(in.Key) {
				t.Fatalf("with %d off, %d keys are still queued", off, owner.Queued())
			}
		}
	}
}

func TestAnOfferForOnceDoesNotComeBackAfterAPause(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	n, intents := w.nodes[1], archive(20, once(0, 2*time.Minute))
	n.handOver(intents...)
	n.workDownTo(0)
	n.publisher.Reoffer(worldBegins)
	n.drain()
	n.paused = true
	w.run(3 * time.Minute)
	n.resume()
	w.run(30 * time.Second)
	for _, in := range intents {
		w.nodes[2].expect(in.Key)
	}
}

func TestAListForOnceExpiresAmongFewMembers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	owner := w.nodes[1]
	owner.handOver(once(0, 40*time.Second))
	w.run(10 * time.Second)
	first := owner.recordOf(content(0))
	w.nodes[2].expect(content(0), first)
	owner.restartOn(owner.saved)
	if w.run(9 * time.Minute); owner.recordOf(content(0)) != first {
		t.Error("it was signed again")
	}
}

func TestAListForOnceThatIsGivenAgainLastsAWholeLifetime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.nodes[1]
	owner.handOver(once(0, time.Minute))
	w.run(35 * time.Second)
	owner.handOver(once(0, time.Minute))
	w.run(55 * time.Second)
	w.nodes[2].expect(content(0), owner.recordOf(content(0)))
}

func TestAnOfferThatExpiresBeforeItsReceiptsComeIsNotSaved(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.nodes[1]
	owner.delay = 600 * time.Millisecond
	w.run(2 * time.Minute)
	if r := owner.await(owner.Publish(w.now, once(0, time.Second))); r.Err == nil && !r.Records[0].Live(w.now) {
		t.Error("an expired record is called saved")
	}
}

func TestARecordIsNeverSavedWithoutAnAddress(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 12, nil)
	owner := w.addAtHome(byPort)
	w.cut(func(a, _ *node) bool { return a == owner })
	w.after(14*time.Second, func() { w.tap = nil })
	in := offerAt(0, netip.IPv4Unspecified(), 1)
	in.Renew = false
	owner.start().save(in)
	w.nodes[2].expectOffer(offerAt(0, owner.contact.Addr.Addr(), 1))

	in.Addresses = [][]byte{append(append([]byte{0x29}, netip.IPv6Unspecified().AsSlice()...), 0x06, 0, 1)}
	if r := owner.await(owner.Publish(w.now, in)); !errors.Is(r.Err, ErrNotSaved) {
		t.Errorf("an offer at an IPv6 address that the node lacks ended with %v", r.Err)
	}
	w.nodes[2].expectOffer(offerAt(0, owner.contact.Addr.Addr(), 1))
}

func TestAnOfferWaitsForTheVoteOnAnAddressFromTheDisk(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 12, nil)
	owner := w.addAtHome(forwarded).start()
	owner.awaitServing()
	w.run(time.Minute)
	owner.contact.Addr = publicV4(99)
	owner.restartOn(owner.saved)
	in := offerAt(0, netip.IPv4Unspecified(), 1)
	in.Renew = false
	owner.save(in)
	w.nodes[2].expectOffer(offerAt(0, owner.contact.Addr.Addr(), 1))
}

func TestOneLiarWhoNamesAnotherAddressDoesNotHoldUpAPublish(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	liar, owner := w.nodes[3], w.addBehindNAT()
	w.run(5 * time.Minute)
	w.intercept([]*node{liar}, func(x *exchange) { x.reply.To = netip.MustParseAddrPort("10.9.9.9:7500") })
	var waited time.Duration
	for i := range 10 {
		w.run(7 * time.Second)
		owner.request(liar.contact, &wire.Ping{})
		w.run(3 * oneWay)
		began := w.now
		waited += owner.save(provide(i)).Issued().Sub(began)
	}
	if waited > 2*time.Second {
		t.Errorf("ten publishes waited %v before they signed", waited)
	}
}

func TestAMemberThatIsCutOffDoesNotCallItsRecordFindable(t *testing.T) {
	t.Parallel()
	for _, members := range []int{1, 4} {
		w := newPublicWorld(t, members, nil)
		owner, reader := w.nodes[0], w.addAtHome(byPort).start()
		w.run(2 * time.Minute)
		if r := owner.await(owner.Publish(w.now, renewed(0))); !errors.Is(r.Err, ErrFewHolders) {
			t.Fatalf("among %d members, a publish ended with %v", members, r.Err)
		}
		reader.expect(content(0), owner.recordOf(content(0)))
		w.cut(func(a, _ *node) bool { return a == owner })
		w.run(time.Second)
		for _, in := range []Intent{withdrawal(0), renewed(1), renewed(2)} {
			if r := owner.await(owner.Publish(w.now, in)); r.Err == nil || errors.Is(r.Err, ErrFewHolders) {
				t.Errorf("cut off from %d members, a publish ended with %v", members-1, r.Err)
			}
		}
	}
}

func TestNoCallIsAcknowledgedWhileTheDiskHasTheOfferThatItReplaced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.nodes[1]
	owner.save(offerAt(0, elsewhere, 1))
	slow, quick := offerAt(0, elsewhere, 2), offerAt(0, elsewhere, 3)
	slow.Renew, quick.Renew = false, false

	// The receipts for the first call are held up until the second has failed, since the disk is full by then.
	w.intercept(w.allBut(owner), func(x *exchange) {
		if store, ok := x.request.(*wire.Store); ok && slices.EqualFunc(store.Record.Addresses(), slow.Addresses, bytes.Equal) {
			x.wait = 2 * time.Second
		}
	})
	first := owner.Publish(w.now, slow)
	owner.drain()
	w.run(time.Second)
	owner.full = true
	if r := owner.await(owner.Publish(w.now, quick)); !errors.Is(r.Err, ErrDisk) {
		t.Fatalf("the second call ended with %v", r.Err)
	}
	if r := owner.await(first); r.Err != nil {
		t.Fatalf("the first call ended with %v", r.Err)
	}

	// It is acknowledged, so it stands, though the disk has taken nothing since.
	owner.full = false
	owner.restartOn(owner.saved)
	w.run(time.Minute)
	w.nodes[2].expectOffer(slow)
	w.run(20 * time.Minute)
	w.nodes[2].expect(content(0))
}

func TestTheLaterOfTwoOverlappingCallsStandsThoughTheDiskFillsOnceItIsSigned(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.nodes[1]
	owner.save(offerAt(0, elsewhere, 1))
	slow, quick := offerAt(0, elsewhere, 2), offerAt(0, elsewhere, 3)
	slow.Renew, quick.Renew = false, false
	w.intercept(w.allBut(owner), func(x *exchange) {
		store, ok := x.request.(*wire.Store)
		if ok && slices.EqualFunc(store.Record.Addresses(), slow.Addresses, bytes.Equal) {
			x.wait = 2 * time.Second
		}
	})
	first := owner.Publish(w.now, slow)
	owner.drain()
	w.run(time.Second)
	second := owner.Publish(w.now, quick)
	for owner.drain(); len(owner.unsynced) > 0; {
		w.step()
	}
	owner.full = true
	if r := owner.await(second); r.Err != nil {
		t.Fatalf("the second call ended with %v", r.Err)
	}
	owner.await(first)

	owner.full = false
	owner.restartOn(owner.saved)
	w.run(time.Minute)
	w.nodes[2].expectOffer(quick)
	w.run(20 * time.Minute)
	w.nodes[2].expect(content(0))
}

func TestWhatABusyNodeTurnsAwayItStillSeesTo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	n := w.capped(func(Datagram, wire.Header) {})
	n.save(renewed(0))
	for i := 1; n.ep.Delay(wire.ForPublish) <= maxDelay[wire.ForPublish]; i++ {
		n.Publish(w.now, provide(i))
		n.drain()
		w.run(10 * time.Millisecond)
	}
	if r := n.await(n.Publish(w.now, withdrawal(0))); !errors.Is(r.Err, ErrBusy) {
		t.Fatalf("the withdrawal ended with %v", r.Err)
	}
	w.run(4 * time.Minute)
	w.nodes[2].expect(content(0))
}

func TestTheOnlyMemberKeepsALibraryAlive(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 1, nil)
	w.addAtHome(byPort).start()
	w.run(time.Minute)
	w.nodes[0].handOver(archive(600, Intent{Lifetime: 2 * time.Minute, Renew: true})...)
	if w.run(5 * time.Minute); w.nodes[0].Status(w.now).Held < 600 {
		t.Errorf("%d of 600 records are live", w.nodes[0].Status(w.now).Held)
	}
}
