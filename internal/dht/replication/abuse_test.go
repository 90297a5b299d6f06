package replication

import (
	"net/netip"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func keyOf(n int) record.Key { return record.ProvidersOf([]byte(strconv.Itoa(n))) }

// few returns one record from each of n new owners.
func (s *scene) few(n int) (records []record.Record) {
	for i, owner := range s.Scatter(n, rpctest.Anywhere) {
		records = append(records, owner.Sign(keyOf(-1-i), 0))
	}
	return records
}

// missing counts the copies of records that holders lack.
func missing(holders []holder, records []record.Record) (n int) {
	for _, h := range holders {
		n += len(slices.DeleteFunc(slices.Clone(records), h.has))
	}
	return n
}

func TestRepairGoesOnAmongFullNeighboursWhoHoldDifferentHoards(t *testing.T) {
	t.Parallel()
	s := newScene(10)
	holders, hoarders := s.settle(s.nodes), s.Scatter(10, rpctest.Anywhere)
	for i, h := range holders {
		for _, hoarder := range hoarders {
			for n := range 4000 {
				r := hoarder.Sign(keyOf(i<<16|n), 0)
				if h.give(r); !h.has(r) {
					break
				}
			}
		}
	}
	records := s.few(20)
	for _, r := range records {
		holders[0].give(r)
	}
	if s.Advance(5 * time.Minute); missing(holders, records) > 0 {
		t.Errorf("%d of 200 copies are missing", missing(holders, records))
	}
}

func TestAnOwnerWhoKeepsUpdatingDoesNotUseUpTheAllowances(t *testing.T) {
	t.Parallel()
	s := newScene(10)
	holders, restless := s.settle(s.nodes), s.Add(2)
	s.Every(10*time.Second, s.Rand, func() {
		for n := range 50 {
			holders[0].give(restless.Sign(keyOf(n), 0))
		}
	})
	s.Advance(20 * time.Minute)
	records := s.few(20)
	for _, r := range records {
		holders[0].give(r)
	}
	if s.Advance(5 * time.Minute); missing(holders, records) > 0 {
		t.Errorf("%d of 200 copies are missing", missing(holders, records))
	}
}

func TestANeighbourWithEndlessDecoysGetsFewPullsAndLeavesRoom(t *testing.T) {
	t.Parallel()
	for name, stride := range map[string]int{"new keys": 1000, "new versions": 0} {
		s := newScene(2)
		h, liar, gang := s.settle(s.nodes[:1])[0], s.nodes[1], s.Scatter(100, rpctest.Anywhere)
		decoys, sessions, pulls := storage.View{Ours: rpctest.Anywhere, Theirs: rpctest.Anywhere}, 0, 0
		liar.Serve = func(q *rpc.Inquiry) {
			switch m := q.Body.(type) {
			case *wire.Compare:
				if m.Parts == 1 {
					decoys.Store, decoys.Salt, sessions = storage.NewStore(1<<30), m.Scope.Salt, sessions+1
					for n := sessions * stride; n < sessions*stride+1000; n++ {
						decoys.Store.Put(s.Now(), storage.Copy{Record: gang[n%100].Sign(keyOf(n), 0), Point: keyOf(n).Point(h.env.Network, 0)})
					}
				}
				q.Reply(&wire.Compared{CaughtUp: true, Radius: keyspace.Everywhere, Parts: decoys.Split(m.Scope.Span, m.Parts)})
			case *wire.Pull:
				pulled, _ := decoys.Lacking(m.Scope.Span, m.Have, q.Room)
				q.Reply(pulled)
				pulls++
			}
		}
		s.Advance(30 * time.Minute)
		r := s.few(1)[0]
		if h.give(r); !h.has(r) || pulls > 2500 {
			t.Errorf("with %s it got %d pulls, and left room for an honest record: %t", name, pulls, h.has(r))
		}
	}
}

func TestOneOwnerInACrowdedHomeBuysLittleCopying(t *testing.T) {
	t.Parallel()
	s := newScene(3000)
	holders, attacker := s.settle(s.nodes[:6]), s.Add(2)
	for i, h := range holders {
		s.crowd(h, 0)
		// By chance alone the key would fall to none of so few, for one seed in eleven.
		for tender := NewTender(h.Repairer, h.finder()); i < 2 && tender.lot(s.point)%saltingShare != 0; {
			tender.salt++
		}
	}
	stores := 0
	for _, node := range s.nodes[membership.HomeSize:] {
		serve := node.Serve
		node.Serve = func(q *rpc.Inquiry) {
			if _, ok := q.Body.(*wire.Store); ok {
				stores++
			}
			serve(q)
		}
	}
	const updates = 100
	for range updates {
		r := attacker.Sign(key, time.Minute)
		for _, h := range holders {
			h.give(r)
		}
		s.Advance(repairGap)
	}
	// A first level takes about 100 Stores. Without a budget, two of the holders write one for each update.
	if stores == 0 || stores > len(holders)*8*100 {
		t.Errorf("%d updates had the holders send %d Stores to salted homes", updates, stores)
	}
}

func TestSaltedCopiesOfAKeyThatIsNotAttackedBuyFewLookups(t *testing.T) {
	t.Parallel()
	s := newScene(20)
	h, attacker, gets := s.settle(s.nodes[:1])[0], s.Add(2), 0
	for _, node := range s.nodes[1:] {
		node.Serve = func(q *rpc.Inquiry) {
			if _, ok := q.Body.(*wire.Get); ok {
				gets++
			}
			q.Reply(&wire.Answer{Replica: true})
		}
	}
	for n := range 2000 {
		h.server.Hold(&wire.Store{Record: attacker.Sign(keyOf(n), 0), Home: 1}, keyOf(n).Point(h.env.Network, 1), attacker.Contact)
	}
	NewTender(h.Repairer, h.finder())
	s.Advance(time.Hour)
	if lookups := gets / 19; lookups == 0 || lookups > 60 {
		t.Errorf("it made %d lookups in an hour", lookups)
	}
}

func TestAHoardThatOutlastsARoundDoesNotKeepANewcomerFromOtherRecords(t *testing.T) {
	t.Parallel()
	s := newScene(3)
	s.start(s.nodes[2]) // It is catching up too, so a session with it soon ends.
	neighbour, hoarder, records := s.settle(s.nodes[1:2])[0], s.Add(2), s.few(20)
	for n := range 2000 {
		records = append(records, hoarder.Sign(keyOf(n), 0))
	}
	for _, r := range records {
		neighbour.give(r)
	}
	neighbour.Lag = 800 * time.Millisecond
	s.nodes[2].Admits = func(from netip.AddrPort) bool { return from != neighbour.Addr }
	h := s.start(s.nodes[0])
	h.Review()
	if took := s.Until(3*time.Minute, h.CaughtUp); !h.CaughtUp() || missing([]holder{h}, records[:20]) > 0 {
		t.Errorf("after %v it lacks %d of 20 records of owners who hold little", took, missing([]holder{h}, records[:20]))
	}
}

func TestALibraryAboveTheHighestTierIsRepairedAmongNearlyFullNeighbours(t *testing.T) {
	t.Parallel()
	s := newScene(3)
	s.quota = 22 << 20
	holders, hoarders := s.settle(s.nodes), s.Scatter(1, rpctest.Anywhere)
	for i, h := range holders {
		for _, hoarder := range hoarders {
			for n := 0; ; n++ {
				r := hoarder.Sign(keyOf((i+1)<<20|n), 0)
				h.give(r)
				if !h.has(r) {
					break
				}
			}
		}
	}
	for _, r := range s.few(500) {
		for _, h := range holders {
			h.give(r)
		}
	}
	records := s.library(1000, holders[0])
	if missing(holders[:1], records) > 0 || !holders[1].server.Tight() {
		t.Fatalf("there is too much room, or none for %d records", missing(holders[:1], records))
	}
	s.Advance(5 * time.Minute)
	if n := missing(holders, records); n > 0 {
		t.Errorf("%d of 3,000 copies are missing", n)
	}
}

// Those Pings go ahead of the holder's own lookups, and each one holds room in its window until it is given up.
func TestTheIDsOfACrowdDoNotEachCostAHolderPingsOfItsSilentNeighbours(t *testing.T) {
	t.Parallel()
	s := newScene(200)
	h, gone := s.settle(s.nodes[:membership.HomeSize])[0], s.nodes[1:9]
	pings := 0
	for _, node := range gone {
		node.Serve = func(q *rpc.Inquiry) {
			if _, ping := q.Body.(*wire.Ping); ping && q.Purpose == wire.ForTable && q.Sender == h.Key {
				pings++
			}
		}
		h.table.Missed(node.Contact)
	}
	s.Advance(20 * time.Second)
	const ids, perSecond = 3000, 100
	for i, node := range s.Scatter(ids, keyspace.Ball{Centre: s.point, Radius: h.members.Radius(keyspace.K)}) {
		h.members.Admit(membershiptest.Announce(node))
		h.Listed(node.Position)
		if i%perSecond == 0 {
			s.Advance(time.Second)
		}
	}
	if s.Advance(time.Minute); pings == 0 || pings > ids/5 {
		t.Errorf("%d IDs cost %d pings", ids, pings)
	}
}
