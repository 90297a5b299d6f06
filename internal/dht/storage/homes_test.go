package storage

import (
	"runtime"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAPeerInSeveralHomesOfAKeyHoldsTheNewestVersionForEach(t *testing.T) {
	s := newScene()
	older, newer := s.owner.Sign(keyOf(0), time.Minute), s.owner.Sign(keyOf(0), 0)
	// Home 1 gets the older version before the update, and home 2 after it.
	for _, m := range []wire.Store{{Record: older}, {Record: older, Home: 1}, {Record: newer}, {Record: older, Home: 2}} {
		s.owner.Ask(s.holder, &m)
	}
	for home, want := range []record.Record{newer, newer, newer, {}} {
		held, _ := s.Get(keyOf(0).Point(s.env.Network, record.Home(home)), newer.Version().Owner)
		if held.Record != want {
			t.Errorf("home %d has another version", home)
		}
	}
}

func TestAnUpdateReachesAPeersCopiesOfEveryLevel(t *testing.T) {
	s := newScene()
	older, newer := s.owner.Sign(keyOf(0), time.Minute), s.owner.Sign(keyOf(0), 0)
	s.owner.Ask(s.holder, &wire.Store{Record: older, Home: record.MaxHome})
	s.owner.Ask(s.holder, &wire.Store{Record: newer})
	if held, _ := s.Get(keyOf(0).Point(s.env.Network, record.MaxHome), newer.Version().Owner); held.Record != newer {
		t.Error("the last home has the older version")
	}
}

// A crowd in a small network puts one peer in all of a key's homes.
func TestAStoreCostsAboutTheSameHoweverManyHomesOfTheKeyAPeerHolds(t *testing.T) {
	costs := func(homes record.Home) (fill, update uint64) {
		s := newScene()
		older, newer := s.owner.Sign(keyOf(0), time.Minute), s.owner.Sign(keyOf(0), 0)
		bytesPerCopy := func(r record.Record, sentTo record.Home) uint64 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			for home := range sentTo {
				if _, err := s.Hold(&wire.Store{Record: r, Home: home}, r.Key().Point(s.env.Network, home), wire.Contact{}); err != nil {
					t.Fatal(err)
				}
			}
			runtime.ReadMemStats(&after)
			for home := range homes {
				if held, _ := s.Get(r.Key().Point(s.env.Network, home), r.Version().Owner); held.Record != r {
					t.Fatalf("home %d has another version", home)
				}
			}
			return (after.TotalAlloc - before.TotalAlloc) / uint64(homes)
		}
		return bytesPerCopy(older, homes), bytesPerCopy(newer, 1)
	}
	fewFill, fewUpdate := costs(21)
	fill, update := costs(record.MaxHome + 1)
	t.Logf("a copy takes %d bytes to store and %d to update among 21, and %d and %d among all", fewFill, fewUpdate, fill, update)
	if fill > 4*fewFill || update > 4*fewUpdate {
		t.Error("the cost of a copy grows with their number")
	}
}
