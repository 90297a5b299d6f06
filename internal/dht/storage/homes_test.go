package storage

import (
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
