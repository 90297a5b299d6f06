package query

import (
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// holdUnordered has nodes hold records, and say that they have yet to learn their order.
func (s *scene) holdUnordered(nodes []*rpctest.Node, records ...record.Record) {
	s.hold(nodes, records...)
	honest := nodes[0].Serve
	serve(nodes, func(q *rpc.Inquiry) {
		reply := q.Reply
		q.Reply = func(b wire.Body) {
			if a, ok := b.(*wire.Answer); ok {
				a.Unordered = true
			}
			reply(b)
		}
		honest(q)
	})
}

func TestHoldersWhoKnowTheOrderAreNotOutvotedByThoseWhoDoNot(t *testing.T) {
	for _, c := range []struct{ knowing, liars int }{{3, 0}, {2, 1}, {9, 4}} {
		s := newScene(24)
		real, _ := s.versions(3 * wire.MaxLimit)
		backwards := slices.Clone(real)
		slices.Reverse(backwards)
		s.holdUnordered(s.nodes, backwards...)
		s.hold(s.nodes[:c.knowing+c.liars], backwards...)
		s.hold(s.nodes[:c.knowing], real...)
		a, _ := s.read(Query{})
		if kept := among(real[:wire.MaxLimit/2], a.Records); kept < wire.MaxLimit/2 || len(a.Records) < wire.MaxLimit {
			t.Errorf("with %+v, a page of %d has %d seniors (%v)", c, len(a.Records), kept, a.Err)
		}
	}
}

func TestOneOrTwoLiarsWinNoPlaceInAHomeThatHasYetToLearnTheOrder(t *testing.T) {
	for liars := 1; liars <= 2; liars++ {
		s := newScene(24)
		real, _ := s.versions(3 * wire.MaxLimit)
		decoys, _ := s.versions(wire.MaxLimit)
		s.holdUnordered(s.nodes, real...)
		s.hold(s.nodes[:liars], decoys...)
		if a, _ := s.read(Query{}); among(real, a.Records) < wire.MaxLimit {
			t.Errorf("%d liars have left %d places to others (%v)", liars, among(real, a.Records), a.Err)
		}
	}
}

func TestLiarsWinNoPlaceBySayingThatTheyLackTheOrder(t *testing.T) {
	for liars := 1; liars < 10; liars++ {
		s := newScene(24)
		real, _ := s.versions(wire.MaxLimit)
		decoys, _ := s.versions(wire.MaxLimit)
		s.hold(s.nodes, real...)
		s.holdUnordered(s.nodes[:liars], decoys...)
		if a, _ := s.read(Query{}); among(real, a.Records) < wire.MaxLimit {
			t.Errorf("%d liars have left %d places to others (%v)", liars, among(real, a.Records), a.Err)
		}
	}
}
