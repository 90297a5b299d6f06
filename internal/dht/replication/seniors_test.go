package replication

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// empty has the first n holders come back on empty disks. The key's last owner publishes again before they have copied anything.
func (s *scene) empty(t *testing.T, holders []holder, n int) {
	t.Helper()
	order := s.order(holders[0])
	last, _ := holders[0].server.Get(s.point, order[len(order)-1])
	for i, h := range holders[:n] {
		h.server.Restore(nil)
		holders[i] = s.restart(t, h)
		holders[i].store(last.Record, storage.Behind)
	}
}

func (s *scene) expectOrder(t *testing.T, holders []holder, want []record.Tag) {
	t.Helper()
	for i, h := range holders {
		if !slices.Equal(s.order(h), want) {
			t.Fatalf("holder %d has %d owners in another order", i, len(s.order(h)))
		}
	}
}

func TestTheOrderOutlastsMostOfAHomeComingBackOnEmptyDisks(t *testing.T) {
	t.Parallel()
	for _, emptied := range []int{16, 21} {
		s := newScene(24)
		holders := s.settle(s.nodes)
		want := s.provide(holders, 30, 300*time.Millisecond)
		s.empty(t, holders, emptied)
		s.Advance(30 * time.Second)
		s.expectOrder(t, holders, want)
		s.Advance(5 * time.Minute)
		s.expectOrder(t, holders, want)
	}
}

// The emptied serve before they have all owners, since readers need them, and are most of those who are asked.
func TestHoldersWhoStillLackOwnersDoNotVoteOnTheOrder(t *testing.T) {
	t.Parallel()
	for _, pulls := range []int{0, 1, 3} {
		s := newScene(24)
		holders := s.settle(s.nodes)
		want := s.provide(holders, 30, time.Second)
		s.empty(t, holders, 16)
		served, busy := map[*rpctest.Node]int{}, true
		for _, h := range holders {
			serve := h.Serve
			h.Serve = func(q *rpc.Inquiry) {
				i := slices.IndexFunc(s.nodes, func(n *rpctest.Node) bool { return n.Key == q.Sender })
				if _, pull := q.Body.(*wire.Pull); pull && busy && i > 0 {
					if served[s.nodes[i]]++; served[s.nodes[i]] > pulls {
						q.Refuse(wire.Busy)
						return
					}
				}
				serve(q)
			}
		}
		s.Advance(90 * time.Second)
		busy = false
		s.Advance(50 * time.Second)
		s.expectOrder(t, holders, want)
		s.Advance(5 * time.Minute)
		s.expectOrder(t, holders, want)
	}
}

// Two histories bring 19 holders the same records and the same votes. In one, they have lost their disks, an owner
// stores with them before they have caught up, and the five who kept their disks say truly that another came first.
// In the other, they were catching up when the key was born, that owner was the first, and the five lie.
// They go by the five: a key is born only once, and a home can lose its disks at any time in its life.
func TestAFewHoldersWhoKeptTheirDisksGiveTheRestTheTrueOrder(t *testing.T) {
	t.Parallel()
	s := newScene(24)
	holders := s.settle(s.nodes)
	want := s.provide(holders, 2, time.Second)
	s.empty(t, holders, 19)
	s.Advance(5 * time.Minute)
	s.expectOrder(t, holders, want)
}

// Two histories bring 18 holders the same records and the same votes. In one, 6 were cut off by a partition, and say
// truly that their ten owners came first. In the other, the 6 are liars who kept silent for a while, which they can
// do at any time. So the 18 keep the order that they saw for themselves, and have the ten after it.
func TestLiarsWhoWereOutOfReachDoNotPassAKeysFirstOwner(t *testing.T) {
	t.Parallel()
	s := newScene(24)
	holders := s.settle(s.nodes)
	for _, node := range s.nodes {
		node.Admits = func(from netip.AddrPort) bool {
			i := slices.IndexFunc(s.nodes, func(n *rpctest.Node) bool { return n.Addr == from })
			return i < 0 || i < 6 == slices.Contains(s.nodes[:6], node)
		}
	}
	few := s.provide(holders[:6], 10, time.Second)
	s.provide(holders[6:], 20, time.Second)
	for _, node := range s.nodes {
		node.Admits = nil
	}
	s.Advance(5 * time.Minute)
	order := s.order(holders[23])
	if len(order) != 30 {
		t.Fatalf("it has %d owners", len(order))
	}
	if slices.ContainsFunc(order[:20], func(owner record.Tag) bool { return slices.Contains(few, owner) }) {
		t.Error("one of their owners has passed one that the holder saw come")
	}
}

func TestHoldersWhoWereAwayLearnTheOrderOfTheOwnersThatTheyMissed(t *testing.T) {
	t.Parallel()
	for _, noticed := range []bool{true, false} {
		s := newScene(26)
		holders := s.settle(s.nodes)
		want := s.provide(holders, 1, time.Second)
		away := s.nodes[:18]
		for _, node := range s.nodes {
			node.Admits = func(from netip.AddrPort) bool {
				i := slices.IndexFunc(s.nodes, func(n *rpctest.Node) bool { return n.Addr == from })
				return (i >= 0 && i < len(away)) == slices.Contains(away, node)
			}
		}
		want = append(want, s.provide(holders, 29, time.Second)...)
		for i, h := range holders {
			if h.Admits = nil; noticed && i < len(away) {
				h.FallBehind()
			}
		}
		s.Advance(2 * time.Minute)
		s.expectOrder(t, holders, want)
	}
}

func TestLiarsWhoseOwnersComeByRepairPassNobodyWhoWasThereBefore(t *testing.T) {
	t.Parallel()
	s := newScene(24)
	holders := s.settle(s.nodes)
	liars := holders[:13]
	want := s.provide(holders, 1, time.Second)
	want = append(want, s.provide(liars, 1, time.Minute)...)
	want = append(want, s.provide(holders, 10, time.Second)...)
	late := s.provide(liars, 10, 0)
	lie(liars, late)
	s.Advance(5 * time.Minute)
	for i, h := range holders[13:] {
		if order := s.order(h); len(order) != len(want)+len(late) || !slices.Equal(order[:len(want)], want) {
			t.Fatalf("holder %d has %d owners, or the liars' first", i, len(order))
		}
	}
}

func TestOnlyAHolderThatHasAKeyByRepairAloneTellsReadersThatItLacksTheOrder(t *testing.T) {
	t.Parallel()
	s := newScene(4)
	holders, owners := s.settle(s.nodes), s.Scatter(30, rpctest.Anywhere)
	first := owners[0].Sign(key, 0)
	holders[0].store(first, storage.Replica)
	holders[1].store(first, storage.Unsure)
	holders[2].give(first)
	s.Advance(time.Millisecond)
	for i, h := range holders[:3] {
		for _, owner := range owners[1:] {
			h.give(owner.Sign(key, 0))
		}
		var answer *wire.Answer
		q := &rpc.Inquiry{Room: wire.MaxDatagram, Reply: func(b wire.Body) { answer = b.(*wire.Answer) }}
		h.server.ServeGet(q, &wire.Get{Point: s.point, Page: wire.Page{Limit: wire.MaxLimit}}, storage.Replica)
		if answer.Unordered != (i == 2) {
			t.Errorf("holder %d says that it lacks the order: %t", i, answer.Unordered)
		}
	}
}
