package replication

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about what a short absence costs, and that the cost ends.

// countRepair counts the comparisons and pulls that holders get from one member.
func countRepair(holders []holder, from holder) *int {
	n := new(int)
	for _, h := range holders {
		serve := h.Serve
		h.Serve = func(q *rpc.Inquiry) {
			switch q.Body.(type) {
			case *wire.Compare, *wire.Pull:
				if q.Sender == from.Key {
					*n++
				}
			}
			serve(q)
		}
	}
	return n
}

// tease has a liar differ everywhere, and always have more to pull.
func (s *scene) tease(liar *rpctest.Node) {
	liar.Serve = func(q *rpc.Inquiry) {
		switch m := q.Body.(type) {
		case *wire.Compare:
			parts := []wire.Part{{Last: m.Scope.Last, Sum: s.Rand.Uint64(), Count: 1}}
			q.Reply(&wire.Compared{CaughtUp: true, Radius: keyspace.Everywhere, Parts: parts})
		case *wire.Pull:
			q.Reply(&wire.Pulled{More: true})
		default:
			q.Reply(&wire.Pong{})
		}
	}
}

func TestAMemberThatHasMissedNothingAsksEachNeighbourOnce(t *testing.T) {
	t.Parallel()
	s := newCappedScene(24)
	holders := s.settle(s.nodes)
	h := holders[0]
	records, requests := s.shelve(300, h, holders), countRepair(holders[1:], h)
	if h.FallBehind(); s.lacksOnServing(t, h, records) > 0 || *requests > len(holders) {
		t.Errorf("it has made %d requests of %d neighbours", *requests, len(holders)-1)
	}
}

func TestLiarsWhoOnlySayThatTheyHaveMoreCostAMembersReadersNothing(t *testing.T) {
	t.Parallel()
	s := newCappedScene(25)
	holders := s.settle(s.nodes[:20])
	for _, liar := range s.nodes[20:] {
		s.tease(liar)
	}
	h := holders[0]
	missed := s.shelve(50, h, holders[1:])
	h.FallBehind()
	if n := s.lacksOnServing(t, h, missed); n > 0 {
		t.Fatalf("it serves without %d records", n)
	}
	for range 60 {
		if s.Advance(time.Second); naming(holders, s.point) > 0 {
			t.Fatalf("%d members name a source", naming(holders, s.point))
		}
	}
}

func TestAPushEndsThoughOwnersKeepPublishing(t *testing.T) {
	t.Parallel()
	s := newCappedScene(20)
	holders := s.settle(s.nodes)
	h, owner, published := holders[0], s.Add(4), 0
	s.shelve(200, h, holders[:1])
	var publish func()
	publish = func() {
		published++
		store := &wire.Store{Record: owner.Sign(keyOf(10_000+published), 0)}
		for _, to := range holders {
			owner.Endpoint.Call(&rpc.Job{Purpose: wire.ForPublish}, to.Contact, store, time.Second, func(*wire.Packet) {})
		}
		s.After(time.Second/10, publish)
	}
	publish()
	for _, other := range holders[1:] {
		other.Lag = 200 * time.Millisecond
	}
	h.courier.sound()
	if s.Until(5*time.Second, func() bool { return h.courier.pushing }); !h.courier.pushing {
		t.Fatal("the only holder does not push")
	}
	if s.Until(time.Minute, func() bool { return !h.courier.pushing }); h.courier.pushing {
		t.Error("it still pushes after a minute")
	}
}
