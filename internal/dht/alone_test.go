//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/wire"
)

var newMachine = netip.MustParseAddrPort("10.9.9.8:7500")

// firstDaysBackup returns a founder that has died, and the backup that it made before its community came. That holds a key.
func firstDaysBackup(t *testing.T, others int, adjust func(*Config)) (w *world, founder *node, backup map[Entry]string) {
	w = newWorld(t, 1)
	founder = w.nodes[0]
	founder.stop()
	founder.adjust = adjust
	founder.start()
	w.run(time.Minute)
	founder.stop()
	backup = founder.backup()
	founder.start()
	for range others {
		w.add().start()
		w.run(50 * time.Millisecond)
	}
	w.run(2 * time.Minute)
	if r := w.nodes[1].await(w.nodes[1].Publish(w.now, provide(0))); len(w.holders(content(0))) < others {
		t.Fatalf("not all members hold the record: %v", r.Err)
	}
	founder.kill()
	return w, founder, backup
}

func TestAFounderThatIsRestoredElsewhereFromItsFirstDayDeniesNoSavedKey(t *testing.T) {
	t.Parallel()
	w, founder, backup := firstDaysBackup(t, 11, nil)
	founder.contact.Addr = newMachine
	founder.restartOn(backup)
	readers := []*node{founder, w.add().start()}
	w.expectNoDenial(readers, 3*time.Minute)
	founder.restartOn(founder.saved)
	w.expectNoDenial(readers, 3*time.Minute)
	w.nodes[2].SetBootstrap([]wire.Contact{founder.contact})
	w.run(time.Minute)
	for _, n := range readers {
		if n.expect(content(1)); len(n.find(content(0)).Records) != 1 {
			t.Error("the key is not found once a member has followed the founder's name")
		}
	}
}

func TestANewcomerDoesNotEndTheWaitOfAFounderThatIsRestoredFromItsFirstDay(t *testing.T) {
	t.Parallel()
	w, founder, backup := firstDaysBackup(t, 3, nil)
	newcomer := w.add()
	w.cut(func(a, b *node) bool { return (a == founder || a == newcomer) && b != founder && b != newcomer })
	founder.restartOn(backup)
	newcomer.start()
	w.run(3 * time.Second)
	call := founder.Lookup(w.now, Query{Key: content(0)})
	w.run(time.Second)
	w.tap = nil
	if errors.Is(founder.await(call).Err, ErrNotFound) {
		t.Error("it denies a saved key before its members have had the time to call")
	}
}

func TestALoneFounderThatRestartsWhereItWasHasNoDoubt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	founder := w.nodes[0]
	founder.contact.Addr = newMachine
	founder.SetLocal(w.now, []netip.AddrPort{newMachine})
	founder.drain()
	w.run(time.Minute)
	for range 2 {
		founder.restartOn(founder.saved)
		if w.run(10 * time.Second); founder.Lost() {
			t.Fatal("it takes its store for lost")
		}
	}
	newcomer := w.add().start()
	w.run(10 * time.Second)
	newcomer.expect(content(0))
}

func TestAFounderThatIsRestoredBehindAnotherRouterDeniesNoSavedKey(t *testing.T) {
	t.Parallel()
	w, founder, backup := firstDaysBackup(t, 11, func(cfg *Config) {
		cfg.Local = append(cfg.Local, netip.MustParseAddrPort("192.168.1.2:7500"))
	})
	founder.contact.Addr = newMachine
	founder.restartOn(backup)
	w.add().start()
	w.run(time.Minute)
	knownbug.Shows(t, "first-day-backup", errors.Is(founder.find(content(0)).Err, ErrNotFound), "a saved key is not found")
}

// startBeforeItsAddress restarts a peer on a machine that has no address yet. The function that it returns gives it one.
func (n *node) startBeforeItsAddress(saved map[Entry]string) (connect func()) {
	n.adjust = func(cfg *Config) { cfg.Local = nil }
	n.w.cut(func(a, b *node) bool { return a == n || b == n })
	n.restartOn(saved)
	return func() {
		n.adjust, n.w.tap = nil, nil
		n.SetLocal(n.w.now, []netip.AddrPort{n.contact.Addr})
		n.drain()
	}
}

func TestAFounderThatIsRestoredBeforeItsMachineHasAnAddressDeniesNoSavedKey(t *testing.T) {
	t.Parallel()
	for _, moves := range []bool{true, false} {
		for _, wait := range []time.Duration{3 * time.Second, time.Minute} {
			w, founder, backup := firstDaysBackup(t, 11, nil)
			if moves {
				founder.contact.Addr = newMachine
			}
			connect := founder.startBeforeItsAddress(backup)
			if w.run(wait); wait == time.Minute {
				w.expectNoDenial([]*node{founder}, 10*time.Second)
				founder.stop()
				connect = founder.startBeforeItsAddress(founder.saved)
				w.run(10 * time.Second)
			}
			connect()
			readers := []*node{founder, w.add().start()}
			w.expectNoDenial(readers, 2*time.Minute)
			founder.restartOn(founder.saved)
			w.expectNoDenial(readers, time.Minute)
		}
	}
}

func TestALoneFounderThatGetsItsAddressBackLateHasNoDoubt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	founder := w.nodes[0]
	founder.stop()
	connect := founder.startBeforeItsAddress(founder.saved)
	w.run(time.Minute)
	connect()
	newcomer := w.add().start()
	w.run(time.Minute)
	newcomer.expect(content(0))
}

// founderOfHomes returns a founder that has stopped, and holds the record of a friend behind a router.
func founderOfHomes(t *testing.T) (w *world, founder *node) {
	w = newWorld(t, 1)
	founder = w.nodes[0]
	friend := w.addBehindNAT()
	if r := friend.await(friend.Publish(w.now, provide(1))); len(w.holders(content(1))) == 0 {
		t.Fatalf("the founder does not hold the record: %v", r.Err)
	}
	w.run(time.Minute)
	founder.stop()
	return w, founder
}

func TestAFounderWhoseFriendsAreBehindRoutersHasNoDoubtAtANewAddress(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		w, founder := founderOfHomes(t)
		if founder.contact.Addr = newMachine; late {
			connect := founder.startBeforeItsAddress(founder.saved)
			w.run(3 * time.Second)
			connect()
		} else {
			founder.start()
		}
		friend := w.addBehindNAT()
		if w.run(time.Minute); founder.Lost() {
			t.Fatal("it takes its store for lost")
		}
		founder.expect(content(0))
		friend.expect(content(0))
	}
}

func TestAFounderThatIsRestoredFromWhenItsFriendsWereBehindRoutersDeniesNoSavedKey(t *testing.T) {
	t.Parallel()
	w, founder := founderOfHomes(t)
	backup := founder.backup()
	founder.start()
	for range 11 {
		w.add().start()
		w.run(50 * time.Millisecond)
	}
	w.run(2 * time.Minute)
	w.nodes[2].save(provide(0))
	w.nodes[1].kill()
	founder.kill()
	founder.contact.Addr = newMachine
	founder.restartOn(backup)
	w.run(time.Minute)
	knownbug.Shows(t, "first-day-backup", errors.Is(founder.find(content(0)).Err, ErrNotFound), "a saved key is not found")
}

func TestAFoundersWaitForItsMembersBeginsWithItsAddress(t *testing.T) {
	t.Parallel()
	w, founder, backup := firstDaysBackup(t, 3, nil)
	connect := founder.startBeforeItsAddress(backup)
	w.run(time.Minute)
	connect()
	newcomer := w.add()
	w.cut(func(a, b *node) bool { return (a == founder || a == newcomer) && b != founder && b != newcomer })
	newcomer.start()
	w.run(3 * time.Second)
	call := founder.Lookup(w.now, Query{Key: content(0)})
	w.run(time.Second)
	w.tap = nil
	if errors.Is(founder.await(call).Err, ErrNotFound) {
		t.Error("it denies a saved key before its members have had the time to call")
	}
}

// The founder stops doubting when it lists 8 members, before it has their records or the newcomer knows of them.
func TestANewcomerDeniesNoSavedKeyAsAMovedFounderFindsItsCommunity(t *testing.T) {
	t.Parallel()
	w, founder, newcomer := movedFounder(t, 12, true)
	w.run(time.Minute + 1850*time.Millisecond)
	w.nodes[2].SetBootstrap([]wire.Contact{founder.contact})
	denied := false
	for began := w.now; !denied && w.now.Sub(began) < 40*time.Second; w.run(100 * time.Millisecond) {
		founder.await(founder.Lookup(w.now, Query{Key: content(0)}))
		denied = errors.Is(newcomer.await(newcomer.Lookup(w.now, Query{Key: content(0)})).Err, ErrNotFound)
	}
	knownbug.Shows(t, "founder-rejoins", denied, "a saved key is not found")
}
