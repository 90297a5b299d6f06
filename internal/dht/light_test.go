//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// lightClient returns how to start one whose link names the given peers. It has a new key without work at each start.
func (w *world) lightClient(members int, peers []*node, inviter *node) (start func() *node) {
	n := w.add()
	n.adjust = func(cfg *Config) {
		cfg.Light, cfg.Members = true, members
		if inviter != nil {
			cfg.Inviter = inviter.contact.Key
		}
	}
	var given []wire.Contact
	for _, peer := range peers {
		given = append(given, wire.Contact{ID: identity.ID{Key: peer.contact.Key}, Addr: peer.contact.Addr})
	}
	return func() *node {
		for worked := true; worked; {
			_, _ = w.rand.Read(n.secret[:])
			n.contact.ID, worked = w.rules.Puzzle.Try(n.secret.Key())
		}
		return n.startWith(given...)
	}
}

func TestALightClientFindsRecordsAndIsOtherwiseSilent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	saved := w.nodes[9].save(renewed(0))
	n, sent := w.lightClient(30, w.nodes[:7], nil)(), 0
	w.tap = func(from *node, d Datagram) bool {
		if from == n {
			sent++
		}
		return true
	}
	for _, when := range []string{"before its first lookup", "between lookups"} {
		sent = 0
		w.run(11 * time.Minute)
		if sent > 0 {
			t.Errorf("it sent %d datagrams %s", sent, when)
		}
		n.expectWithin(time.Second, content(0), saved)
		n.expectWithin(time.Second, content(1))
	}
}

func TestALightClientAmongOnlySybilsRefusesToBeWrong(t *testing.T) {
	t.Parallel()
	w, mainland, _ := castaway(t, true)
	start := w.lightClient(40, slices.Concat(mainland[2:4], w.nodes[30:36]), mainland[2])
	for range 3 {
		n := start()
		for i := range 4 {
			if r := n.find(content(i)); !errors.Is(r.Err, errFewerThanLinked) {
				t.Fatalf("a lookup gave %v", r.Err)
			}
		}
	}
	mainland[3].startWith(mainland[9].contact)
	w.run(time.Minute)
	start().expect(content(0), mainland[9].publisher.Latest(content(0)))
}

func TestALightClientWorksInANetworkThatHasShrunk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	saved := w.nodes[9].save(renewed(0))
	// A census shows that two thirds are more than Sybils. It takes the inviter's word to believe in a tenth.
	w.lightClient(60, w.nodes[:7], nil)().expect(content(0), saved)
	for i := range 10 {
		w.lightClient(60, w.nodes[:7], nil)().expect(content(1 + i))
	}
	w.lightClient(400, w.nodes[:7], w.nodes[2])().expect(content(0), saved)
	if r := w.lightClient(400, w.nodes[:7], nil)().find(content(0)); !errors.Is(r.Err, errFewerThanLinked) {
		t.Errorf("without it, a lookup gave %v", r.Err)
	}
}

func TestALightClientOutlivesThePeersInItsLink(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	saved := w.nodes[9].save(renewed(0))
	start := w.lightClient(30, w.nodes[:2], nil)
	start().expect(content(0), saved)
	w.run(time.Second)
	kill(w.nodes[:2])
	start().expect(content(0), saved)
}

func TestALightClientKeepsItsMarksAndSoDoesTheNodeThatTakesItsDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	members, owner := slices.Clone(w.nodes), w.nodes[9]
	older := owner.save(provide(0))
	w.run(5 * time.Second)
	var restores []func()
	for _, m := range members {
		backup := m.backup()
		restores = append(restores, func() { m.saved = backup })
	}
	changed := provide(0)
	changed.Lifetime /= 2
	newer := owner.save(changed)
	start := w.lightClient(12, members[:7], nil)
	n := start()
	n.expect(content(0), newer)
	n.kill()

	// Every member goes back to the older version.
	kill(members)
	for i, m := range members {
		restores[i]()
		if m != owner {
			m.start()
		}
	}
	w.run(2 * time.Minute)
	showsOlder := func(n *node) bool {
		r := n.find(content(0))
		return slices.Contains(r.Records, older) || slices.Contains(r.Unconfirmed, older)
	}
	if !showsOlder(w.lightClient(12, members[:7], nil)()) {
		t.Fatal("the members do not have the older version")
	}
	w.run(35 * time.Minute) // They know that their disks are copies, and wait for the owner until it has lapsed.
	w.lightClient(12, members[:7], nil)().expect(content(0), older)
	if showsOlder(start()) {
		t.Error("after a restart, the light client went back to the older version")
	}
	minted := w.add()
	minted.saved = n.backup()
	minted.start().awaitServing()
	if showsOlder(minted) {
		t.Error("the node went back to an older version than it had returned while minting")
	}
}

func TestALightClientIsToldOfItsClock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	start := w.lightClient(12, w.nodes[:7], nil)
	w.nodes[12].offset = 3 * time.Hour
	if r := start().find(content(0)); !errors.Is(r.Err, publish.ErrClock) {
		t.Errorf("a lookup gave %v", r.Err)
	}
}

func TestALightClientOnASlowLinkLearnsToWait(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	saved := w.nodes[9].save(renewed(0))
	n := w.lightClient(30, w.nodes[:7], nil)()
	n.delay = 300 * time.Millisecond
	r := n.find(content(0))
	if !slices.Contains(r.Records, saved) || r.Cost.Bytes > 60_000 {
		t.Errorf("with round trips of 640 ms, a lookup gave %v for %d bytes", r.Err, r.Cost.Bytes)
	}
}

func TestALightClientIsNotFooledBySybilsWhoNameHonestIDsWhereNobodyIs(t *testing.T) {
	t.Parallel()
	w, mainland, _ := castaway(t, true)
	island := slices.Clone(w.nodes[len(mainland):][:10])
	w.intercept(island, func(x *exchange) {
		if found, ok := x.reply.Body.(*wire.Found); ok && !slices.Contains(island, x.asker) {
			for i, honest := range mainland[4:16] {
				found.Contacts = append(found.Contacts, wire.Contact{ID: honest.contact.ID, Addr: mainland[i%2].contact.Addr})
			}
		}
	})
	n := w.lightClient(40, island[:7], nil)()
	for i := range 12 {
		if r := n.find(content(i)); !errors.Is(r.Err, ErrTimedOut) {
			t.Fatalf("a lookup gave %v", r.Err)
		}
	}
}

func TestALightClientThatWatchesIsToldToLookAgainWithinAMinute(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8)
	n := w.lightClient(8, w.nodes[:7], nil)()
	call := n.Watch(n.clock(), content(0))
	n.drain()
	w.run(time.Minute)
	hints := len(n.results[call])
	n.Cancel(call)
	w.run(2 * time.Minute)
	if hints == 0 || len(n.results[call]) > hints {
		t.Errorf("it had %d hints while it watched, and %d in all", hints, len(n.results[call]))
	}
}

func TestALightClientFindsARecordWhileHalfOfASmallCommunityIsOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	saved := w.nodes[0].save(renewed(0))
	kill(w.nodes[6:])
	w.run(2 * time.Minute)
	w.nodes[1].expect(content(0), saved)
	w.lightClient(12, w.nodes[:6], w.nodes[1])().expect(content(0), saved)
}

func TestALightClientWithALinkToADozenMembersDoesNotTakeTwoForAll(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	w.nodes[0].save(renewed(0))
	kill(w.nodes[1:3])
	first := w.add().startWith()
	given := []*node{w.nodes[1], w.nodes[2], first, w.add().startWith(first.contact)}
	w.run(2 * time.Minute)
	if r := w.lightClient(12, given, w.nodes[1])().find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
		t.Errorf("a lookup of a saved key gave %v", r.Err)
	}
}

func TestALightClientWithoutACountWaitsForEachPeerThatItWasGiven(t *testing.T) {
	t.Parallel()
	w, mainland, _ := castaway(t, true)
	n := w.lightClient(0, slices.Concat(mainland[2:3], w.nodes[len(mainland):][:3]), nil)()
	if r := n.find(content(0)); !errors.Is(r.Err, errGivenSilent) {
		t.Errorf("a lookup of a saved key gave %v", r.Err)
	}
	mainland[2].startWith(mainland[9].contact)
	w.run(time.Minute)
	n.expect(content(0), mainland[9].publisher.Latest(content(0)))
}

func TestALightClientBesideItsInviterOnTheSmallSideOfAPartitionDeniesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 21)
	large := slices.Clone(w.nodes[8:])
	w.cut(func(a, b *node) bool { return slices.Contains(large, a) != slices.Contains(large, b) })
	w.run(time.Minute)
	large[0].save(renewed(0))
	if r := w.lightClient(21, w.nodes[:7], w.nodes[0])().find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
		t.Errorf("a lookup of a saved key gave %v", r.Err)
	}
}
