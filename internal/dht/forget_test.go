//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/replication"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about the promise that an operator can end the wait for members who are gone for good.

func (n *node) forget(members ...*node) {
	n.w.Helper()
	for _, member := range members {
		if err := n.await(n.Forget(n.clock(), member.contact.Key)).Err; err != nil {
			n.w.Fatal(err)
		}
	}
}

func (n *node) expectMissing(members ...*node) {
	n.w.Helper()
	missing := n.Missing()
	unlisted := func(member *node) bool { return !slices.Contains(missing, member.contact.Key) }
	if len(missing) != len(members) || slices.ContainsFunc(members, unlisted) {
		n.w.Fatalf("it misses %d members, want %d particular ones", len(missing), len(members))
	}
}

// Until they are forgotten, they look like members who keep other hours.
func TestAClubsRecordsSettleThoughEightMembersHaveLeftForGood(t *testing.T) {
	t.Parallel()
	c := newClub(t)
	saved := c.evening[1].save(lasting(0, 1))
	kill(c.evening)
	c.run(time.Hour)
	c.morning[1].expect(content(0), saved)
	c.switchTo(c.morning, time.Hour)
	c.run(2 * time.Hour)
	c.expectUnsettled(c.morning[:3], content(0), saved)

	// The others have joined through this one, and take its word.
	organiser := c.morning[0]
	organiser.expectMissing(c.evening...)
	organiser.forget(c.evening...)
	organiser.expectMissing()
	for range 2 {
		c.run(3 * time.Minute)
		for _, n := range c.morning {
			n.expect(content(0), saved)
			n.expect(content(1))
		}
		kill(c.morning)
		c.run(9 * time.Hour)
		for _, n := range c.morning {
			n.startWith(organiser.contact)
		}
	}
}

func TestAMemberThatIsStillListedCanBeForgotten(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	gone, rest := w.nodes[:5], w.nodes[5:]
	c := club{w, gone, rest}
	c.switchTo(rest, 13*time.Minute)
	c.expectUnsettled(c.morning[:1], content(0))
	for _, n := range rest {
		n.expectMissing(gone...)
		n.forget(gone...)
	}
	c.morning[0].expect(content(0))
	c.run(time.Hour)
	c.switchTo(rest, time.Hour)
	c.morning[0].expect(content(0))
}

func TestForgettingIsRefusedForAMemberThatAnswersAndIsVoidOnceItDoes(t *testing.T) {
	t.Parallel()
	c := newClub(t)
	n, member := c.morning[0], c.nodes[1]
	refusals := map[identity.Key]error{member.contact.Key: replication.ErrHeardLately, {1}: replication.ErrStranger}
	for key, want := range refusals {
		if err := n.await(n.Forget(n.clock(), key)).Err; !errors.Is(err, want) || !errors.Is(err, ErrInvalid) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	others := c.nodes[9:]
	c.switchTo(others, time.Hour)
	n.forget(member)
	member.startWith(n.contact)
	c.run(2 * time.Minute)
	c.switchTo(others, time.Hour)
	n.expectMissing(c.nodes[:9]...)
}

// The folders look like backups from before an update that only the one who has left still has.
func TestAClubWhoseFoldersHaveAllMovedSettlesOnceItsLeaverIsForgotten(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	leaver, c := w.nodes[9], club{w, nil, w.nodes[:9]}
	saved := leaver.save(lasting(0, 1))
	c.switchTo(nil, 10*time.Hour)
	for _, n := range c.morning {
		n.restartOn(n.backup())
	}
	c.run(2 * time.Minute)
	c.expectUnsettled(c.morning[:3], content(0), saved)
	c.morning[0].forget(leaver)
	c.run(3 * time.Minute)
	for _, n := range c.morning {
		n.expect(content(0), saved)
		n.expect(content(1))
	}
}

// Two of the evening's nine have left or lost their disks, and the other seven still have what all have signed for.
func TestMembersWhoAreForgottenOrHaveForgottenStillCountAmongTheSigners(t *testing.T) {
	t.Parallel()
	for _, left := range []bool{true, false} {
		c := eveningHasSaved(t)
		on, two := c.morning, c.evening[7:]
		if !left {
			on = slices.Concat(on, two)
			clear(two[0].saved)
			clear(two[1].saved)
		}
		c.switchOn(on)
		if left {
			c.morning[0].forget(two...)
		}
		c.expectNoDenial(c.morning, 40*time.Minute)
		c.switchTo(on, time.Hour)
		c.expectNoDenial(c.morning, 2*time.Minute)
	}
}

// Nobody has been off, so only the roll keeps the nine who are left from saving.
func TestForgettingTakesMembersOffTheRoll(t *testing.T) {
	t.Parallel()
	for _, anew := range []bool{false, true} {
		c := newClub(t)
		founder, member, gone := c.evening[0], c.evening[1], c.morning
		kill(gone)
		c.run(45 * time.Minute)
		founder.expectMissing(gone...)
		for range 6 {
			founder.forget(gone[0], gone[1])
		}
		c.run(3 * time.Minute)
		founder.leaveFindable(provide(0))
		member.leaveFindable(provide(1))
		if anew {
			founder.forget(founder)
		} else {
			founder.forget(gone[2:]...)
		}
		founder.expectMissing()
		founder.restartOn(founder.saved)
		c.run(3 * time.Minute)
		founder.save(provide(2))
		member.save(provide(3))
		member.expect(content(4))
	}
}

func TestMembersWhoAreStillListedCanBeTakenOffTheRollAndAreBackOnItOnceHeard(t *testing.T) {
	t.Parallel()
	c := newClub(t)
	n, gone := c.evening[1], c.morning
	c.switchTo(c.evening, time.Minute)
	n.leaveFindable(provide(0))
	n.forget(gone...)
	c.run(time.Minute)
	n.save(provide(1))
	c.switchOn(gone)
	c.run(30 * time.Minute)
	kill(gone)
	n.leaveFindable(provide(2))
}

func TestOneLiarAmongTheBootstrapPeersTakesNobodyOffTheRoll(t *testing.T) {
	t.Parallel()
	c := newClub(t)
	n, liar := c.evening[1], c.evening[2]
	n.kill()
	n.startWith(liar.contact, c.evening[0].contact)
	c.rewrite([]*node{liar}, func(_ *node, reply *wire.Packet) {
		if pong, ok := reply.Body.(*wire.Pong); ok {
			*pong = wire.Pong{Declared: 1}
		}
	})
	kill(c.morning)
	c.run(45 * time.Minute)
	n.leaveFindable(provide(0))
}
