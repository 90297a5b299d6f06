//go:build !race

package dht

import (
	"errors"
	"maps"
	"net/netip"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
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

// Its new address shows that it is not where it was the only member.
func TestAFounderOnADiskImageOfItsFirstDayDeniesNoSavedKey(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		w, founder, image := firstDaysBackup(t, 11, nil)
		delete(image, disk.Copied(false))
		founder.contact.Addr = newMachine
		if late {
			founder.startBeforeItsAddress(image)
			w.run(10 * time.Second)
			connect := founder.startBeforeItsAddress(founder.saved)
			w.run(10 * time.Second)
			connect()
		} else {
			founder.restartOn(image)
		}
		readers := []*node{founder, w.add().start()}
		w.expectNoDenial(readers, 2*time.Minute)
		founder.restartOn(founder.saved)
		w.expectNoDenial(readers, time.Minute)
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
	w.expectNoDenial([]*node{founder, w.nodes[len(w.nodes)-1]}, 10*time.Minute)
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

// Its disk may be an image from before other members came, which its friends need not have heard of.
func TestAFounderWhoseFriendsAreBehindRoutersIsLostAtANewAddressUntilItsOperatorSpeaks(t *testing.T) {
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
		if w.run(time.Minute); !founder.Lost() {
			t.Fatal("it takes its disk for all that the community has")
		}
		if r := friend.find(content(1)); len(r.Records)+len(r.Unconfirmed) != 1 {
			t.Errorf("the record that it holds is not shown: %v", r.Err)
		}
		founder.forget(founder)
		w.run(time.Minute)
		founder.expect(content(0))
		friend.expect(content(0))
	}
}

// An image has the identity's mark that it is unused, and shows no more than its own disk would that it is a copy.
func TestAFounderOnAnImageDeniesNoSavedKeyAtANewAddress(t *testing.T) {
	t.Parallel()
	for _, has := range []string{"an unused identity", "a client's record", "an earlier release's store"} {
		t.Run(has, func(t *testing.T) {
			w := newWorld(t, 1)
			founder := w.nodes[0]
			if has == "a client's record" {
				w, founder = founderOfHomes(t)
				w.nodes[1].kill()
				founder.start()
			}
			w.run(time.Minute)
			image := maps.Clone(founder.saved)
			for range 11 {
				w.add().start()
				w.run(50 * time.Millisecond)
			}
			w.run(2 * time.Minute)
			w.nodes[2].save(provide(0))
			founder.kill()
			founder.contact.Addr = newMachine
			founder.adjust = func(cfg *Config) { cfg.Unused = has == "an unused identity" }
			if has == "an earlier release's store" { // The first ones kept no addresses.
				delete(image, Entry{Shelf: disk.Peers, Key: "lineage"})
				delete(image, Entry{Shelf: disk.Peers, Key: aloneAtKey})
			}
			founder.restartOn(image)
			w.run(time.Second)
			founder.restartOn(founder.saved)
			readers := []*node{founder, w.add().start()}
			w.expectNoDenial(readers, 3*time.Minute)
		})
	}
}

func TestAnUnusedIdentityFoundsACommunityAtEachStartWhereItWas(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	founder := w.nodes[0]
	founder.adjust = func(cfg *Config) { cfg.Unused = true }
	founder.restartOn(map[Entry]string{})
	w.run(time.Minute)
	founder.restartOn(founder.saved)
	newcomer := w.add().start()
	w.run(time.Minute)
	newcomer.expect(content(0))
}

func TestANewIdentityInAFoundersFolderFindsItsCommunity(t *testing.T) {
	t.Parallel()
	for _, cutOff := range []bool{false, true} {
		w := newWorld(t, 12)
		founder, owner := w.nodes[0], w.nodes[1]
		w.run(time.Minute)
		founder.stop()
		w.run(time.Minute)
		owner.save(provide(0))

		heir := w.add()
		heir.saved, heir.results = maps.Clone(founder.saved), map[Call][]Result{}
		heir.adjust = func(cfg *Config) { cfg.Unused = true }
		if cutOff {
			w.cut(func(a, b *node) bool { return a == heir || b == heir })
		}
		heir.startWith()
		w.run(time.Second)
		heir.kill()
		heir.startWith()
		w.expectNoDenial([]*node{heir}, time.Minute)
		w.tap = nil
		w.run(2 * time.Minute)
		if r := heir.find(content(0)); len(r.Records) != 1 {
			t.Errorf("cut off at first: %t; a saved key gives %v", cutOff, r.Err)
		}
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
	w.expectNoDenial([]*node{founder, w.add().start()}, 10*time.Minute)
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

func TestANewcomerDeniesNoSavedKeyAsAMovedFounderFindsItsCommunity(t *testing.T) {
	t.Parallel()
	for timing := range 12 {
		w, founder, newcomer := movedFounder(t, 12, true)
		w.run(time.Minute + 1850*time.Millisecond + time.Duration(timing*430)*time.Millisecond)
		w.nodes[2].SetBootstrap([]wire.Contact{founder.contact})
		var calls []Call
		for began := w.now; w.now.Sub(began) < 40*time.Second; w.run(100 * time.Millisecond) {
			calls = append(calls, newcomer.Lookup(w.now, Query{Key: content(0)}))
			newcomer.drain()
		}
		for i, call := range calls {
			if errors.Is(newcomer.await(call).Err, ErrNotFound) {
				t.Fatalf("at timing %d, lookup %d denies a saved key", timing, i)
			}
		}
		newcomer.expect(content(1))
	}
}

// Such a store has no seal, so nothing shows that it is not a backup from before the other members came.
func TestALoneFounderOfAnEarlierReleaseIsLostUntilItsOperatorSpeaks(t *testing.T) {
	t.Parallel()
	anHourAgo := strconv.FormatInt(worldBegins.Add(-time.Hour).UnixMilli(), 10)
	for name, c := range map[string]struct{ key, value string }{
		"where it was":          {aloneAtKey, "10.0.0.1 192.168.1.2"},
		"on another machine":    {aloneAtKey, "10.7.7.7"},
		"that was lost":         {"lost-since", anHourAgo},
		"that is lost no more":  {"lost-until", anHourAgo},
		"that had no addresses": {"passes", "16"},
	} {
		w := newWorld(t, 1)
		founder := w.nodes[0]
		founder.stop()
		delete(founder.saved, Entry{Shelf: disk.Peers, Key: "lineage"})
		founder.saved[Entry{Shelf: disk.Peers, Key: c.key}] = c.value
		for life := range 4 {
			founder.restartOn(founder.saved)
			w.run(time.Second)
			if founder.Lost() != (life < 2) {
				t.Errorf("at start %d, a founder %s is lost: %t", life, name, founder.Lost())
			}
			if life == 1 {
				founder.forget(founder)
			}
		}
		if strings.HasPrefix(c.key, "lost") && founder.saved[Entry{Shelf: disk.Peers, Key: c.key}] != "" {
			t.Errorf("a founder %s still has %q", name, c.key)
		}
	}
}
