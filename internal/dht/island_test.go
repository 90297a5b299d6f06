//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/publish"
)

// By a clock that is an hour fast, all the members with the right time have lapsed, and those who share the error are the whole network.
func TestMembersWhoShareAFastClockDoNotTakeThemselvesForTheNetwork(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 24)
	owner, fast, day := w.nodes[1], w.nodes[16:], Intent{Key: content(0), Lifetime: 24 * time.Hour}
	owner.save(day)
	for _, n := range fast {
		n.stop()
	}
	for _, n := range fast {
		n.offset = time.Hour
		n.startWith(w.nodes[0].contact, fast[0].contact, fast[1].contact)
	}
	w.run(time.Minute)
	owner.save(day)
	for range 5 {
		w.run(time.Minute)
		n := fast[2]
		if r := n.find(day.Key); !errors.Is(r.Err, ErrTimedOut) {
			t.Errorf("a lookup gave %d records and %v, though most members refuse the reader", len(r.Records), r.Err)
		}
		if r := n.await(n.Publish(n.clock(), provide(1))); r.Err == nil {
			t.Error("a record was called saved that most members refuse")
		}
	}
}

// The loss hides the refusals of the rest just when the fast are counting them.
func TestALargeMinorityWithAFastClockIsRefusedThoughManyDatagramsAreLost(t *testing.T) {
	t.Parallel()
	for _, size := range []int{21, 26} { // The larger one has enough members to erase by their vote.
		w := newWorld(t, 56)
		fast := w.nodes[len(w.nodes)-size:]
		for _, n := range fast {
			n.stop()
		}
		for _, n := range fast {
			n.offset = 6 * time.Hour
			n.startWith(w.nodes[0].contact, fast[0].contact, fast[1].contact)
		}
		w.run(10 * time.Second)
		w.tap = func(*node, Datagram) bool { return w.rand.Uint64()%2 == 0 }
		w.run(time.Minute)
		w.tap = nil
		for range 300 {
			w.run(time.Second)
			if slices.ContainsFunc(fast, func(n *node) bool { return !n.Status(n.clock()).ClockDoubted }) {
				t.Fatalf("one of %d signs by a clock that %d members refuse", size, len(w.nodes)-size)
			}
		}
	}
}

func TestMembersWhoseClocksAreRefusedSignForNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	fast := w.nodes[19:]
	for _, n := range fast {
		n.stop()
	}
	for _, n := range fast {
		n.offset = 6 * time.Hour
		n.startWith(w.nodes[0].contact, fast[0].contact, fast[1].contact)
	}
	w.run(time.Minute)
	owner := w.add()
	owner.offset = 6 * time.Hour
	owner.startWith(fast[0].contact, fast[1].contact) // It knows of nobody who would refuse it.
	if w.run(time.Minute); owner.await(owner.Publish(owner.clock(), provide(0))).Err == nil {
		t.Error("a record was called saved that most members refuse")
	}
}

func TestAFewLapsedLiarsDoNotKeepAPeerFromSigningForLong(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	n, liars := w.nodes[0], w.nodes[12:18]
	kill(w.nodes[18:])
	for _, liar := range liars {
		liar.stop()
		liar.offset = -5 * time.Hour
		liar.start()
	}
	w.run(40 * time.Minute)
	n.stop()
	n.start()
	w.run(3 * time.Minute)
	n.leaveFindable(provide(0))
}

// All were off for longer than an announcement lives. Some machines have no clock of their own, and go on where they stopped.
func TestMembersWithTheRightTimeSoonOutvoteFewerWithStaleClocksThoughMostAreOff(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ right, wrong, all int }{{10, 7, 40}, {9, 5, 36}} {
		w := newWorld(t, c.all)
		w.judgeHoldersAlone()
		kill(w.nodes)
		w.run(40 * time.Minute)
		right := w.nodes[:c.right]
		for i, n := range w.nodes[:c.right+c.wrong] {
			if i >= c.right {
				n.offset = -40 * time.Minute
			}
			n.start()
		}
		w.run(150 * time.Second)
		right[0].leaveFindable(provide(0))
		for range 6 {
			for _, n := range right {
				n.expect(content(0), right[0].publisher.Latest(content(0)))
			}
			w.run(30 * time.Second)
		}
	}
}

func TestMembersWithTheRightTimeAreNotRefusedWhileTheyCountThoseWithStaleClocks(t *testing.T) {
	t.Parallel()
	const right, wrong = 9, 8
	w := newWorld(t, 40)
	kill(w.nodes)
	w.run(40 * time.Minute)
	for i, n := range w.nodes[:right+wrong] {
		if i >= right {
			n.offset = -40 * time.Minute
		}
		n.start()
	}
	w.run(30 * time.Second)
	refused := 0
	for i, n := range w.nodes[:right] {
		if errors.Is(n.await(n.Publish(n.clock(), provide(i))).Err, publish.ErrClock) {
			refused++
		}
	}
	if refused > 0 {
		t.Errorf("%d with the right time are told that their clocks are wrong", refused)
	}
}

// Without lists, each polls the other over and over.
func TestTwoNewcomersWithOneWrongClockDoNotOutvoteThePeersOfTheirLink(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8)
	pair := []*node{w.add(), w.add()}
	for i, n := range pair {
		n.offset = -5 * time.Hour
		n.startWith(w.nodes[0].contact, w.nodes[1].contact, w.nodes[2].contact, w.nodes[3].contact, pair[1-i].contact)
	}
	w.run(5 * time.Minute)
	for _, n := range pair {
		if r := n.await(n.Publish(n.clock(), provide(0))); !errors.Is(r.Err, publish.ErrClock) {
			t.Errorf("a publish gave %v", r.Err)
		}
	}
}

// By a slow clock its last version is dated in the future, as one is that a fast clock has spoiled. The
// only other peer that it hears shares the error, and confirms it.
func TestAnOwnerWithASlowClockDoesNotDisownWhatItHasSaved(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner, day := w.nodes[0], Intent{Key: content(0), Lifetime: 24 * time.Hour, Renew: true}
	saved := owner.save(day)
	kill(w.nodes[2:])
	for range 2 { // After the second start, the version on its disk is one that was not saved.
		for _, n := range w.nodes[:2] {
			n.stop()
			n.offset = -5 * time.Hour
			n.start()
		}
		w.run(5 * time.Minute)
		owner.await(owner.Publish(owner.clock(), day))
		if last, _ := owner.Owns(day.Key); last.Record.Seq() < saved.Seq() {
			t.Fatalf("it has gone back from %d to %d", saved.Seq(), last.Record.Seq())
		}
	}
}

func TestAnOwnerWithASlowClockDoesNotDisownWhatTheFewMembersHold(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	owner, day := w.nodes[0], Intent{Key: content(0), Lifetime: 24 * time.Hour, Renew: true}
	owner.await(owner.Publish(owner.clock(), day))
	held := owner.publisher.Latest(day.Key)
	for range 2 {
		for _, n := range w.nodes {
			n.stop()
			n.offset = -5 * time.Hour
			n.start()
		}
		w.run(5 * time.Minute)
		owner.await(owner.Publish(owner.clock(), day))
		if last := owner.publisher.Latest(day.Key); last.Seq() < held.Seq() || held.IsZero() {
			t.Fatalf("it has gone back from %d to %d", held.Seq(), last.Seq())
		}
	}
}

// Nobody with the right time can be heard, so no peer can tell that it is wrong.
func TestARecordThatFastClocksHaveSavedCanBeFoundOnceTheyAreRight(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	restart := func(offset time.Duration) {
		for _, n := range w.nodes {
			n.stop()
			n.offset = offset
			n.start()
		}
		w.run(5 * time.Minute)
	}
	restart(5 * time.Hour)
	w.nodes[1].save(Intent{Key: content(0), Lifetime: 24 * time.Hour, Renew: true})
	w.nodes[1].kill() // So that it cannot mend the record.
	w.nodes = slices.Delete(w.nodes, 1, 2)
	restart(0)
	if r := w.nodes[2].find(content(0)); len(r.Records) == 0 {
		t.Errorf("a saved record is not found (%v)", r.Err)
	}
}

func TestAKeyThatTwoFastClocksHaveSpoiledRecoversOnceTheCommunityCanSave(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	owner, day := w.nodes[0], Intent{Key: content(0), Lifetime: 24 * time.Hour, Renew: true}
	for _, offset := range []time.Duration{24 * time.Hour, 0} {
		for _, n := range w.nodes {
			n.stop()
			n.offset = offset
			n.start()
		}
		w.run(5 * time.Minute)
		owner.await(owner.Publish(owner.clock(), day))
	}
	for range 10 {
		w.add().start()
	}
	w.run(2 * time.Minute)
	w.nodes[5].expect(day.Key, owner.save(day))
}

// Three in four of their pings go unanswered, from the moment of their start.
func TestLossDoesNotDecideACloseCountOfClocks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 42)
	fast := w.nodes[24:]
	w.tap = func(*node, Datagram) bool { return w.rand.Uint64()%2 == 0 }
	for _, n := range fast {
		n.stop()
	}
	for _, n := range fast {
		n.offset = 6 * time.Hour
		n.startWith(w.nodes[0].contact, fast[0].contact, fast[1].contact)
	}
	for range 180 {
		w.run(time.Second)
		if slices.ContainsFunc(fast, func(n *node) bool { return !n.Status(n.clock()).ClockDoubted }) {
			t.Fatal("one signs by a clock that most members refuse")
		}
	}
}
