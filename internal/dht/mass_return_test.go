//go:build !race

package dht

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about what members conclude when most of them come back at once, and a fifth of all lie.

// stonewall has a member answer every comparison and every reader as one that is too busy.
func stonewall(_ *node, reply *wire.Packet) {
	switch reply.Body.(type) {
	case *wire.Compared, *wire.Answer:
		reply.Body = &wire.Refusal{Reason: wire.Busy}
	}
}

// The liars are the first whom each lists, since the others are still joining.
func TestMembersWhoAllComeBackOnEmptyDisksTakeNoFifthOfLiarsForTheirCommunity(t *testing.T) {
	t.Parallel()
	for _, size := range []int{28, 45} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, size)
			holders, liars, emptied := w.nodes[:5], w.nodes[5:5+size/5], w.nodes[5+size/5:]
			saved := holders[0].save(lasting(0, 1))
			kill(holders)
			kill(emptied)
			w.formIsland(liars)
			for i, n := range emptied {
				clear(n.saved)
				n.startWith(liars[i%len(liars)].contact, emptied[0].contact, emptied[1].contact)
				w.run(time.Second)
			}
			w.expectNoDenial(emptied, 2*time.Minute)
			for _, n := range holders {
				n.startWith(emptied[0].contact)
			}
			w.run(2 * time.Minute)
			// Among 45, those with records are no more than the liars could be. The operators have to end the loss.
			if size == 45 {
				emptied[0].forget(emptied[0])
				emptied[1].forget(emptied[1])
			}
			w.run(time.Minute)
			for _, n := range emptied[2:5] {
				n.expect(content(0), saved)
				n.expect(content(1))
			}
		})
	}
}

// No stranger has reached it yet, so it does not know that it will be a member.
func TestAMemberOnAnEmptyDiskTakesNoLiarsWordWhileItIsStillAClient(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 25)
	liars, emptied, reader := w.nodes[:5], w.nodes[5:8], w.nodes[5]
	w.nodes[24].save(lasting(0, 1))
	kill(w.nodes[5:])
	w.formIsland(liars)
	reader.sentTo = map[netip.AddrPort]bool{}
	reader.lets = func(from netip.AddrPort) bool { return reader.sentTo[from] }
	for _, n := range emptied {
		clear(n.saved)
		n.startWith(liars[0].contact, emptied[1].contact, emptied[2].contact)
	}
	if w.run(time.Second); reader.Role() != Client || reader.denies(content(0)) {
		t.Errorf("it is %v, or denies a saved key", reader.Role())
	}
}

// formIsland has liars say that they have stayed, hold nothing and know nobody else.
func (w *world) formIsland(liars []*node) {
	for _, n := range liars {
		n.kill()
		n.saved = map[Entry]string{}
		n.startWith(liars[0].contact)
	}
	w.rewrite(liars, vouch)
	w.run(30 * time.Second)
}

func TestAPowerCutLeavesNoDoubtThoughSomeHaveLeftAndAFifthSayThatTheyHaveMore(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		size  int
		lie   func(*node, *wire.Packet)
		after time.Duration
	}{{45, stonewall, 40 * time.Second}, {30, stonewall, 80 * time.Second}, {30, owe, 80 * time.Second}} {
		w := newWorld(t, c.size)
		liars, leavers, rest := w.nodes[:c.size/5], w.nodes[c.size/5:][:4], w.nodes[c.size/5+4:]
		saved := leavers[0].save(lasting(0, 1))
		w.run(time.Minute)
		w.rewrite(liars, c.lie)
		kill(leavers)
		kill(rest)
		w.run(30 * time.Second)
		for _, n := range rest {
			n.startWith(rest[0].contact, leavers[0].contact, liars[0].contact)
		}
		w.run(c.after)
		for i, n := range rest[:8] {
			n.expect(content(0), saved)
			n.expect(content(1 + i))
		}
	}
}

func TestThreeWhoStayedSettleTheRecordsOfAHomeOnBackupsThoughMoreSayThatTheyHaveMore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 25)
	liars, restored := w.nodes[:5], w.nodes[8:]
	owner := w.addBehindNAT()
	owner.save(lasting(0, 1))
	var backups []map[Entry]string
	for _, n := range restored {
		backups = append(backups, n.backup())
	}
	updated := owner.save(lasting(0, 2))
	owner.kill()
	w.rewrite(liars, stonewall)
	for i, n := range restored {
		n.restartOn(backups[i])
	}
	w.run(80 * time.Second)
	for _, n := range restored[:5] {
		n.expect(content(0), updated)
	}
}

// The eighth is the last to have joined, or the first to lapse after the return. It must be counted at once either way.
func TestEachOfEightWhoAreMissingAfterAPowerCutIsCounted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 19)
	w.add().start()
	w.run(time.Minute)
	c := club{w, w.nodes[12:], w.nodes[:12]}
	first := w.now.Add(time.Hour)
	for _, n := range c.evening {
		if e, _ := c.morning[0].roll.Get(n.contact.Position); e.Date().Before(first) {
			first = e.Date()
		}
	}
	kill(c.morning)
	c.evening[1].leaveFindable(lasting(0, 1))
	kill(c.evening)
	w.run(first.Add(membership.Lifetime - 3*time.Second).Sub(w.now))
	for _, n := range c.morning {
		n.start()
	}
	w.expectNoDenial(c.morning, time.Minute)
}
