package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A slowHandOver is a newcomer in the home of a record that only the farthest member has.
// Every Offer is refused until stalled is cleared, which stands for a sweep that has yet to reach the record.
type slowHandOver struct {
	*scene
	members     []holder
	old, joiner holder
	stalled     bool
}

func newSlowHandOver(members int) *slowHandOver {
	s := &slowHandOver{scene: newScene(members), stalled: true}
	s.members = s.settle(s.nodes[1:])
	s.old, s.joiner = s.members[len(s.members)-1], s.start(s.nodes[0])
	s.old.give(s.record)
	for _, node := range s.nodes {
		serve := node.Serve
		node.Serve = func(q *rpc.Inquiry) {
			if _, offer := q.Body.(*wire.Offer); offer && s.stalled {
				q.Refuse(wire.Busy)
			} else {
				serve(q)
			}
		}
	}
	return s
}

// expectDenial shows the bug, and then that the record was indeed on its way.
func (s *slowHandOver) expectDenial(t *testing.T) {
	t.Helper()
	records := []record.Record{s.record}
	denies := s.joiner.Duty(s.point) == storage.Replica && !s.joiner.has(s.record) && homeless(s.members, records, 1) == 1
	knownbug.Shows(t, "K1", denies, "the newcomer vouches that a key has nothing, while its record is being handed over")
	s.stalled = false
	if s.Advance(time.Minute); homeless(s.members, records, 1) > 0 {
		t.Error("the record never came")
	}
}

func TestANewcomerIsUnsureWhileAFarHolderHasStraysForIt(t *testing.T) {
	t.Parallel()
	s := newSlowHandOver(400)
	s.Advance(time.Minute)
	s.expectDenial(t)
}

func TestANewcomerIsUnsureThoughAHolderHasMissedItsRollCall(t *testing.T) {
	t.Parallel()
	s := newSlowHandOver(100)
	serve, missed := s.old.Serve, 0
	s.old.Serve = func(q *rpc.Inquiry) {
		if compare, ok := q.Body.(*wire.Compare); ok && compare.Calling && !s.joiner.CaughtUp() {
			missed++
		} else {
			serve(q)
		}
	}
	if s.Advance(time.Minute); missed == 0 || s.joiner.Duty(s.point) != storage.Unsure {
		t.Errorf("the holder has missed %d calls, and the newcomer has duty %d", missed, s.joiner.Duty(s.point))
	}
}

// Among settled neighbours, the holder looks just like a liar who would keep the newcomer unsure.
func TestANewcomerWaitsForAHolderThatWasTooBusyToSayWhatItOwes(t *testing.T) {
	t.Parallel()
	s := newSlowHandOver(100)
	serve := s.old.Serve
	s.old.Serve = rpctest.Always(&wire.Refusal{Reason: wire.Busy})
	s.Advance(30 * time.Second)
	s.old.Serve = serve
	s.Advance(30 * time.Second)
	s.expectDenial(t)
}

// The holder looks just like one that is paused, and will be back with the record.
func TestANewcomerDoesNotWaitForAHolderThatHasLeft(t *testing.T) {
	t.Parallel()
	s := newSlowHandOver(100)
	if s.Advance(3 * time.Minute); s.joiner.Duty(s.point) != storage.Unsure {
		t.Fatalf("while the holder has more, it has duty %d", s.joiner.Duty(s.point))
	}
	s.old.Serve = rpctest.Silent
	s.Advance(30 * time.Second)
	knownbug.Shows(t, "K1", s.joiner.Duty(s.point) == storage.Unsure, "the newcomer is still unsure 30 s after the holder has left")
	if s.Advance(7 * time.Minute); s.joiner.Duty(s.point) != storage.Replica {
		t.Errorf("after its first 10 minutes it has duty %d", s.joiner.Duty(s.point))
	}
}

func TestANewcomerWaitsAgainForAHolderThatWasOnlyAway(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		s := newSlowHandOver(100)
		s.Advance(time.Minute)
		serve := s.old.Serve
		s.old.Serve = rpctest.Silent
		if s.Advance(45 * time.Second); s.joiner.Duty(s.point) != storage.Unsure {
			t.Errorf("while the holder is away, it has duty %d", s.joiner.Duty(s.point))
		}
		if s.old.Serve = serve; restarts {
			s.restart(t, s.old)
		}
		if s.Advance(5 * time.Second); s.joiner.Duty(s.point) != storage.Unsure {
			t.Errorf("restarted: %t. The holder is back with more, and it has duty %d", restarts, s.joiner.Duty(s.point))
		}
	}
}

// Among settled neighbours, an offer does not bring back a doubt that has ended.
func TestANewcomerWaitsAgainForAHolderThatHadLostItsPlace(t *testing.T) {
	t.Parallel()
	s := newSlowHandOver(100)
	s.Advance(time.Minute)
	serve := s.old.Serve
	s.old.Serve = rpctest.Always(&wire.Refusal{Reason: wire.TooFar})
	s.Advance(45 * time.Second)
	s.old.Serve, s.stalled = serve, false
	s.old.Ask(s.joiner.Node, &wire.Offer{Listed: []wire.Listing{{Place: wire.Place{Point: s.point}}}})
	s.stalled = true
	s.Advance(5 * time.Second)
	s.expectDenial(t)
}

func TestANewcomerIsUnsureThroughAHandOverOfElevenMinutes(t *testing.T) {
	t.Parallel()
	s := newSlowHandOver(100)
	if s.Advance(9 * time.Minute); s.joiner.Duty(s.point) != storage.Unsure {
		t.Fatalf("after 9 minutes it has duty %d", s.joiner.Duty(s.point))
	}
	s.Advance(2 * time.Minute)
	s.expectDenial(t)
}

// To the newcomers the liar looks just like the only holder of a large library.
func TestOneLiarLeavesAHomeOfNewcomersUnsureOnlyBriefly(t *testing.T) {
	t.Parallel()
	s := newScene(10)
	s.nodes[0].Serve = rpctest.Always(boast(0))
	home := s.startAll(s.nodes[1:])
	s.Advance(9 * time.Minute)
	knownbug.Shows(t, "K1", unsureOf(home, s.point) == len(home), "after 9 minutes, one liar still keeps a home of newcomers from saying that a key has nothing")
	if s.Advance(2 * time.Minute); unsureOf(home, s.point) > 0 {
		t.Errorf("after 11 minutes %d are unsure", unsureOf(home, s.point))
	}
}

// A home that has not been sent anything says that it has nothing.
func TestHomesInAnotherZoneHearOfAHolderWithinAMinute(t *testing.T) {
	t.Parallel()
	s := newCappedScene(12_000)
	lister, far := s.settle(s.nodes[:1])[0], s.settle(s.nodes[len(s.nodes)-1:])[0]
	offered := map[keyspace.Point]bool{}
	for _, node := range s.nodes[1 : len(s.nodes)-1] {
		node.Serve = func(q *rpc.Inquiry) {
			switch request := q.Body.(type) {
			case *wire.Ping:
				q.Reply(&wire.Pong{})
			case *wire.Find:
				q.Reply(lister.table.Serve(q, request))
			case *wire.Get:
				q.Reply(&wire.Answer{Replica: true})
			case *wire.Offer:
				offered[node.Position] = true
				q.Reply(&wire.Offered{Held: 1<<wire.MaxOffered - 1})
			}
		}
	}
	var abroad []record.Record
	for _, r := range s.library(2000) {
		if lister.members.Knows(r.Key().Point(far.env.Network, 0)) {
			far.give(r)
			abroad = append(abroad, r)
		}
	}
	s.Advance(time.Minute)
	unaware := 0
	for _, r := range abroad {
		if !slices.ContainsFunc(lister.table.Home(r.Key().Point(far.env.Network, 0)), func(e membership.Entry) bool { return offered[e.Position] }) {
			unaware++
		}
	}
	if unaware == len(abroad) {
		t.Fatal("nothing is being handed over")
	}
	knownbug.Shows(t, "K1", unaware > 0, fmt.Sprintf("the homes of %d of %d records have heard nothing", unaware, len(abroad)))
}
