//go:build !race

package dht

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

func TestANetworkThatLosesFiveSixthsOfItsMembersWorksBeforeAndAfterTheyAreForgotten(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 126)
	w.judgeHoldersAlone()
	w.run(time.Minute)
	left := w.nodes[:21]
	var key int
	for w.nodes[1].save(renewed(key)); !left[2].Holds(content(key)); w.nodes[1].save(renewed(key)) {
		key++
	}
	saved := w.nodes[1].publisher.Latest(content(key))
	kill(w.nodes[len(left):])
	for i := range 10 {
		w.run(6 * time.Minute)
		n := left[3+i]
		if i == 8 {
			w.judgeInFull()
		}
		n.expect(content(key), saved)
		// Until the others are off the roll, those who are left could be one side of a partition.
		publish := n.leaveFindable
		if i >= 8 {
			publish = n.save
		}
		publish(provide(100 + i))
		if i == 7 {
			left[0].forget(left[0])
		}
		left[0].expect(content(100+i), n.recordOf(content(100+i)))
		for _, n := range left {
			if s := n.Status(w.now); s.Crowded || s.Held > 200 {
				t.Fatalf("after %d minutes a member holds %d copies, and crowded is %t", 6*i+6, s.Held, s.Crowded)
			}
		}
	}
}

func TestAMemberWhoseLinkIsDownSettlesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner, member := w.nodes[1], w.nodes[0]
	owner.save(renewed(0))
	w.cut(func(a, _ *node) bool { return a == member })
	owner.save(Intent{Key: content(0), Withdraw: true})
	owner.save(renewed(1))
	// The others are silent, then lapsed, and then all but forgotten.
	for _, wait := range []time.Duration{time.Minute, time.Hour, 3 * time.Hour} {
		w.run(wait)
		for key := range 2 {
			if r := member.find(content(key)); !errors.Is(r.Err, ErrNoPeers) {
				t.Errorf("after %v more a lookup gave %d records and error %v", wait, len(r.Records), r.Err)
			}
		}
		if !member.Status(w.now).KnowsOthers {
			t.Errorf("after %v more it passes for a founder who waits for the first members", wait)
		}
	}
}

// Two histories look alike to a member that hears nothing at all. Either everyone else is dead, as here, and its copy is
// the last. Or its link is down, as above, and the record has been withdrawn. It takes the time-out, until anyone is heard.
func TestTheLastMemberTimesOutUntilSomePeerShowsThatItsLinkWorks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	w.judgeHoldersAlone()
	last, saved := w.nodes[0], w.nodes[1].save(provide(0))
	kill(w.nodes[1:])
	w.run(5 * time.Minute)
	if r := last.find(content(0)); !errors.Is(r.Err, ErrTimedOut) || !errors.Is(r.Err, ErrNoPeers) {
		t.Errorf("a lookup gave %d records and error %v", len(r.Records), r.Err)
	}
	client := w.addBehindNAT()
	w.run(time.Minute)
	last.expect(content(0), saved)
	client.expect(content(0), saved)
}

func TestAMemberThatIsCalledIsHeardOnlyIfItsDatagramsGetOut(t *testing.T) {
	t.Parallel()
	for _, mute := range []bool{false, true} {
		w := newWorld(t, 10)
		last := w.nodes[0]
		w.addBehindNAT()
		kill(w.nodes[1:10])
		w.tap = func(from *node, _ Datagram) bool { return !mute || from != last }
		w.run(2 * time.Minute)
		for range 20 {
			if w.run(7 * time.Second); last.Status(w.now).Unheard > offlineAfter != mute {
				t.Fatalf("mute is %t, and it has heard nobody for %v", mute, last.Status(w.now).Unheard)
			}
		}
	}
}

func TestTheLastMemberThatAClientStillReachesGoesOnServing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	w.judgeHoldersAlone()
	saved, last, client := w.nodes[1].save(renewed(0)), w.nodes[0], w.addBehindNAT()
	w.run(time.Minute)
	kill(w.nodes[1:10])
	client.delay = 200 * time.Millisecond // It is farther away than the members were.
	for _, wait := range []time.Duration{2 * time.Minute, time.Minute, time.Hour} {
		w.run(wait)
		last.expect(content(0), saved)
		client.expect(content(0), saved)
	}
}

func TestTheLastMemberGoesOnServingWhenANewClientComes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	last := w.nodes[0]
	w.run(time.Minute)
	kill(w.nodes[1:30])
	w.run(20 * time.Second)
	client, behind := w.addBehindNAT(), 0
	for range 180 {
		client.Lookup(client.clock(), Query{Key: content(0)})
		if w.run(time.Second); last.Role() != Serving {
			behind++
		}
	}
	if behind > 0 {
		t.Errorf("it did not serve for %d seconds", behind)
	}
}

// Its client shows that its link works. The members were beyond a partition all the same, and one who is new there is the first to be heard.
func TestAMemberThatOnlyAClientHasReachedCatchesUpOnceANewMemberAnswers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner, member, client := w.nodes[1], w.nodes[0], w.addBehindNAT()
	owner.save(provide(0))
	w.cut(func(a, b *node) bool { return (a == member || a == client) && b != member && b != client })
	w.repeat(time.Second, func() { client.request(member.contact, &wire.Ping{}) })
	owner.save(provide(0))
	w.run(2 * time.Minute)
	newcomer := w.add().startWith(owner.contact)
	newcomer.awaitServing()
	w.cut(func(a, b *node) bool { return a == member && b != client && b != newcomer })
	member.Meet(member.clock(), newcomer.contact)
	for began := w.now; member.Role() == Serving; w.step() {
		if w.now.Sub(began) > 15*time.Second {
			t.Fatal("it goes on serving what it had")
		}
	}
}
