package replication

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// handOver has a member give each of the holders some records, in that order.
func (s *scene) handOver(from holder, holders []holder, records []record.Record) (owners []record.Tag) {
	for _, r := range records {
		for _, h := range holders {
			h.server.Hold(&wire.Store{Record: r}, s.point, from.Contact)
		}
		owners = append(owners, r.Version().Owner)
		s.Advance(10 * time.Millisecond)
	}
	return owners
}

func (s *scene) records(n int) (records []record.Record) {
	for _, owner := range s.Scatter(n, rpctest.Anywhere) {
		records = append(records, owner.Sign(key, 0))
	}
	return records
}

func TestTheOrderPassesFromItsLastHolderAlongThoseWhoGaveEachOtherTheKey(t *testing.T) {
	t.Parallel()
	s := newScene(10)
	holders, records := s.settle(s.nodes), s.records(80)
	var want []record.Tag
	for _, node := range s.nodes {
		node.Admits = func(netip.AddrPort) bool { return false }
	}
	for _, r := range records {
		holders[0].store(r, storage.Replica)
		want = append(want, r.Version().Owner)
		s.Advance(50 * time.Millisecond)
	}
	slices.Reverse(records)
	s.handOver(holders[0], holders[1:2], records)
	s.handOver(holders[1], holders[2:], records)
	for _, node := range s.nodes {
		node.Admits = nil
	}
	s.Advance(9 * time.Minute)
	s.expectOrder(t, holders, want)
}

func TestALoneVoterThatGaveOnlySomeOwnersDoesNotChooseTheSeniors(t *testing.T) {
	t.Parallel()
	for _, given := range []int{0, 1, 29} {
		s := newScene(10)
		holders, records := s.settle(s.nodes), s.records(30)
		liar, honest := holders[0], holders[1:]
		want := s.handOver(honest[0], holders, records[:30-given])
		want = append(want, s.handOver(liar, holders, records[30-given:])...)
		backwards := slices.Clone(want)
		slices.Reverse(backwards)
		lie([]holder{liar}, backwards)
		s.Advance(10 * time.Minute)
		s.expectOrder(t, honest, want)
	}
}

func TestAGiverThatLiesIsOutvotedAndNamesNoSources(t *testing.T) {
	t.Parallel()
	for _, knowing := range []int{0, 2} {
		s := newScene(10)
		holders, records := s.settle(s.nodes), s.records(15)
		var want []record.Tag
		for _, r := range records {
			for _, h := range holders[1 : 1+knowing] {
				h.store(r, storage.Replica)
			}
			want = append(want, r.Version().Owner)
		}
		slices.Reverse(records)
		newcomers := holders[1+knowing:]
		lie(holders[:1], s.handOver(holders[0], newcomers, records))
		s.Advance(10 * time.Minute)
		if knowing > 0 {
			s.expectOrder(t, newcomers, want)
		}
		for _, h := range newcomers {
			if slices.ContainsFunc(h.server.At(s.point), func(c storage.Copy) bool { return c.Source == 1 }) {
				t.Fatal("one liar has chosen the sources")
			}
		}
	}
}
