//go:build !race

package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about how long a member goes on catching up while records still come.

// newSlowScene is newCappedScene with the least upload cap.
func newSlowScene(members int) *scene {
	net := rpctest.New(1)
	net.UploadCap = rpc.MinCap
	s := sceneOn(net, members)
	s.quota = 22 << 20
	return s
}

// expectWholeOnServing fails unless each member that began with nothing has n records when it first serves.
func (s *scene) expectWholeOnServing(t *testing.T, emptied []holder, n int) {
	t.Helper()
	for began := s.Now(); len(emptied) > 0; s.Advance(100 * time.Millisecond) {
		if s.Since(began) > 5*time.Minute {
			t.Fatalf("%d members still do not serve", len(emptied))
		}
		emptied = slices.DeleteFunc(emptied, func(h holder) bool {
			if lacks := n - h.server.Changes(); h.CaughtUp() && lacks > 0 {
				t.Errorf("after %v a member serves without %d of %d records", s.Since(began), lacks, n)
			}
			return h.CaughtUp()
		})
	}
}

func TestMembersWhoLoseTheirDisksTogetherHaveEverythingWhenTheyServe(t *testing.T) {
	t.Parallel()
	s := newSlowScene(22)
	records := s.libraries(5000, 6, s.settle(s.nodes[14:]))
	s.expectWholeOnServing(t, s.startAll(s.nodes[:14]), len(records))
}

func TestLiarsWhoShowNothingDoNotOutvoteAFewBusyHolders(t *testing.T) {
	t.Parallel()
	s := newSlowScene(22)
	for _, liar := range s.nodes[8:19] {
		liar.Serve = rpctest.Always(&wire.Compared{CaughtUp: true, Radius: keyspace.Everywhere})
	}
	records := s.libraries(4000, 6, s.settle(s.nodes[19:]))
	s.expectWholeOnServing(t, s.startAll(s.nodes[:8]), len(records))
}

// feedWithoutEnd has a member say that it has caught up, and answer each Pull slowly with a new record and "more".
func (s *scene) feedWithoutEnd(liar *rpctest.Node) {
	accomplice, signed := s.Add(2), 0
	liar.Lag = 700 * time.Millisecond
	liar.Serve = func(q *rpc.Inquiry) {
		switch m := q.Body.(type) {
		case *wire.Compare:
			// The member holds nothing in so short a span, and so pulls it at once.
			parts := []wire.Part{{Last: wire.Place{Point: 1}, Sum: s.Rand.Uint64()}}
			for len(parts) < m.Parts {
				parts = append(parts, wire.Part{Last: wire.Place{Point: keyspace.Point(len(parts) + 1)}, Sum: 1})
			}
			if m.Parts == 1 {
				parts[0].Last, parts[0].Count = m.Scope.Last, 1<<20
			}
			q.Reply(&wire.Compared{CaughtUp: true, Radius: keyspace.Everywhere, Parts: parts})
		case *wire.Pull:
			signed++
			q.Reply(&wire.Pulled{More: true, Copies: []wire.Store{{Record: accomplice.Sign(keyOf(signed), 0)}}})
		}
	}
}

func TestLiarsWhoAlwaysHaveMoreHoldAMemberBackOnlyForAWhile(t *testing.T) {
	t.Parallel()
	for emptied, limit := range map[int]time.Duration{1: longestWait, 5: neededWait} {
		s := newSlowScene(7)
		s.settle(s.nodes[emptied:5])
		for _, liar := range s.nodes[5:] {
			s.feedWithoutEnd(liar)
		}
		members := s.startAll(s.nodes[:emptied])
		s.Advance(limit + roundTime)
		if slices.ContainsFunc(members, func(h holder) bool { return !h.CaughtUp() }) {
			t.Errorf("of %d members, some do not serve after %v", emptied, limit+roundTime)
		}
	}
}
