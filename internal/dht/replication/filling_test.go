//go:build !race

package replication

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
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

func TestAMemberWhoseStoreIsWellFilledHasEveryUpdateWhenItServes(t *testing.T) {
	t.Parallel()
	s := newSlowScene(3)
	s.quota = 8 << 20
	holders, late := s.settle(s.nodes[1:]), s.start(s.nodes[0])
	var updates []record.Record
	for i, owner := range slices.Repeat(s.Scatter(20, rpctest.Anywhere), 900) {
		late.give(owner.Sign(keyOf(i), time.Minute))
		updates = append(updates, owner.Sign(keyOf(i), 0))
		for _, h := range holders {
			h.give(updates[i])
		}
	}
	updates = slices.DeleteFunc(updates, func(r record.Record) bool { return !holders[0].has(r) })
	if !late.server.Tight() || len(updates) < 10_000 || slices.ContainsFunc(updates, late.has) {
		t.Fatalf("the store is not well filled with the old versions of %d records", len(updates))
	}
	late.Review()
	took := s.Until(longestWait/2, late.CaughtUp)
	if lacks := len(slices.DeleteFunc(updates, late.has)); lacks > 0 || !late.CaughtUp() {
		t.Errorf("after %v it lacks %d updates, and serves: %v", took, lacks, late.CaughtUp())
	}
}

func TestAHolderThatHasNoRoomForCopiesAtFirstIsWaitedFor(t *testing.T) {
	t.Parallel()
	s := newCappedScene(6)
	holders := s.settle(s.nodes[5:])
	records, serve, began := s.libraries(500, 6, holders), s.nodes[5].Serve, s.Now()
	s.nodes[5].Serve = func(q *rpc.Inquiry) {
		if _, pull := q.Body.(*wire.Pull); pull && s.Since(began) < 10*time.Second {
			q.Reply(&wire.Pulled{More: true})
		} else {
			serve(q)
		}
	}
	s.expectWholeOnServing(t, s.startAll(s.nodes[:5]), len(records))
}

// feedWithoutEnd has a member say that it has caught up, and answer each Pull just in time with "more".
// Every fourth reply has a new record with an old date, which keeps the session in credit.
func (s *scene) feedWithoutEnd(liar *rpctest.Node) {
	pointOf := func(k record.Key) keyspace.Point { return k.Point(liar.Env.Network, 0) }
	var keys []record.Key
	for i := range 100 {
		keys = append(keys, keyOf(i))
	}
	slices.SortFunc(keys, func(a, b record.Key) int { return cmp.Compare(pointOf(a), pointOf(b)) })
	pulls := map[wire.Contact]int{}
	liar.Lag = 200 * time.Millisecond
	liar.Serve = func(q *rpc.Inquiry) {
		switch m := q.Body.(type) {
		case *wire.Compare:
			parts := []wire.Part{{Last: m.Scope.Last, Sum: s.Rand.Uint64(), Count: 1}}
			q.Reply(&wire.Compared{CaughtUp: true, Radius: keyspace.Everywhere, Parts: parts})
		case *wire.Pull:
			pulls[q.Asker()]++
			pulled := &wire.Pulled{More: true}
			next := slices.IndexFunc(keys, func(k record.Key) bool { return pointOf(k) > m.Scope.First.Point })
			if next >= 0 && pulls[q.Asker()]%4 == 0 {
				pulled.Copies = []wire.Store{{Record: liar.Sign(keys[next], 15*time.Minute)}}
			}
			q.Reply(pulled)
		}
	}
}

func TestLiarsWhoAlwaysHaveMoreHoldAMemberBackOnlyForAWhile(t *testing.T) {
	t.Parallel()
	const limit = longestWait
	for _, emptied := range []int{1, 5} {
		s := newSlowScene(7)
		s.settle(s.nodes[emptied:5])
		for _, liar := range s.nodes[5:] {
			s.feedWithoutEnd(liar)
		}
		members := s.startAll(s.nodes[:emptied])
		s.Advance(limit - roundTime)
		if !slices.ContainsFunc(members, func(h holder) bool { return !h.CaughtUp() }) {
			t.Errorf("the liars hold back none of %d members, so the limit is not tested", emptied)
		}
		s.Advance(2 * roundTime)
		if slices.ContainsFunc(members, func(h holder) bool { return !h.CaughtUp() }) {
			t.Errorf("of %d members, some do not serve after %v", emptied, limit+roundTime)
		}
	}
}

func TestALiarWhoHasMoreAndSendsNothingDoesNotHoldUpAJoin(t *testing.T) {
	t.Parallel()
	s := newScene(20)
	records := s.libraries(20, 2, s.settle(s.nodes[2:]))
	s.feedWithoutEnd(s.nodes[1])
	serve := s.nodes[1].Serve
	s.nodes[1].Serve = func(q *rpc.Inquiry) {
		if _, pull := q.Body.(*wire.Pull); pull {
			q.Reply(&wire.Pulled{More: true})
		} else {
			serve(q)
		}
	}
	began := s.Now()
	s.expectWholeOnServing(t, s.startAll(s.nodes[:1]), len(records))
	if took := s.Since(began); took >= fillGap {
		t.Errorf("it served after %v", took)
	}
}
