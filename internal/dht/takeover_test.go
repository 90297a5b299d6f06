//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAFounderThatHasLostItsStoreAsksBackThoseWhoCallOnIt(t *testing.T) {
	t.Parallel()
	for _, newcomerFirst := range []bool{false, true} {
		w := newWorld(t, 12)
		founder, saved := w.nodes[0], w.nodes[1].save(provide(0))
		founder.kill()
		clear(founder.saved)
		if newcomerFirst {
			// It knows no more of the network than the founder does.
			newcomer := w.add()
			w.cut(func(a, b *node) bool { return (a == founder || a == newcomer) && b != founder && b != newcomer })
			founder.start()
			newcomer.start()
			w.run(5 * time.Second)
			w.tap = nil
			w.run(time.Minute)
		} else {
			founder.start()
		}
		for began := w.now; w.now.Sub(began) < 15*time.Second; w.run(100 * time.Millisecond) {
			if r := founder.find(content(0)); errors.Is(r.Err, ErrNotFound) {
				t.Fatalf("after %v it says that a saved key has nothing", w.now.Sub(began))
			}
		}
		if founder.expect(content(0), saved); founder.Role() != Serving || !founder.has(saved) {
			t.Errorf("it is %v, and has the record: %t", founder.Role(), founder.has(saved))
		}
	}
}

// movedFounder returns a world in which a key is saved, or with all of too few members for that. The founder has then moved with its
// identity alone to where no member finds it. With named, the network file names the founder. Otherwise only links do.
func movedFounder(t *testing.T, members int, named bool) (w *world, founder, newcomer *node) {
	w = newWorld(t, members)
	founder, newcomer = w.nodes[0], w.add()
	if named {
		founder.adjust = func(cfg *Config) { cfg.Founders = []identity.Key{founder.contact.Key} }
		newcomer.adjust = founder.adjust
	}
	if members >= record.Quorum {
		w.nodes[1].save(provide(0))
	} else if r := w.nodes[1].await(w.nodes[1].Publish(w.now, provide(0))); len(w.holders(content(0))) < members {
		t.Fatalf("not all members hold the record: %v", r.Err)
	}
	founder.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	founder.restartOn(map[Entry]string{})
	return w, founder, newcomer.start()
}

func TestAFounderThatHasMovedWithoutItsStoreDoesNotMisleadANewcomer(t *testing.T) {
	t.Parallel()
	for _, members := range []int{4, 12} {
		w, founder, newcomer := movedFounder(t, members, true)
		expectNoDenial := func(lasts time.Duration) {
			t.Helper()
			for began := w.now; w.now.Sub(began) < lasts; w.run(time.Second) {
				if errors.Is(founder.find(content(0)).Err, ErrNotFound) || errors.Is(newcomer.find(content(0)).Err, ErrNotFound) {
					t.Fatalf("after %v a saved key is not found", w.now.Sub(began))
				}
			}
		}
		expectNoDenial(3 * time.Minute)
		founder.restartOn(founder.saved)
		expectNoDenial(3 * time.Minute)
		w.nodes[2].SetBootstrap([]wire.Contact{founder.contact})
		expectNoDenial(time.Minute)
		for _, n := range []*node{founder, newcomer} {
			if n.expect(content(1)); len(n.find(content(0)).Records) != 1 {
				t.Error("the key is not found once a member has followed the founder's name")
			}
		}
	}
}

// No timer may end the doubt, since the founder sees the same as in
// TestAFounderThatOnlyLinksNameDoesNotMisleadANewcomerAfterItHasMoved.
func TestAFounderWhoseCommunityIsGoneComesToSayThatAKeyHasNothing(t *testing.T) {
	t.Parallel()
	w, founder, newcomer := movedFounder(t, 2, true)
	w.nodes[1].kill()
	w.run(9 * time.Minute)
	if !founder.Lost() || !errors.Is(newcomer.find(content(1)).Err, ErrTimedOut) {
		t.Error("a key without records does not time out, or the founder does not report why")
	}
	founder.expectMissing()
	founder.forget(founder)
	w.run(50 * time.Second)
	newcomer.expect(content(1))
}

func TestAFounderThatIsLostCanBeginAgainWithANewIdentity(t *testing.T) {
	t.Parallel()
	w, founder, _ := movedFounder(t, 2, false)
	w.run(time.Minute)
	for _, n := range w.nodes {
		n.kill()
	}
	reborn := w.add()
	reborn.saved = founder.saved
	reborn.startWith()
	client := w.add().startWith(reborn.contact)
	w.run(time.Minute)
	client.expect(content(1))
}

func TestALostCommunitySavesAndShowsRecordsAndIsSureOnceItsOperatorStartsAnew(t *testing.T) {
	t.Parallel()
	w, founder, newcomer := movedFounder(t, 2, true)
	w.nodes[1].kill()
	for range record.Quorum - 2 {
		w.add().start()
	}
	w.run(2 * time.Minute)
	saved := newcomer.save(provide(2))
	for _, n := range []*node{founder, newcomer, w.addBehindNAT()} {
		n.expectWithin(time.Second, content(2), saved)
		began := w.now
		if r := n.find(content(1)); r.Reason != lookup.HoldersLost || w.now.Sub(began) > time.Second {
			t.Errorf("a key without records gave %v for the reason %v, after %v", r.Err, r.Reason, w.now.Sub(began))
		}
	}
	founder.forget(founder)
	w.run(time.Minute)
	founder.restartOn(founder.saved)
	newcomer.expect(content(1))
	founder.expect(content(1))
}

func TestANewcomerOfALostFounderDeniesNoSavedKeyInItsFirstSeconds(t *testing.T) {
	t.Parallel()
	w, founder, backup := firstDaysBackup(t, 9, nil)
	founder.contact.Addr = newMachine
	founder.restartOn(backup)
	w.run(15 * time.Second)
	newcomer := w.add().start()
	var calls []Call
	for range 100 {
		calls = append(calls, newcomer.Lookup(w.now, Query{Key: content(0)}))
		newcomer.drain()
		w.run(50 * time.Millisecond)
	}
	for i, call := range calls {
		if errors.Is(newcomer.await(call).Err, ErrNotFound) {
			t.Fatalf("lookup %d denies a saved key", i)
		}
	}
}

// The two see just what the first two members of a new community do, whose founder has a copied identity.
// For those "not found" would be right. The time-out is the safer.
func TestAFounderThatOnlyLinksNameDoesNotMisleadANewcomerAfterItHasMoved(t *testing.T) {
	t.Parallel()
	w, founder, newcomer := movedFounder(t, 12, false)
	for range 12 {
		w.run(2 * time.Minute)
		for _, n := range []*node{founder, newcomer} {
			if err := n.find(content(0)).Err; !errors.Is(err, ErrTimedOut) {
				t.Fatalf("the lookup of a saved key at %v ends with %v", n.contact.Addr, err)
			}
		}
	}
}

func TestAFounderWhoseOnlyCallersAreClientsComesToServe(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	founder, client := w.nodes[0], w.add()
	client.lets = func(from netip.AddrPort) bool { return from == founder.contact.Addr }
	client.start()
	w.run(15 * time.Second)
	if client.expect(content(0)); founder.Role() != Serving {
		t.Errorf("it is %v", founder.Role())
	}
}

func TestAKeyWhoseHoldersAreBeyondAPartitionIsNotCalledNotFound(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 90)
	nodes := w.closest(content(0))
	nodes[0].save(provide(0))
	w.run(time.Minute)
	away := slices.Concat(nodes[:40], w.holders(content(0)))
	w.cut(func(a, b *node) bool { return slices.Contains(away, a) != slices.Contains(away, b) })
	for _, reader := range nodes[80:] {
		if r := reader.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
			t.Fatalf("the lookup came to %v", r.Err)
		}
		w.run(20 * time.Second)
	}

	// What is published on this side is returned, and is not passed off as all that there is.
	saved := nodes[89].leaveFindable(provide(0))
	if r := nodes[88].find(content(0)); len(r.Records) != 1 || r.Records[0] != saved || r.Next.After == 0 {
		t.Errorf("the lookup gave %d records, the cursor %v and the error %v", len(r.Records), r.Next, r.Err)
	}
}

func TestALastSurvivorDoesNotStopServingWhenItJoinsAgainThroughItsClients(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	last, client := w.nodes[1], w.add()
	client.lets = func(from netip.AddrPort) bool { return from.Port() == last.contact.Addr.Port() }
	client.start()
	w.run(time.Minute)
	for _, n := range w.nodes[:12] {
		if n != last {
			n.kill()
		}
	}
	for began := w.now; w.now.Sub(began) < 10*time.Minute; w.run(100 * time.Millisecond) {
		if last.Role() == Joining {
			t.Fatalf("after %v it is joining", w.now.Sub(began))
		}
	}
}

func TestASignerThatHasBecomeAClientHandsItsRecordsBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	owner, signer := w.nodes[8], w.nodes[9]
	saved := owner.save(provide(0))
	owner.kill()
	signer.sentTo = map[netip.AddrPort]bool{}
	signer.lets = func(from netip.AddrPort) bool { return signer.sentTo[from] }
	if w.run(45 * time.Minute); signer.Role() != Client {
		t.Fatalf("behind a NAT it is %v", signer.Role())
	}
	for _, n := range w.nodes[:8] {
		n.kill()
		clear(n.saved)
	}
	for _, n := range w.nodes[:8] {
		n.start()
	}
	w.run(time.Minute)
	w.nodes[1].expect(content(0), saved)
}

func TestAFoundersFirstClientIsToldThatAKeyHasNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	founder, client := w.add().start(), w.add()
	client.lets = func(from netip.AddrPort) bool { return from == founder.contact.Addr }
	client.start()
	w.run(time.Second)
	client.expect(content(0))
}

func TestTwoFoundersWhoHaveLostTheirStoresDoNotStayAnIsland(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16)
	founders, saved := w.nodes[:2], w.nodes[5].save(provide(0))
	w.run(6 * time.Minute)
	kill(founders)
	w.cut(func(a, b *node) bool { return slices.Contains(founders, a) && !slices.Contains(founders, b) })
	for _, n := range founders {
		clear(n.saved)
		n.adjust = func(cfg *Config) { cfg.Founders = []identity.Key{founders[0].contact.Key, founders[1].contact.Key} }
		n.startWith(founders[0].contact, founders[1].contact)
	}
	w.run(40 * time.Second)
	w.tap = nil
	w.run(10 * time.Second)
	founders[0].expect(content(0), saved)
}

func TestFoundersOnEmptyDisksJoinEachOtherThoughOneIsOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8)
	var keys []identity.Key
	var contacts []wire.Contact
	for _, n := range w.nodes {
		keys, contacts = append(keys, n.contact.Key), append(contacts, n.contact)
	}
	kill(w.nodes)
	for _, n := range w.nodes[:7] {
		clear(n.saved)
		n.adjust = func(cfg *Config) { cfg.Founders = keys }
		n.startWith(contacts...)
	}
	w.run(30 * time.Second)
	for i, n := range w.nodes[:7] {
		if role := n.Role(); role != Serving {
			t.Errorf("founder %d is %v", i, role)
		}
	}
}

func TestAKeyWithoutRecordsIsNotFoundSoonAfterAllMembersHaveRestarted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 45)
	for i := range 60 {
		w.nodes[i%45].save(renewed(i))
	}
	w.run(25 * time.Second)
	for _, n := range w.nodes {
		n.stop()
	}
	w.run(20 * time.Second)
	for _, n := range w.nodes {
		n.adjust = func(cfg *Config) { cfg.UploadCap = 100_000 }
		n.start()
		w.run(50 * time.Millisecond)
	}
	w.run(5 * time.Second)
	for _, n := range w.nodes[:5] {
		n.expect(content(100))
	}
	w.run(2 * time.Minute)
	w.nodes[1].expect(content(100))
}

func TestMembersThatAreBackFromOnePauseWarnOfNoOverload(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16)
	other, paused := w.nodes[0], w.nodes[8:]
	pause := func() {
		for _, n := range paused {
			n.paused = true
		}
		w.run(9 * time.Second)
		for _, n := range paused {
			n.ReceiveLate(n.clock(), 9*time.Second, other.contact.Addr, nil)
			n.resume()
		}
		w.run(20 * time.Second)
	}
	if pause(); other.ep.Warnings.Some(other.clock()) {
		t.Error("they are taken for overloaded after one pause")
	}
	if pause(); !other.ep.Warnings.Some(other.clock()) {
		t.Error("they have not warned after a second")
	}
}

func TestAnOwnerThatIsCatchingUpOffersOneRecordAtATime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.nodes[1]
	for i := range 40 {
		owner.save(renewed(i))
	}
	// After an outage its holders are catching up too, and its offers stay in progress.
	w.repeat(10*time.Millisecond, func() {
		for _, n := range w.nodes {
			n.repairer.FallBehind()
		}
	})
	tap, offered := w.wiretap(), map[record.Key]bool{}
	w.tap = func(from *node, d Datagram) bool {
		if _, p := tap.open(from, d); p != nil && from == owner {
			if store, ok := p.Body.(*wire.Store); ok {
				offered[store.Record.Key()] = true
			}
		}
		return true
	}
	owner.stop()
	owner.start()
	owner.handOver(archive(40, offerAt(0, elsewhere, 1))...)
	if w.run(10 * time.Second); len(offered) != 1 {
		t.Errorf("it has offered %d records", len(offered))
	}
	if w.run(15 * time.Second); len(offered) < 2 {
		t.Error("it is still holding its records back")
	}
}

// returnersRead has most members come back to one holder of updates of all but the first few keys, which is slow to hand
// them over and may be too busy for readers. What it returns waits, and counts how many of 20 lookups give the version from before.
func returnersRead(t *testing.T, busy bool, unchanged int) func(time.Duration) (old, unconfirmed int) {
	const keys = 300
	w := newWorld(t, 56)
	holder, owner, away := w.nodes[0], w.nodes[1], w.nodes[9:56:56]
	var first []record.Record
	for i := range keys {
		first = append(first, owner.save(Intent{Key: content(i), Lifetime: 24 * time.Hour}))
	}
	kill(away)
	w.letRollsFall()
	w.run(40 * time.Minute)
	for i := unchanged; i < keys; i++ {
		owner.save(Intent{Key: content(i), Lifetime: 25 * time.Hour})
	}
	w.run(time.Minute)
	kill(w.nodes[1:9])
	w.intercept([]*node{holder}, func(x *exchange) {
		_, pull := x.request.(*wire.Pull)
		if _, get := x.request.(*wire.Get); pull || (busy && get) {
			x.reply.Body = &wire.Refusal{Reason: wire.Busy}
		}
	})
	refuse, codec := w.tap, w.wiretap().codec(holder)
	w.tap = func(from *node, d Datagram) bool {
		// Its own repairs stand for a sweep that has yet to come to these keys.
		if h, _ := codec.Peek(d.Data); from == holder && d.Purpose == wire.ForRepair && !h.Reply {
			return false
		}
		return refuse(from, d)
	}
	for _, n := range away {
		n.start()
	}
	w.run(90 * time.Second)
	return func(after time.Duration) (old, unconfirmed int) {
		w.run(after)
		for i := range 20 {
			r := away[i].find(content(i))
			if slices.Contains(r.Records, first[i]) {
				old++
			} else if slices.Contains(r.Unconfirmed, first[i]) {
				unconfirmed++
			}
		}
		return old, unconfirmed
	}
}

func TestAReaderGoesPastAHomeThatIsStillBeingHandedItsUpdates(t *testing.T) {
	t.Parallel()
	if old, unconfirmed := returnersRead(t, false, 0)(0); old+unconfirmed > 0 {
		t.Error("it was given an old version")
	}
}

// Two histories look alike to every reader and member. In one, the only holder of some updates refuses every request
// for minutes on end. In the other there are no updates, and a liar poses as that holder. So what the home has is
// unconfirmed, until the holder could have lapsed.
func TestOneBusyMemberWhoPosesAsAHolderHidesNoRecord(t *testing.T) {
	t.Parallel()
	read := returnersRead(t, true, 20)
	if found, unconfirmed := read(0); found+unconfirmed < 20 {
		t.Errorf("%d of 20 saved keys were shown", found+unconfirmed)
	}
	if found, _ := read(membership.Lifetime); found < 20 {
		t.Errorf("in the end %d of 20 saved keys were found", found)
	}
}

func TestNoOldVersionIsSettledWhileTheOnlyHolderOfTheUpdatesIsBusy(t *testing.T) {
	t.Parallel()
	if old, _ := returnersRead(t, true, 0)(0); old > 0 {
		t.Errorf("%d of 20 lookups settled on an old version", old)
	}
}

// The earlier members run and hold the record. No number of new ones may end the founder's doubt.
func TestAFounderWithoutItsStoreDeniesNoSavedKeyAmongEightNewMembers(t *testing.T) {
	t.Parallel()
	w, founder, newcomer := movedFounder(t, 12, true)
	w.nodes[1].save(renewed(0))
	for range record.Quorum - 2 {
		w.add().start()
	}
	w.run(2 * time.Minute)
	w.expectNoDenial(append(w.nodes[12:], founder), time.Hour)
	w.nodes[2].SetBootstrap([]wire.Contact{founder.contact})
	w.expectNoDenial(append(w.nodes[12:], founder), time.Minute)
	newcomer.expect(content(0), w.nodes[1].publisher.Latest(content(0)))
	newcomer.expect(content(1))
}
