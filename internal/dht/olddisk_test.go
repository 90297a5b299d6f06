//go:build !race

package dht

import (
	"bytes"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func withdrawal(i int) Intent { return Intent{Key: content(i), Withdraw: true} }

// restartOn starts n again, on the given disk.
func (n *node) restartOn(saved map[Entry]string) {
	n.kill()
	n.saved = saved
	n.start()
}

func TestAnOfferThatGotTheNodesAddressAfterABackupFollowsItToAnother(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w := newWorld(t, 12)
		owner := w.addBehindNAT()
		owner.save(offerAt(0, elsewhere, 1))
		backup := owner.backup()
		owner.save(offerAt(0, netip.IPv4Unspecified(), 2))
		owner.kill()
		owner.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
		if restarts {
			// Its address record is replaced on the disk, and the key's turn has not come.
			owner.saved = maps.Clone(backup)
			maps.DeleteFunc(owner.saved, func(e Entry, _ string) bool { return e.Shelf == disk.Owned && e.Key == string(content(0).Append(nil)) })
			owner.start()
			w.run(time.Minute)
			owner.stop()
			maps.Copy(backup, owner.saved)
		}
		owner.restartOn(backup)
		w.run(4 * time.Minute)
		w.nodes[2].expectOffer(offerAt(0, owner.contact.Addr.Addr(), 2))
	}
}

func TestARestoreKeepsATypedAddressThatTheNodeHadLeftBefore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.addBehindNAT()
	owner.save(offerAt(0, elsewhere, 1))
	typed := offerAt(0, owner.contact.Addr.Addr(), 2)
	owner.stop()
	owner.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	owner.start()
	w.run(15 * time.Minute)
	backup := owner.backup()
	owner.save(typed)
	owner.restartOn(backup)
	w.run(10 * time.Minute)
	w.nodes[2].expectOffer(typed)
}

func TestAListThatIsGivenAgainAfterARestoreTakesEffect(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner, reader := w.nodes[1], w.nodes[2]
	owner.save(renewed(0))
	owner.save(renewed(1))
	owner.save(withdrawal(1))
	backup := owner.backup()
	owner.save(withdrawal(0))
	owner.save(renewed(1))

	owner.restartOn(backup)
	if owner.handOver(renewed(0), withdrawal(1)); owner.hasSaved(content(0)) || owner.hasSaved(content(1)) {
		t.Error("the disk's word passes for the holders'")
	}
	if owner.workDownTo(0); !owner.hasSaved(content(0)) || !owner.hasSaved(content(1)) {
		t.Error("the list is not saved")
	}
	reader.expect(content(0), owner.recordOf(content(0)))
	reader.expect(content(1))
}

func TestAnOldDiskIsCheckedAgainstTheHoldersUnasked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner, reader := w.nodes[1], w.nodes[2]
	owner.save(renewed(0))
	owner.save(renewed(1))
	fixed := offerAt(2, elsewhere, 1)
	fixed.Lifetime = 24 * time.Hour
	untouched := owner.save(fixed)
	home, backup := owner.contact.Addr, owner.backup()
	owner.save(withdrawal(1))
	owner.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	w.run(2 * time.Minute)

	owner.contact.Addr = home
	owner.restartOn(backup)
	w.run(time.Minute)
	reader.expectOffer(Intent{Key: content(0), Addresses: [][]byte{owner.multiaddr()}})
	if o, _ := owner.Owns(content(1)); o.Stands(w.now) {
		t.Error("it lists an offer that it has since withdrawn")
	}
	if reader.expect(content(2), untouched); !owner.hasSaved(content(2)) {
		t.Error("a version that the holders have confirmed is not saved")
	}
}

func TestALibraryIsConfirmedInSecondsAndItsOneForgottenUpdateIsFound(t *testing.T) {
	t.Parallel()
	const keys = 300
	w := newWorld(t, 12)
	owner, changed := w.nodes[1], offerAt(keys/2, elsewhere, 2)
	for i := range keys {
		owner.save(offerAt(i, elsewhere, 1))
	}
	backup := owner.backup()
	owner.save(changed)

	if owner.restartOn(backup); owner.hasSaved(changed.Key) {
		t.Fatal("the disk's offer passes for confirmed")
	}
	for began := w.now; owner.Queued() > 0; w.step() {
		o, _ := owner.Owns(changed.Key)
		if o.Saved && !bytes.Equal(o.Addresses[0], changed.Addresses[0]) {
			t.Fatal("an offer that has been replaced is called saved")
		}
		if w.now.Sub(began) > 20*time.Second {
			t.Fatalf("%d keys are still queued", owner.Queued())
		}
	}
	if s := owner.Status(w.now); s.Unsaved > 0 || s.Sent[wire.ForRenewal].Bytes+s.Sent[wire.ForRepair].Bytes > 500*keys {
		t.Errorf("%d are not saved, and it has sent %+v", s.Unsaved, s.Sent)
	}
}

func TestAnOwnerOnAnOldDiskUsesNoNumberTwice(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.nodes[1]
	owner.offset = 5 * time.Minute
	owner.restartOn(owner.saved)
	brief := offerAt(0, elsewhere, 1)
	brief.Lifetime = time.Minute
	owner.save(brief)
	backup := owner.backup()
	owner.offset = 0
	owner.restartOn(owner.saved)
	second := owner.save(offerAt(0, elsewhere, 2))

	owner.restartOn(backup)
	call := owner.Publish(owner.clock(), offerAt(0, elsewhere, 3))
	for owner.drain(); len(owner.results[call]) == 0; w.step() {
		if r := owner.recordOf(content(0)); r.Seq() == second.Seq() && r != second {
			t.Fatal("two versions have one number")
		}
	}
	if r := owner.await(call); r.Err != nil || r.Records[0].Seq() <= second.Seq() {
		t.Errorf("the update is not above the one before it: %v", r.Err)
	}
}

// unnamed returns a disk as the releases left it that did not write down whose it is.
func unnamed(saved map[Entry]string) map[Entry]string {
	delete(saved, Entry{Shelf: disk.Peers, Key: "whose"})
	return saved
}

func TestANewIdentityMakesTheOffersOfAnOldStoreItself(t *testing.T) {
	t.Parallel()
	for _, age := range []func(map[Entry]string) map[Entry]string{maps.Clone[map[Entry]string], unnamed} {
		w := newWorld(t, 12)
		old, heir := w.nodes[1], w.add()
		old.save(renewed(0))
		old.kill()
		if heir.restartOn(age(old.backup())); heir.hasSaved(content(0)) || heir.contacts() > 0 {
			t.Error("it takes the other's record or lists for its own")
		}
		w.run(time.Minute)
		heir.restartOn(heir.saved)
		w.run(time.Minute)
		mine := func(r record.Record) bool { return r.Owner() == heir.contact.Key }
		if !slices.ContainsFunc(w.nodes[2].find(content(0)).Records, mine) {
			t.Error("the new peer has not published the offer")
		}
		if s := heir.Status(w.now); s.Owned != 2 || s.Unsaved > 0 {
			t.Errorf("it has %d records, of which %d are not saved", s.Owned, s.Unsaved)
		}
	}
}

func TestAnotherNetworksStoreIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	n, rules := w.nodes[1], w.rules
	rules.Name = "another"
	for _, saved := range []map[Entry]string{n.backup(), unnamed(n.backup())} {
		var entries []Entry
		for e, value := range saved {
			entries = append(entries, Entry{Shelf: e.Shelf, Key: e.Key, Value: value})
		}
		cfg := Config{Rules: rules, Self: n.contact.ID, Keys: identity.NewKeyring(n.secret), Out: new(Output)}
		if _, err := New(w.now, cfg, slices.Values(entries)); !errors.Is(err, ErrOtherNetwork) {
			t.Errorf("the error is %v", err)
		}
	}
}

func TestAFailedWithdrawalIsTriedAgainThoughTheStoreIsLost(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 12, nil)
	owner := w.addAtHome(byPort).start()
	w.run(time.Minute)
	owner.save(renewed(0))
	owner.restartOn(map[Entry]string{})
	w.run(time.Minute)
	w.cut(func(a, _ *node) bool { return a == owner })
	if r := owner.await(owner.Publish(w.now, withdrawal(0))); !errors.Is(r.Err, ErrNotSaved) {
		t.Fatalf("the withdrawal ended with %v", r.Err)
	}
	w.run(15 * time.Minute)
	owner.restartOn(owner.saved)
	w.tap = nil
	w.run(time.Minute)
	w.nodes[2].expect(content(0))
}

func TestACallWithAFastClockDoesNotSpoilItsKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.nodes[1]
	before := owner.save(renewed(0))
	owner.offset = 3 * time.Hour
	owner.restartOn(owner.saved)
	if r := owner.await(owner.Publish(owner.clock(), offerAt(0, elsewhere, 1))); r.Err == nil || owner.recordOf(content(0)) != before {
		t.Errorf("it has signed by a clock that its peers refuse: %v", r.Err)
	}
	owner.offset = 0
	owner.restartOn(owner.saved)
	w.run(time.Minute)
	w.nodes[2].expectOffer(offerAt(0, elsewhere, 1))
}

func TestAFolderThatAFastClockHasSpoiledRecovers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner, reader := w.nodes[1], w.nodes[2]
	var spoilt []Owned
	// Earlier releases signed whatever the clock said, marked that, and held it.
	spoil := func(in Intent) {
		owner.save(in)
		r := owner.signAt(w.now.Add(3*time.Hour), in)
		owner.reader.Marks.Assume(r)
		owner.server.Put(w.now, storage.Copy{Record: r, Point: w.pointOf(r.Key())})
		spoilt = append(spoilt, Owned{Intent: in, Record: r, Saved: true})
	}
	spoil(renewed(0))
	spoil(renewed(1))
	owner.env.SetClockState(env.ClockUnchecked)
	for _, o := range spoilt {
		owner.publisher.Assume(o)
	}
	saved := map[Entry]string{}
	for e := range owner.Snapshot(AtOnce) {
		saved[Entry{Shelf: e.Shelf, Key: e.Key}] = e.Value
	}
	owner.restartOn(saved)

	owner.save(withdrawal(1))
	reader.expect(content(1))
	if w.run(time.Minute); !owner.hasSaved(content(0)) || !owner.has(owner.recordOf(content(0))) {
		t.Error("the offer is not saved, or the owner still holds the spoilt version")
	}
	owner.expect(content(0), owner.recordOf(content(0)))
}

func TestAWithdrawalThatWasAskedForByASlowClockOutlastsItsCorrection(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, time.Minute} {
		w := newWorld(t, 12)
		owner := w.nodes[1]
		owner.save(renewed(0))
		owner.offset = -time.Hour
		owner.restartOn(map[Entry]string{})
		w.run(wait)
		owner.handOver(withdrawal(0))
		w.run(30 * time.Second)
		owner.offset = 0
		owner.restartOn(owner.saved)
		w.run(time.Minute)
		w.nodes[2].expect(content(0))
	}
}

func TestAWithdrawalThatMetAFullDiskIsWrittenOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.nodes[1]
	owner.save(renewed(0))
	owner.full = true
	owner.await(owner.Publish(w.now, renewed(1)))
	if r := owner.await(owner.Publish(w.now, withdrawal(0))); !errors.Is(r.Err, ErrDisk) {
		t.Fatalf("the withdrawal ended with %v", r.Err)
	}
	w.run(15 * time.Minute)
	owner.full = false
	w.run(2 * time.Second)
	owner.restartOn(owner.saved)
	w.run(time.Minute)
	w.nodes[2].expect(content(0))
}

func TestWhatIsNewDoesNotWaitForALibraryToBeConfirmed(t *testing.T) {
	t.Parallel()
	const keys = 200
	w := newWorld(t, 12)
	owner, library := w.nodes[1], archive(keys, renewed(0))
	owner.handOver(library...)
	owner.workDownTo(0)
	owner.adjust = func(cfg *Config) { cfg.UploadCap = rpc.MinCap }
	owner.restartOn(owner.saved)
	owner.handOver(library...)
	owner.handOver(withdrawal(0), renewed(keys), renewed(keys+1), renewed(keys+2), renewed(keys+3))
	w.run(25 * time.Second)
	for _, i := range []int{0, keys, keys + 1, keys + 2, keys + 3} {
		if !owner.hasSaved(content(i)) {
			t.Errorf("key %d waits among %d", i, owner.Queued())
		}
	}
}

func TestAnOfferThatIsLearnedFromTheHoldersFollowsAMove(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.nodes[1]
	owner.save(offerAt(0, netip.IPv4Unspecified(), 1))
	backup := owner.backup()
	owner.save(offerAt(0, netip.IPv4Unspecified(), 2))
	owner.restartOn(backup)
	w.run(time.Minute)
	owner.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	w.run(3 * time.Minute)
	w.nodes[2].expectOffer(offerAt(0, owner.contact.Addr.Addr(), 2))
}

// A version does not say which addresses were filled in. The peer's last address record tells its own from the user's server.
func TestAnOfferThatWasChangedAtAnotherAddressFollowsABackupToAThird(t *testing.T) {
	t.Parallel()
	second, third := netip.MustParseAddrPort("10.9.9.7:7500"), netip.MustParseAddrPort("10.9.9.8:7500")
	learned := func(given netip.Addr) [][]byte {
		w := newWorld(t, 12)
		owner := w.nodes[1]
		owner.save(offerAt(0, netip.IPv4Unspecified(), 1))
		backup := owner.backup()
		owner.contact.Addr = second
		w.run(3 * time.Minute)
		owner.save(offerAt(0, given, 2))
		owner.kill()
		owner.contact.Addr = third
		owner.restartOn(backup)
		w.run(15 * time.Minute)
		return w.nodes[2].find(content(0)).Records[0].Addresses()
	}
	if got := learned(elsewhere); !bytes.Equal(got[0], offerAt(0, elsewhere, 2).Addresses[0]) {
		t.Errorf("an address that the user gave has become %x", got)
	}
	if got := learned(netip.IPv4Unspecified()); !bytes.Equal(got[0], offerAt(0, third.Addr(), 2).Addresses[0]) {
		t.Errorf("the offer is renewed with %x, and not with the node's address", got)
	}
	typed := learned(second.Addr())[0]
	if bytes.Equal(typed, offerAt(0, third.Addr(), 2).Addresses[0]) {
		t.Error("an address that the user gave is replaced, since it was the node's own too")
	}
}

func TestAnOfferThatIsLearnedFromTheHoldersFollowsABackupToAnotherAddress(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.nodes[1]
	owner.save(offerAt(0, netip.IPv4Unspecified(), 1))
	owner.stop()
	backup := owner.backup()
	owner.start().awaitServing()
	owner.save(offerAt(0, netip.IPv4Unspecified(), 2))
	owner.kill()
	owner.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	owner.restartOn(backup)
	w.run(4 * time.Minute)
	w.nodes[2].expectOffer(offerAt(0, owner.contact.Addr.Addr(), 2))
}

func TestASnapshotTakesAFullStoreInPieces(t *testing.T) {
	t.Parallel()
	const records = 1000
	w := newWorld(t, 8)
	for i := range records {
		w.nodes[1].save(provide(i))
	}
	held, sincePiece, largest := 0, 0, 0
	for e := range w.nodes[0].Snapshot(func(take func()) { sincePiece = 0; take() }) {
		if e.Shelf == disk.Held {
			held, sincePiece, largest = held+1, sincePiece+1, max(largest, sincePiece+1)
		}
	}
	if held < records || held > records+len(w.nodes) || largest > records/3 {
		t.Errorf("it has %d copies, and took %d at once", held, largest)
	}
}

func TestAnOwnerRemembersWhenItsOfferForOnceEndsThoughALaterCallFailed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.nodes[1]
	saved := owner.save(Intent{Key: content(0), Lifetime: time.Hour})
	w.cut(func(a, _ *node) bool { return a == owner })
	owner.await(owner.Publish(owner.clock(), Intent{Key: content(0), Lifetime: 20 * time.Second}))
	for _, when := range []string{"before", "after"} {
		if o, _ := owner.Owns(content(0)); !o.Ends.Equal(saved.Expires()) {
			t.Errorf("%s a restart it ends at %v, and its last version at %v", when, o.Ends, o.Record.Expires())
		}
		owner.stop()
		owner.start()
	}
}

func TestABackupAtAThirdAddressWaitsToLearnOfTheSecondHoweverLongThatTakes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner := w.addBehindNAT()
	owner.save(offerAt(0, netip.IPv4Unspecified(), 1))
	backup := owner.backup()
	owner.contact.Addr = netip.MustParseAddrPort("10.9.9.7:7500")
	w.run(3 * time.Minute)
	owner.save(offerAt(0, netip.IPv4Unspecified(), 2))
	owner.kill()
	owner.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	slowUntil := w.now.Add(30 * time.Second)
	w.intercept(w.nodes[:12], func(x *exchange) {
		if get, ok := x.request.(*wire.Get); ok && get.Point == w.pointOf(record.AddressOf(owner.contact.Key)) && w.now.Before(slowUntil) {
			x.reply.Body = &wire.Refusal{Reason: wire.Busy}
		}
	})
	owner.restartOn(backup)
	w.run(5 * time.Minute)
	w.nodes[2].expectOffer(offerAt(0, owner.contact.Addr.Addr(), 2))
}
