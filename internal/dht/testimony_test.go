//go:build !race

package dht

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about the promise that a key is not found only if every member who may have saved it is accounted
// for, and by more than liars could say by themselves.

// vouch has a member tell the others that it was always there and has no doubt.
func vouch(_ *node, reply *wire.Packet) {
	if c, ok := reply.Body.(*wire.Compared); ok {
		*c = wire.Compared{CaughtUp: true, ServedAgo: 1, Radius: c.Radius, Kept: c.Kept, Parts: c.Parts}
	}
}

// backdate has it say instead that members have been on for longer than any record lives.
func backdate(n *node, reply *wire.Packet) {
	vouch(n, reply)
	if c, ok := reply.Body.(*wire.Compared); ok {
		c.GapAgo = uint32(100 * time.Hour / time.Second)
	}
}

// owe has it say that it was always there, and has copies to hand over.
func owe(_ *node, reply *wire.Packet) {
	if c, ok := reply.Body.(*wire.Compared); ok {
		*c = wire.Compared{CaughtUp: true, Owing: true, ServedAgo: 1, Radius: c.Radius}
	}
}

// eveningHasSaved returns a club that is off, and whose evening's members have saved a key by themselves.
func eveningHasSaved(t *testing.T) club {
	c := newClub(t)
	c.letRollsFall()
	c.switchTo(c.evening, 2*time.Hour)
	c.evening[1].save(lasting(0, 1))
	c.switchTo(nil, 9*time.Hour)
	return c
}

func TestOneLiarCannotMakeTheMorningsMembersDenyWhatTheEveningsHaveSaved(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(*node, *wire.Packet){"vouch": vouch, "backdate": backdate} {
		for _, liars := range []int{1, 4} {
			t.Run(fmt.Sprint(name, liars), func(t *testing.T) {
				t.Parallel()
				c := eveningHasSaved(t)
				c.rewrite(c.morning[11-liars:], lie)
				c.switchOn(c.morning)
				c.expectUnsettled(c.morning[:3], content(0))
				c.run(40 * time.Minute)
				c.expectUnsettled(c.morning[:3], content(0))
			})
		}
	}
}

func TestAFifthOfLiarsCannotMakeALargeClubDenyWhatItsEveningHasSaved(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	c := club{w, w.nodes[:16:16], w.nodes[16:40:40]}
	c.letRollsFall()
	c.switchTo(c.evening, 2*time.Hour)
	c.evening[1].save(lasting(0, 1))
	c.rewrite(c.morning[16:], vouch)
	c.switchTo(c.morning, time.Hour)
	c.expectUnsettled(c.morning[:3], content(0))
}

// Ten liars are a quorum by themselves. The evening's members may have saved any key, so none may be denied.
func TestAFifthOfLiarsCannotSpeakForAShiftOfALargeClub(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 50)
	c, liars := club{w, w.nodes[:22:22], w.nodes[22:40:40]}, w.nodes[40:]
	kill(c.morning)
	c.run(45 * time.Minute)
	saved := c.evening[1].save(lasting(0, 1))
	kill(c.evening)
	c.rewrite(liars, func(n *node, reply *wire.Packet) {
		vouch(n, reply)
		withhold(n, reply)
	})
	c.run(35 * time.Minute)
	for _, n := range c.morning {
		n.startWith(liars[0].contact, liars[1].contact, c.evening[0].contact)
	}
	c.expectUnsettled(c.morning[:1], content(1))
	c.run(2 * time.Minute)
	newcomer := c.add().startWith(c.morning[0].contact, c.morning[1].contact)
	c.run(2 * time.Minute)
	c.expectUnsettled(append(c.morning[:3:3], newcomer), content(1))
	c.switchOn(c.evening)
	c.run(2 * time.Minute)
	for _, n := range append(c.morning[:3:3], newcomer) {
		n.expect(content(0), saved)
		n.expect(content(1))
	}
}

func TestAFifthWhoStayedOnSpeakForAFewWhoHaveLeftALargeClub(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 50)
	c := club{w, w.nodes[:3], w.nodes[3:40]}
	kill(w.nodes[:40])
	c.run(45 * time.Minute)
	for _, n := range c.morning {
		n.startWith(w.nodes[40].contact, c.morning[0].contact, c.morning[1].contact)
	}
	c.run(3 * time.Minute)
	for i, n := range c.morning[:8] {
		n.expect(content(i))
	}
}

// The liars have signed too, and say that they were on all night.
func TestFourWhoHaveSavedWithFourLiarsAreWaitedFor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	c, liars := club{w, w.nodes[:8:8], w.nodes[4:20:20]}, w.nodes[4:8]
	c.letRollsFall()
	c.switchTo(c.evening, 2*time.Hour)
	c.evening[1].save(lasting(0, 1))
	c.switchTo(nil, time.Hour)
	w.formIsland(liars)
	for _, n := range w.nodes[8:] {
		n.startWith(w.nodes[8].contact, w.nodes[9].contact, liars[0].contact)
	}
	w.expectNoDenial(w.nodes[8:], 40*time.Minute)
}

func TestALiarThatIsTheOnlyBootstrapPeerOnIsNotTakenAtItsWord(t *testing.T) {
	t.Parallel()
	c := eveningHasSaved(t)
	c.rewrite(c.morning[10:], vouch)
	for _, n := range c.morning {
		n.startWith(c.morning[10].contact, c.evening[0].contact, c.evening[1].contact)
	}
	c.run(5 * time.Minute)
	c.expectUnsettled(c.morning[:3], content(0))
}

func TestAFounderThatIsAlwaysOnSpeaksForTheNight(t *testing.T) {
	t.Parallel()
	c := newClub(t)
	c.addBehindNAT()
	founder := c.evening[0]
	kill(c.nodes[1:20])
	c.run(9 * time.Hour)
	for _, n := range c.morning {
		n.adjust = func(cfg *Config) { cfg.Founders = []identity.Key{founder.contact.Key} }
		n.startWith(founder.contact, c.morning[0].contact, c.morning[1].contact, c.morning[2].contact)
	}
	c.run(2 * time.Minute)
	for _, n := range c.morning {
		n.expect(content(0))
	}
}

func TestOneLiarCannotMakeALostFounderDenyASavedKey(t *testing.T) {
	t.Parallel()
	w, founder, newcomer := movedFounder(t, 12, true)
	liar := w.add()
	w.rewrite([]*node{liar}, vouch)
	liar.start()
	w.run(5 * time.Minute)
	readers := []*node{founder, newcomer, w.add().start(), w.add().start()}
	w.expectNoDenial(readers, 3*time.Minute)
}

func TestHalfOfAClubDeniesNothingThatTheOtherHalfHasSavedWithNewcomers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	host := w.nodes[9]
	c := club{w, w.nodes[6:12:12], w.nodes[:6:6]}
	earlier := c.addBehindNAT().save(lasting(2, 1))
	w.letRollsFall()
	c.switchTo(c.evening, 2*time.Hour)
	for range 3 {
		w.add().startWith(host.contact)
	}
	w.run(5 * time.Minute)
	saved := host.save(lasting(0, 1))
	c.switchTo(c.morning, 9*time.Hour)
	// The doubt outlasts a restart of all, and leaves the records settled.
	for range 2 {
		c.expectUnsettled(c.morning[:3], content(0))
		c.morning[1].expect(content(2), earlier)
		c.switchTo(c.morning, time.Minute)
	}
	c.switchOn(c.evening)
	c.morning[1].expect(content(0), saved)
}

func TestADoubtEndsOnceTooFewAreMissingToHaveSavedAnything(t *testing.T) {
	t.Parallel()
	c := newClub(t)
	c.switchTo(c.nodes[8:], 9*time.Hour)
	c.run(time.Hour)
	c.expectUnsettled(c.morning[:3], content(0))
	c.nodes[7].startWith(c.morning[0].contact)
	c.run(time.Minute)
	for _, n := range c.nodes[7:] {
		n.expect(content(0))
	}
}

// Both histories send the nine the same datagrams, and a power cut must not leave a home in doubt for half an hour.
func TestRecentDiskImagesLookLikeAPowerCutUntilAnotherHolderIsBack(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{false, true} {
		w := newWorld(t, 12)
		w.run(30 * time.Minute)
		owner, back := w.nodes[11], w.nodes[:9]
		older := owner.save(lasting(0, 1))
		w.run(time.Minute)
		var images []map[Entry]string
		for _, n := range back {
			images = append(images, maps.Clone(n.saved))
		}
		latest := older
		if restored {
			latest = owner.save(lasting(0, 2))
		}
		kill(w.nodes)
		for i, n := range back {
			n.restartOn(images[i])
		}
		w.run(2 * time.Minute)
		if !restored {
			back[1].expect(content(0), older)
			back[1].expect(content(1))
		}
		w.nodes[9].start()
		w.run(10 * time.Second)
		back[1].expect(content(0), latest)
	}
}

// Most replicas say that their records may be old, so the reader needs three whose records are not.
func TestMembersWhoMissAFewOthersStillOutweighThoseWhoPoseAsHavingBeenAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 14)
	saved := w.nodes[11].save(lasting(0, 1))
	c := club{w, nil, w.nodes[:7]}
	c.switchTo(c.morning, 2*time.Hour)
	c.expectUnsettled(c.morning[:1], content(1))
	w.rewrite(c.morning[3:], func(_ *node, reply *wire.Packet) {
		if a, ok := reply.Body.(*wire.Answer); ok {
			a.Outdated = true
		}
	})
	c.morning[1].expect(content(0), saved)
}

func TestALiarThatHadLapsedAndOwesForEverIsWaitedForOnlyAsLongAsAnyOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	c := club{w, nil, w.nodes}
	c.switchTo(nil, 2*time.Hour)
	w.rewrite(w.nodes[9:], owe)
	c.switchOn(c.morning)
	c.run(33 * time.Minute)
	for _, n := range w.nodes[:9] {
		n.expect(content(0))
	}
}

// After a restart a member has heard nobody. The two liars are then a quarter of those who have spoken, and not of all.
func TestLiarsWhoAreHeardFirstCannotMakeALostIslandDenyASavedKey(t *testing.T) {
	t.Parallel()
	w, founder, newcomer := movedFounder(t, 11, true)
	island := []*node{founder, newcomer}
	for range 10 {
		island = append(island, w.add().start())
	}
	w.run(3 * time.Minute)
	liars := []*node{w.add(), w.add()}
	w.rewrite(liars, vouch)
	lie := w.tap
	for _, liar := range liars {
		liar.start()
	}
	w.run(3 * time.Minute)
	w.tap = func(from *node, d Datagram) bool {
		a, b := slices.Index(island, from), slices.Index(island, w.at(d.To))
		return (a < 0 || b < 0 || a/4 == b/4) && lie(from, d)
	}
	kill(island)
	for _, n := range island {
		n.start()
	}
	w.run(2 * time.Minute)
	w.tap = lie
	w.expectNoDenial(island[:4], 3*time.Minute)
}
