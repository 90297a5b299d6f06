//go:build !race

package dht

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Each of these tests plays two histories that look alike to the members who are on. In one the first key was published
// to members who are now off. In the other it never was, and they have left for good. Where it was called saved,
// docs/limits/lookups.md has a row. In the rest the roll call has kept that word back, so either answer is right.

// An ending is how a history leaves a reader.
type ending struct {
	reader *node
	// saved is the record, and holders are those who have it, if it was saved.
	saved   record.Record
	holders []*node
}

// lookAlike fails unless the reader hears as many members at the same time in both histories, and denies the key in both
// or in neither. It must find the record once the holders are back.
func lookAlike(t *testing.T, denied bool, play func(saves bool) ending) {
	t.Helper()
	var views [2]string
	for i, saves := range []bool{false, true} {
		e := play(saves)
		w := e.reader.w
		at := w.now.Sub(worldBegins)
		if got := e.reader.denies(content(0)); got != denied {
			t.Fatalf("if the key is saved (%t), it is denied: %t", saves, got)
		}
		answering := 0
		for c := range e.reader.Contacts() {
			if w.at(c.Addr).Peer != nil {
				answering++
			}
		}
		views[i] = fmt.Sprintf("%d who answer and %d missing after %v", answering, len(e.reader.Missing()), at)
		if !saves {
			continue
		}
		w.tap = nil
		for _, n := range e.holders {
			n.startWith(e.reader.contact)
		}
		w.run(2 * time.Minute)
		e.reader.expect(content(0), e.saved)
	}
	if views[0] != views[1] {
		t.Errorf("the reader has %s in one history, and %s in the other", views[0], views[1])
	}
}

// meanwhile lets d pass in both histories, so that no clock tells them apart. It begins with f in the one that saves.
func (w *world) meanwhile(d time.Duration, saves bool, f func()) {
	end := w.now.Add(d)
	if saves {
		f()
	}
	w.run(end.Sub(w.now))
}

// saveWithNewcomers has a member save the first key with so many who have just joined. They then go off together.
func (n *node) saveWithNewcomers(newcomers int) ending { return n.withNewcomers(newcomers, n.save) }

func (n *node) withNewcomers(newcomers int, publish func(Intent) record.Record) (e ending) {
	e.holders = []*node{n}
	for range newcomers {
		e.holders = append(e.holders, n.w.add().startWith(n.contact))
	}
	n.w.run(5 * time.Minute)
	e.saved = publish(lasting(0, 1))
	kill(e.holders)
	return e
}

func TestOneMemberAndTwelveNewcomersSaveNothingWhileAllOthersAreOff(t *testing.T) {
	t.Parallel()
	for _, night := range []time.Duration{time.Minute, 9 * time.Hour} {
		lookAlike(t, true, func(saves bool) (e ending) {
			w := newWorld(t, 10)
			w.run(30 * time.Minute)
			c, host := club{w, nil, w.nodes[:9:9]}, w.nodes[9]
			kill(c.morning)
			w.meanwhile(6*time.Minute, saves, func() { e = host.withNewcomers(12, host.leaveFindable) })
			c.switchTo(c.morning, night)
			e.reader = c.morning[1]
			return e
		})
	}
}

// This is the least that it takes: the evening's shift is one short of a quorum, until someone joins it.
func TestAShiftOfSevenSavesWithOneNewcomerOnlyOnceItsRollHasFallen(t *testing.T) {
	t.Parallel()
	for _, fallen := range []bool{false, true} {
		lookAlike(t, true, func(saves bool) (e ending) {
			w := newWorld(t, 20)
			c := club{w, w.nodes[:7:7], w.nodes[7:20:20]}
			owner := c.evening[1]
			publish := owner.leaveFindable
			if fallen {
				w.letRollsFall()
				publish = owner.save
			}
			c.switchTo(nil, time.Hour)
			w.meanwhile(time.Hour, saves, func() {
				c.switchOn(c.evening)
				e = owner.withNewcomers(1, publish)
			})
			c.switchTo(c.morning, time.Hour)
			e.reader = c.morning[1]
			return e
		})
	}
}

func TestFourAndFourLiarsWhoSayTheyWereOffSaveNothing(t *testing.T) {
	t.Parallel()
	lookAlike(t, true, func(saves bool) ending {
		w := newWorld(t, 20)
		c, liars := club{w, w.nodes[:8:8], w.nodes[4:20:20]}, w.nodes[4:8]
		e := ending{reader: w.nodes[10], holders: w.nodes[:4]}
		c.switchTo(nil, time.Hour)
		w.meanwhile(5*time.Minute, saves, func() {
			var before []map[Entry]string
			for _, n := range liars {
				before = append(before, maps.Clone(n.saved))
			}
			c.switchOn(c.evening)
			e.saved = w.nodes[1].leaveFindable(lasting(0, 1))
			kill(c.evening)
			for i, n := range liars {
				n.saved = before[i]
			}
		})
		c.switchTo(c.morning, time.Hour)
		return e
	})
}

func TestMembersOnDiskImagesOfAMinuteAgoLookLikeMembersAfterAPowerCut(t *testing.T) {
	t.Parallel()
	lookAlike(t, true, func(saves bool) ending {
		w := newWorld(t, 12)
		w.run(30 * time.Minute)
		back, e := w.nodes[:9], ending{reader: w.nodes[1], holders: w.nodes[9:]}
		var images []map[Entry]string
		for _, n := range back {
			images = append(images, maps.Clone(n.saved))
		}
		w.meanwhile(time.Minute, saves, func() { e.saved = w.nodes[11].save(lasting(0, 1)) })
		kill(w.nodes)
		for i, n := range back {
			n.restartOn(images[i])
		}
		w.run(2 * time.Minute)
		return e
	})
}

// Nobody lies and nobody is new. Under churn some 8 have always lapsed, or are about to, when the power is cut.
func TestAShiftSavesNothingWhileTheRestAreOffForMinutesAndTheyDenyNothing(t *testing.T) {
	t.Parallel()
	// The shift lapses after the absence, or has done so before it.
	for _, wait := range [][2]time.Duration{{0, 35 * time.Minute}, {35 * time.Minute, 0}} {
		lookAlike(t, false, func(saves bool) ending {
			w := newWorld(t, 14)
			c := club{w, w.nodes[:8:8], w.nodes[8:14:14]}
			e := ending{reader: c.morning[1], holders: c.evening}
			kill(c.evening)
			w.run(wait[0])
			c.switchTo(nil, 0)
			w.meanwhile(4*time.Minute, saves, func() {
				c.switchOn(c.evening)
				e.saved = c.evening[1].leaveFindable(lasting(0, 1))
			})
			c.switchTo(c.morning, 0)
			w.run(wait[1])
			return e
		})
	}
}

func TestAServerWhoseLineWasDownLooksLikeOneWhoseFewMembersHaveLeft(t *testing.T) {
	t.Parallel()
	lookAlike(t, true, func(saves bool) (e ending) {
		w := newWorld(t, 5)
		server, friends := w.nodes[0], w.nodes[1:5]
		if !saves {
			kill(friends)
		}
		w.meanwhile(2*time.Hour, saves, func() {
			w.cut(func(a, _ *node) bool { return a == server })
			w.run(time.Hour)
			e = friends[0].saveWithNewcomers(6)
			kill(friends)
		})
		w.tap = nil
		e.reader = w.add().start()
		w.run(5 * time.Minute)
		return e
	})
}

func TestAFounderOnAnImageOfItsFirstDayLooksLikeOneThatNeverHadAMember(t *testing.T) {
	t.Parallel()
	lookAlike(t, true, func(saves bool) (e ending) {
		w := newWorld(t, 1)
		founder := w.nodes[0]
		founder.stop()
		image := founder.backup()
		delete(image, disk.Copied(false))
		w.meanwhile(6*time.Minute, saves, func() {
			e = founder.start().saveWithNewcomers(11)
			e.holders = e.holders[1:]
		})
		founder.restartOn(image)
		e.reader = w.add().start()
		w.run(time.Minute)
		return e
	})
}

// The two are all of the founder's earlier members in one history, and a sixth of them in the other.
func TestTwoLiarsWhoFollowALostFounderLookLikeItsTwoFriends(t *testing.T) {
	t.Parallel()
	lookAlike(t, true, func(saves bool) (e ending) {
		w := newWorld(t, 3)
		founder, two := w.nodes[0], w.nodes[1:3]
		w.meanwhile(6*time.Minute, saves, func() {
			e = founder.saveWithNewcomers(9)
			e.holders = e.holders[1:]
			w.formIsland(two)
		})
		founder.restartOn(map[Entry]string{})
		for _, n := range two {
			n.SetBootstrap([]wire.Contact{founder.contact})
		}
		e.reader = w.add().start()
		w.run(3 * time.Minute)
		return e
	})
}

func TestASmallShiftSavesNothingThatAFifthOfLiarsCouldThenDeny(t *testing.T) {
	t.Parallel()
	lookAlike(t, true, func(saves bool) ending {
		w := newWorld(t, 45)
		shift, morning, fifth := w.nodes[:8], w.nodes[8:36], w.nodes[36:]
		e := ending{reader: morning[1], holders: shift}
		kill(morning)
		w.meanwhile(46*time.Minute, saves, func() {
			kill(fifth)
			w.run(45 * time.Minute)
			e.saved = shift[1].leaveFindable(lasting(0, 1))
			w.rewrite(fifth, vouch)
		})
		kill(shift)
		// The liars are on when the morning's come, like those who stayed.
		for _, n := range fifth {
			if n.Peer == nil {
				n.startWith(fifth[0].contact)
			}
		}
		w.run(35 * time.Minute)
		for _, n := range morning {
			n.startWith(morning[0].contact, fifth[0].contact, shift[0].contact)
		}
		w.run(2 * time.Minute)
		return e
	})
}

// Here the doubt is kept, since the one who is silent may be a record's last survivor.
func TestALastHolderThatIsOffLooksLikeALeaverToAHomeOnBackups(t *testing.T) {
	t.Parallel()
	lookAlike(t, false, func(saves bool) ending {
		w := newWorld(t, 12)
		restored, e := w.nodes[:11], ending{reader: w.nodes[1], holders: w.nodes[11:]}
		var backups []map[Entry]string
		for _, n := range restored {
			backups = append(backups, n.backup())
		}
		w.meanwhile(time.Minute, saves, func() { e.saved = w.nodes[11].save(lasting(0, 1)) })
		kill(w.nodes)
		for i, n := range restored {
			n.restartOn(backups[i])
		}
		w.run(2 * time.Minute)
		return e
	})
}

// So it is here, since a whole shift may have any record.
func TestAFifthOfLiarsCannotHaveALargerShiftsFindableRecordDenied(t *testing.T) {
	t.Parallel()
	lookAlike(t, false, func(saves bool) ending {
		w := newWorld(t, 20)
		shift, morning, fifth := w.nodes[:8], w.nodes[8:16], w.nodes[16:]
		e := ending{reader: morning[2], holders: shift}
		kill(morning)
		w.meanwhile(time.Minute, saves, func() {
			kill(fifth)
			e.saved = shift[1].leaveFindable(lasting(0, 1))
			w.rewrite(fifth, vouch)
		})
		kill(shift)
		w.run(35 * time.Minute)
		for _, n := range w.nodes[8:] {
			if n.Peer == nil {
				n.startWith(morning[0].contact, morning[1].contact, fifth[0].contact)
			}
		}
		w.run(2 * time.Minute)
		return e
	})
}

// So it is on most evenings in a club of 30, of whom three in ten stay off. Their rolls may have fallen.
func TestEightWhoStayOffOneEveningLookLikeEightWhoHaveSavedInTheAfternoon(t *testing.T) {
	t.Parallel()
	lookAlike(t, false, func(saves bool) ending {
		w := newWorld(t, 20)
		c := club{w, w.nodes[:8:8], w.nodes[8:20:20]}
		e := ending{reader: c.morning[2], holders: c.evening}
		w.letRollsFall()
		evening := w.now.Add(6 * time.Hour)
		if c.switchTo(nil, 3*time.Hour); saves {
			c.switchOn(c.evening)
			e.saved = c.evening[1].save(lasting(0, 1))
		}
		c.switchTo(c.morning, evening.Sub(w.now))
		return e
	})
}
