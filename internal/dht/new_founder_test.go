//go:build !race

package dht

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/record"
)

// These tests are about members whose own past says nothing of what the others have saved.

// afterAnEvening returns a club of 12 whose first two members have slept through an update of key 0 and a new key 1.
// All are off.
func afterAnEvening(t *testing.T) (c club, first record.Record) { return afterAnEveningWithout(t, 2) }

func afterAnEveningWithout(t *testing.T, sleepers int) (c club, first record.Record) {
	w := newWorld(t, 12)
	c = club{w, w.nodes[sleepers:12:12], w.nodes[:sleepers:sleepers]}
	first = c.evening[1].save(lasting(0, 1))
	c.switchTo(c.evening, 2*time.Hour)
	c.evening[1].save(lasting(0, 2))
	c.evening[1].save(lasting(1, 1))
	for _, n := range c.evening {
		n.stop()
	}
	c.run(9 * time.Hour)
	return c, first
}

// foundAnew starts a founder of a community of its own, which one friend joins.
func (c club) foundAnew(isReachable bool) (founder, friend *node) {
	founder, friend = c.add().startWith(), c.add()
	if !isReachable {
		friend.sentTo = map[netip.AddrPort]bool{}
		friend.lets = func(from netip.AddrPort) bool { return friend.sentTo[from] }
	}
	friend.startWith(founder.contact)
	c.run(5 * time.Minute)
	return founder, friend
}

// answersWrongly reports whether a reader settles on what the morning's members have.
func (c club) answersWrongly(readers ...*node) (wrong bool) {
	for range 6 {
		for _, n := range readers {
			wrong = n.find(content(0)).Err == nil || errors.Is(n.find(content(1)).Err, ErrNotFound) || wrong
		}
		c.run(30 * time.Second)
	}
	return wrong
}

func TestAFounderThatHasStartedAfreshDoesNotSpeakForTheCommunityThatItJoins(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"join", "restart", "restart after a night", "join while all are off"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			c, _ := afterAnEvening(t)
			founder, friend := c.foundAnew(false)
			if how == "join while all are off" {
				if err := founder.join(2, nil, c.morning...); !errors.Is(err, ErrTimedOut) {
					t.Fatal(err)
				}
				c.run(time.Minute)
				c.expectUnsettled([]*node{founder, friend}, content(1))
			}
			if how == "restart after a night" {
				founder.stop()
				c.run(9 * time.Hour)
			}
			c.switchOn(c.morning)
			switch how {
			case "join":
				if err := founder.join(2, nil, c.morning...); err != nil {
					t.Fatal(err)
				}
			case "restart":
				founder.stop()
				fallthrough
			case "restart after a night":
				founder.startWith(c.morning[0].contact, c.morning[1].contact)
			}
			if c.answersWrongly(founder, friend, c.morning[1]) {
				t.Fatal("an old version or a denial is settled")
			}
			c.switchOn(c.evening)
			c.run(time.Minute)
			founder.expect(content(0), c.evening[1].publisher.Latest(content(0)))
			founder.expect(content(2))
		})
	}
}

// With a third sleeper or more friends, so many answer that the readers' roll calls alone would let a record settle.
func TestTheMembersOfANewFounderDoNotSpeakForTheCommunityThatItJoins(t *testing.T) {
	t.Parallel()
	for _, on := range []struct{ sleepers, friends int }{{2, 1}, {4, 1}, {2, 5}} {
		t.Run(fmt.Sprintf("%+v", on), func(t *testing.T) {
			t.Parallel()
			c, _ := afterAnEveningWithout(t, on.sleepers)
			c.switchOn(c.morning)
			founder, friend := c.foundAnew(true)
			for range on.friends - 1 {
				c.add().startWith(founder.contact)
			}
			c.run(time.Minute)
			if err := founder.join(2, nil, c.morning...); err != nil {
				t.Fatal(err)
			}
			c.run(20 * time.Second)
			if c.answersWrongly(c.morning[1], founder, friend) {
				t.Fatal("an old version or a denial is settled")
			}
			c.switchOn(c.evening)
			c.run(time.Minute)
			friend.expect(content(0), c.evening[1].publisher.Latest(content(0)))
			friend.expect(content(2))
		})
	}
}

// The first release kept only the contacts in its routing table.
func TestAMemberOnTheFirstReleasesStoreWaitsForThoseWhoAreOff(t *testing.T) {
	t.Parallel()
	c, first := afterAnEvening(t)
	for _, n := range c.morning {
		var table []byte
		for _, other := range c.allBut(n) {
			table = other.contact.Append(table)
		}
		maps.DeleteFunc(n.saved, func(e Entry, _ string) bool { return e.Shelf == disk.Peers })
		n.saved[Entry{Shelf: disk.Peers, Key: "table"}] = string(table)
	}
	for range 2 {
		c.switchTo(c.morning, time.Hour)
		c.run(membership.Lifetime)
		c.expectUnsettled(c.morning, content(0), first)
		c.expectUnsettled(c.morning, content(1))
		c.morning[0].expectMissing(c.evening...)
	}
	c.switchOn(c.evening)
	c.morning[0].expect(content(0), c.evening[1].publisher.Latest(content(0)))
	c.morning[0].expect(content(2))
}
