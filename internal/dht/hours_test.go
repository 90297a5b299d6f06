//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about the promise that members who keep different hours deny nothing that the others have saved.

// A club has 20 members, of whom nine are on in the evening and eleven in the morning.
type club struct {
	*world
	evening, morning []*node
}

func newClub(t *testing.T) club {
	w := newWorld(t, 20)
	return club{w, w.nodes[:9:9], w.nodes[9:20:20]}
}

// switchTo has all members be off for a time, and then starts some.
func (c club) switchTo(members []*node, after time.Duration) {
	for _, n := range c.nodes {
		if n.Peer != nil {
			n.stop()
		}
	}
	c.run(after)
	c.switchOn(members)
}

func (c club) switchOn(members []*node) {
	for _, n := range members {
		n.startWith([]wire.Contact{members[0].contact, c.morning[0].contact}...)
	}
	c.run(2 * time.Minute)
}

func lasting(i int, version byte) Intent {
	in := offerAt(i, elsewhere, version)
	in.Lifetime = 48 * time.Hour
	return in
}

// expectUnsettled fails unless each reader is told that its answer is open, and is shown these records within 5 s.
func (c club) expectUnsettled(readers []*node, key record.Key, shown ...record.Record) {
	c.Helper()
	for _, n := range readers {
		began := c.now
		r := n.find(key)
		late := len(shown) > 0 && c.now.Sub(began) > 5*time.Second
		if !errors.Is(r.Err, ErrTimedOut) || !slices.Equal(r.Unconfirmed, shown) || late {
			c.Fatalf("after %v a lookup gave %d records, %d unconfirmed ones and error %v",
				c.now.Sub(began), len(r.Records), len(r.Unconfirmed), r.Err)
		}
	}
}

// Neither shift is over three fifths of the roll.
func TestAShiftFindsItsRecordsAndNeitherSavesNorDeniesUntilMoreAreOn(t *testing.T) {
	t.Parallel()
	c := newClub(t)
	owner := c.evening[1]
	c.switchTo(c.evening, 2*time.Hour)
	findable := owner.leaveFindable(lasting(0, 1))
	if r := c.evening[2].find(content(0)); !slices.Contains(slices.Concat(r.Records, r.Unconfirmed), findable) {
		t.Errorf("the evening's members are not shown the record: %v", r.Err)
	}
	c.expectUnsettled(c.evening[:3], content(1))
	c.switchTo(c.morning, 9*time.Hour)
	c.expectUnsettled(c.morning[:3], content(0))
	c.switchOn(c.evening[:4])
	c.run(10 * time.Minute)
	o, _ := owner.Owns(content(0))
	if !o.Saved {
		t.Fatalf("with 15 of 20 on, the record is not saved: %v", o.Err)
	}
	c.morning[1].expect(content(0), o.Record)
	c.morning[1].expect(content(1))
}

func TestTheMorningsMembersDenyNothingThatTheEveningsHaveSaved(t *testing.T) {
	t.Parallel()
	for _, night := range []time.Duration{5 * time.Minute, 9 * time.Hour} {
		t.Run(night.String(), func(t *testing.T) {
			t.Parallel()
			c := newClub(t)
			c.letRollsFall()
			owner := c.evening[1]
			first, ofTheMorning := owner.save(lasting(0, 1)), c.morning[1].save(lasting(2, 1))
			c.switchTo(c.evening, 2*time.Hour)
			updated, added := owner.save(lasting(0, 2)), owner.save(lasting(1, 1))
			c.switchTo(c.morning, night)
			for _, wait := range []time.Duration{0, 40 * time.Minute, 6 * time.Hour} {
				c.run(wait)
				c.expectUnsettled(c.morning[:3], content(0), first)
				c.expectUnsettled(c.morning[:3], content(1))
			}
			// These can have no later version, since their owners are here.
			c.morning[2].expect(content(2), ofTheMorning)
			c.morning[2].expect(content(3), c.addBehindNAT().joinAndSave(c.morning[0], lasting(3, 1)))

			c.switchTo(c.morning, time.Hour)
			c.expectUnsettled(c.morning[:3], content(1))
			c.switchOn(c.evening[2:5])
			for _, n := range c.morning[:3] {
				n.expect(content(0), updated)
				n.expect(content(1), added)
				n.expect(content(4)) // The six who are still off are too few to have saved anything.
			}
		})
	}
}

// A closed lid stops the monotonic clock, by which the night is no absence at all.
func TestMembersWhoWereSuspendedDenyNothingThatTheOthersHaveSaved(t *testing.T) {
	t.Parallel()
	c := newClub(t)
	c.letRollsFall()
	for _, n := range c.morning {
		n.stop()
		n.monotonic = true
		n.startWith(c.evening[0].contact)
		c.run(10 * time.Second)
	}
	c.run(5 * time.Minute)
	closed := c.now
	for _, n := range c.morning {
		n.paused = true
	}
	c.run(2 * time.Hour)
	c.evening[1].save(lasting(0, 1))
	for _, n := range c.evening {
		n.stop()
	}
	c.run(time.Hour)
	for _, n := range c.morning {
		n.slept += c.now.Sub(closed)
		n.resume()
	}
	c.run(2 * time.Minute)
	c.expectUnsettled(c.morning[:3], content(0))
}

func (n *node) joinAndSave(through *node, in Intent) record.Record {
	n.kill()
	n.startWith(through.contact)
	n.w.run(time.Minute)
	return n.save(in)
}

// They had seen the morning's members leave, hours before they did themselves.
func TestTheEveningsMembersDenyNothingThatTheNextMorningsHaveSaved(t *testing.T) {
	t.Parallel()
	c := newClub(t)
	c.letRollsFall()
	for _, n := range c.morning {
		n.stop()
	}
	c.run(8 * time.Hour)
	c.evening[0].expect(content(0))
	c.switchTo(c.morning, 9*time.Hour)
	c.morning[1].save(lasting(0, 1))
	c.switchTo(c.evening, 3*time.Hour)
	c.expectUnsettled(c.evening, content(0))
}

func TestNewcomersShareTheDoubtOfTheMorningsMembersUntilTheEveningsAreBack(t *testing.T) {
	t.Parallel()
	c := newClub(t)
	c.letRollsFall()
	c.switchTo(c.evening, 2*time.Hour)
	saved := c.evening[1].save(lasting(0, 1))
	c.switchTo(c.morning, 9*time.Hour)
	var newcomers []*node
	for range 13 {
		newcomers = append(newcomers, c.add().startWith(c.morning[0].contact))
	}
	c.run(40 * time.Minute)
	c.expectUnsettled(newcomers, content(0))
	c.switchOn(c.evening)
	c.run(3 * time.Minute)
	for _, n := range newcomers {
		n.expect(content(0), saved)
		n.expect(content(1))
	}
}

func TestAMemberWhoNeverMetTheEveningsMembersEndsNoDoubt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 11)
	traveller := w.nodes[10]
	traveller.stop()
	for range 9 {
		w.add().start()
	}
	w.run(time.Hour)
	c := club{w, w.nodes[11:], w.nodes[:10]}
	c.letRollsFall()
	c.switchTo(c.evening, 2*time.Hour)
	c.evening[1].save(lasting(0, 1))
	c.switchTo(c.morning, 9*time.Hour)
	traveller.start()
	c.run(40 * time.Minute)
	c.expectUnsettled(w.nodes[7:11], content(0))
}

func TestAClubThatComesBackWholeHasNoDoubt(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{false, true} {
		c := newClub(t)
		saved := c.evening[1].save(lasting(0, 1))
		c.switchTo(nil, 9*time.Hour)
		for _, n := range c.nodes {
			if restored {
				n.saved = n.backup()
			}
			n.start()
		}
		c.run(time.Minute)
		for _, n := range c.nodes {
			n.expect(content(0), saved)
			n.expect(content(1))
		}
	}
}

func TestOneMemberThatIsAlwaysOnSettlesTheRecordsOfAClub(t *testing.T) {
	t.Parallel()
	for _, withClient := range []bool{true, false} {
		c := newClub(t)
		c.letRollsFall()
		if withClient {
			c.addBehindNAT()
		}
		for _, n := range c.morning {
			n.stop()
		}
		c.run(2 * time.Hour)
		saved := c.evening[1].save(lasting(0, 1))
		for _, n := range c.evening[1:] {
			n.stop()
		}
		c.run(9 * time.Hour)
		for _, n := range c.morning {
			n.start()
		}
		c.run(2 * time.Minute)
		for _, n := range c.morning {
			n.expect(content(0), saved)
			// A member that has heard nobody all night cannot tell that its line was up.
			if withClient {
				n.expect(content(1))
			} else {
				c.expectUnsettled([]*node{n}, content(1))
			}
		}
	}
}

// Members come and go meanwhile, but some are always on.
func TestADoubtAboutMembersWhoNeverComeBackEndsWithTheLongestLifetime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.rules.MaxLifetime = 3 * time.Hour
	for range 20 {
		w.add().start()
	}
	w.run(2 * time.Minute)
	c := club{w, w.nodes[:9], w.nodes[9:]}
	c.switchTo(c.morning, 2*time.Hour)
	for _, some := range [][]*node{c.morning[:5], c.morning[5:]} {
		c.expectUnsettled(c.morning[:1], content(0))
		c.run(time.Hour)
		for _, n := range some {
			n.stop()
		}
		c.run(20 * time.Minute)
		for _, n := range some {
			n.startWith(c.morning[0].contact, c.morning[5].contact)
		}
		c.run(time.Minute)
	}
	c.run(30 * time.Minute)
	for _, n := range c.morning {
		n.expect(content(0))
	}
}

// A member that has left for good holds up the others' lists for some seconds, in which a lookup has nobody to ask.
func TestALookupThatIsMadeAtOnceAfterANightWaitsForTheLists(t *testing.T) {
	t.Parallel()
	for _, size := range []int{9, 12} {
		w := newWorld(t, size)
		saved, stay := w.nodes[1].save(lasting(0, 1)), w.nodes[:size-1]
		for _, n := range w.nodes {
			n.stop()
		}
		w.run(10 * time.Hour)
		for _, n := range stay {
			n.start()
		}
		stay[2].expect(content(0), saved)
	}
}

// Seven who are missing can have saved a record only with the restored member, and only before its restore.
func TestARestoredMemberCountsAmongTheSignersOnlyUntilWhatItHasLostHasExpired(t *testing.T) {
	t.Parallel()
	c := newClub(t)
	restored, on := c.evening[8], slices.Concat(c.morning, c.evening[7:])
	c.switchTo(nil, time.Hour)
	restored.saved = restored.backup()
	c.switchOn(on)
	c.expectUnsettled(c.morning[:3], content(0))
	c.switchTo(on, 47*time.Hour)
	c.expectUnsettled(c.morning[:3], content(0))
	c.switchTo(on, 2*time.Hour)
	for _, n := range on {
		n.expect(content(0))
	}
}

// Eleven of 20 have left for good, and the rest are on for half an hour each evening.
func TestAClubThatHasShrunkSavesAgainAfterTheLongestLifetimeThoughItIsMostlyOff(t *testing.T) {
	t.Parallel()
	c := newClub(t)
	owner := c.evening[1]
	for day := range 2 {
		c.switchTo(c.evening, 23*time.Hour+30*time.Minute)
		c.run(28 * time.Minute)
		owner.leaveFindable(lasting(day, 1))
	}
	c.switchTo(c.evening, 23*time.Hour+30*time.Minute)
	c.run(time.Minute)
	c.evening[2].expect(content(2), owner.save(lasting(2, 1)))
}
