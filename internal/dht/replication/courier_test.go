package replication

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// library gives each holder the same n records, whose keys lie anywhere. So would a network that was once small.
func (s *scene) library(n int, holders ...holder) (records []record.Record) {
	s.owner = s.Add(3)
	for i := range n {
		records = append(records, s.owner.Sign(keyOf(i), 0))
		for _, h := range holders {
			h.give(records[i])
		}
	}
	return records
}

// homeless counts the records that fewer than so many members of their homes have.
func homeless(holders []holder, records []record.Record, least int) (n int) {
	at := map[keyspace.Point]holder{}
	for _, h := range holders {
		at[h.Position] = h
	}
	for _, r := range records {
		home := holders[0].table.Home(r.Key().Point(holders[0].env.Network, 0))
		if len(slices.DeleteFunc(home, func(e membership.Entry) bool { h, ok := at[e.Position]; return !ok || !h.has(r) })) < least {
			n++
		}
	}
	return n
}

func TestOneHolderHandsOverThousandsOfStraysWithinAMinuteAndLeavesRoomForLookups(t *testing.T) {
	t.Parallel()
	s := newCappedScene(120)
	holders := s.settle(s.nodes)
	last := holders[0]
	records := s.library(4000, last)
	for range 60 {
		if s.Advance(time.Second); last.ep.Congested() {
			t.Fatal("there is no room left for a lookup")
		}
	}
	if n := homeless(holders, records, 1); n > 0 {
		t.Errorf("after a minute, readers could not find %d of %d records", n, len(records))
	}
}

func TestAStrayJustBeyondTheRadiusIsHandedOverToo(t *testing.T) {
	t.Parallel()
	s := newScene(100)
	holders := s.settle(s.nodes)
	i := slices.IndexFunc(holders, func(h holder) bool { return !h.Ball().Has(s.point) })
	holders[i].give(s.record)
	if s.Advance(2 * repairGap); homeless(holders, []record.Record{s.record}, handedTo) > 0 {
		t.Error("the home does not have it")
	}
}

func TestAStrayIsOfferedUntilItsHomeHasAcknowledgedIt(t *testing.T) {
	t.Parallel()
	s := newScene(200)
	holders := s.settle(s.nodes)
	far := holders[199]
	far.give(s.record)
	for _, h := range holders[:100] {
		h.Admits = func(from netip.AddrPort) bool { return from != far.Addr }
	}
	s.Advance(5 * time.Minute)
	for _, h := range holders {
		h.Admits = nil
	}
	if s.Advance(time.Minute); homeless(holders, []record.Record{s.record}, 1) > 0 {
		t.Error("a minute after the way was cleared, the home does not have it")
	}
}

func TestLiarsWhoAcknowledgeEverythingDoNotEndAHandOver(t *testing.T) {
	t.Parallel()
	s := newScene(150)
	var honest []holder
	for i, node := range s.nodes {
		if i%3 == 1 {
			node.Serve = rpctest.Always(&wire.Offered{Held: 1<<wire.MaxOffered - 1})
		} else {
			honest = append(honest, s.settle([]*rpctest.Node{node})...)
		}
	}
	records := s.library(300, honest[0])
	if s.Advance(time.Minute); homeless(honest, records, 1) > 0 {
		t.Errorf("%d records are with liars alone", homeless(honest, records, 1))
	}
}

func TestOnlyWhatAHomeLacksIsSentToIt(t *testing.T) {
	t.Parallel()
	s := newScene(60)
	holders, listed, sent := s.settle(s.nodes), 0, 0
	for _, r := range s.library(500, holders[0]) {
		for _, h := range holders {
			if h.Ball().Has(r.Key().Point(h.env.Network, 0)) {
				h.give(r)
			}
		}
	}
	for _, h := range holders {
		serve := h.Serve
		h.Serve = func(q *rpc.Inquiry) {
			if offer, ok := q.Body.(*wire.Offer); ok {
				listed, sent = listed+len(offer.Listed)+len(offer.Stretches), sent+len(offer.Copies)
			}
			serve(q)
		}
	}
	if s.Advance(5 * time.Minute); listed == 0 || listed > 500*handedTo || sent > 0 {
		t.Errorf("%d versions and stretches were listed, and %d copies sent", listed, sent)
	}
}

func TestAHomeThatHasLostItsDisksIsHandedItsStraysAgain(t *testing.T) {
	t.Parallel()
	s := newScene(100)
	holders := s.settle(s.nodes)
	holders[45].give(s.record)
	s.Advance(time.Minute)
	for _, h := range holders {
		if h.Ball().Has(s.point) {
			h.server.Restore(nil)
			h.FallBehind()
		}
	}
	if s.Advance(time.Minute); homeless(holders, []record.Record{s.record}, 1) > 0 {
		t.Error("the home does not have it")
	}
}

func TestAStrayIsHandedToItsHomeInAnotherZone(t *testing.T) {
	t.Parallel()
	s := newScene(12_000)
	home, far := s.settle(s.nodes[:membership.HomeSize]), s.settle(s.nodes[len(s.nodes)-1:])[0]
	for _, node := range s.nodes[membership.HomeSize : len(s.nodes)/3] {
		node.Serve = func(q *rpc.Inquiry) {
			if find, ok := q.Body.(*wire.Find); ok {
				q.Reply(home[0].table.Serve(q, find))
			}
		}
	}
	far.give(s.record)
	if s.Advance(time.Minute); far.members.Knows(s.point) || homeless(home, []record.Record{s.record}, handedTo) > 0 {
		t.Error("the home does not have it")
	}
}

func TestAFarHolderNoticesThatAHomeHasLostItsDisks(t *testing.T) {
	t.Parallel()
	s := newScene(400)
	holders := s.settle(append(s.nodes[:60:60], s.nodes[399]))
	holders[60].give(s.record)
	s.Advance(time.Minute)
	for _, h := range holders[:60] {
		h.server.Restore(nil)
	}
	if s.Advance(time.Minute); homeless(holders, []record.Record{s.record}, 1) > 0 {
		t.Error("the home does not have it")
	}
}

func TestAHolderOwesNothingOnceAllWhoAreLeftOfAHomeHaveItsStray(t *testing.T) {
	t.Parallel()
	s := newScene(64)
	holders := s.settle(slices.Concat(s.nodes[:4], s.nodes[30:]))
	far := holders[len(holders)-1]
	far.give(s.record)
	for _, h := range holders[4:] {
		h.table.Changed = func(keyspace.Point, bool) {}
		h.Missed = func(wire.Contact) {} // They have yet to notice the dead, and decline what is not theirs.
	}
	s.Advance(2 * time.Minute)
	call := &wire.Compare{Scope: wire.Scope{Radius: holders[0].radius, Span: wire.Everything}, Parts: 1, Calling: true}
	holders[0].Ask(far.Node, call)
	s.Advance(time.Minute)
	if reply, ok := holders[0].Ask(far.Node, call).(*wire.Compared); !ok || reply.Owing || !holders[0].has(s.record) {
		t.Errorf("it says %+v", reply)
	}
}

func TestAHomeThatLosesItsDisksSoonAfterJoiningIsHandedItsStraysAgain(t *testing.T) {
	t.Parallel()
	s := newScene(60)
	holders := s.settle(s.nodes)
	var home []holder
	for _, h := range holders {
		if h.Ball().Has(s.point) {
			home = append(home, h)
		}
	}
	holders[len(home)].give(s.record)
	for range 3 {
		for _, h := range home {
			h.server.Restore(nil)
			h.FallBehind()
			h.Review()
		}
		if s.Advance(30 * time.Second); homeless(holders, []record.Record{s.record}, 1) > 0 {
			t.Fatal("the home does not have it")
		}
	}
}
